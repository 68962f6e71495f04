package fuse

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"unsafe"

	gofuse "github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// The opcodes that the loop tells apart.
const (
	opcodeRead      = 15
	opcodeGetXattr  = 22
	opcodeListXattr = 23
	opcodeReadDir   = 28
	opcodeWaitLock  = 33
	opcodeInterrupt = 36
	opcodeIoctl     = 39
)

const (
	// smallMessageSize holds most requests, and every reply that has no payload.
	smallMessageSize = 4 << 10
	largeMessageSize = preferredIOSize + smallMessageSize
	// maxIdleHandlers goroutines keep their grown stacks for later requests.
	maxIdleHandlers = 64
	// maxPageFills bounds the buffers of the reads for the page cache, whose callers need not wait for them.
	maxPageFills = 256
)

var largeMessages = sync.Pool{New: func() any { return new([largeMessageSize]byte) }}

// request is one message of the kernel, and the space for its reply.
type request struct {
	message []byte
	// large is the buffer of message, or nil if that is small.
	large        *[largeMessageSize]byte
	small, reply [smallMessageSize]byte
}

var requests = sync.Pool{New: func() any { return new(request) }}

// requestLoop serves the requests of /dev/fuse through the runtime's network poller. go-fuse's own loop blocks a thread in
// each read, and with it a processor, which the replies of the workers then wait for.
type requestLoop struct {
	// device stays open until the process exits, since a wait for a lock can reply at any time.
	device     *os.File
	descriptor uintptr
	fileSystem gofuse.RawFileSystem
	protocol   *gofuse.ProtocolServer
	// pageFills has an element for each read for the page cache that is being served.
	pageFills chan struct{}
	mu        sync.Mutex
	// idle has the channels of the handlers without a request.
	idle []chan *request
	// lockWaits has the IDs of the waits for a lock, which are the only requests that a signal ends.
	lockWaits map[uint64]bool
	// active counts the requests in progress, except waits for a lock, which can outlast the mount.
	active sync.WaitGroup
}

// findDevice returns the descriptor of the process's one mount, which go-fuse does not expose. It fails if the process has also
// inherited one, which can belong to another file system.
func findDevice() (int, error) {
	links, _ := filepath.Glob("/proc/self/fd/*")
	links = slices.DeleteFunc(links, func(link string) bool {
		target, _ := os.Readlink(link)
		return target != "/dev/fuse"
	})
	if len(links) != 1 {
		return 0, fmt.Errorf("/proc/self/fd has %d descriptors of /dev/fuse, expected 1", len(links))
	}
	return strconv.Atoi(filepath.Base(links[0]))
}

// newRequestLoop follows the INIT, which go-fuse's server has answered.
func newRequestLoop(fileSystem gofuse.RawFileSystem, options *gofuse.MountOptions) (*requestLoop, error) {
	device, err := findDevice()
	if err != nil {
		return nil, err
	}
	// A direct mount of go-fuse omits this. A child with the descriptor would keep a killed mount's requests waiting.
	unix.CloseOnExec(device)
	duplicate, err := unix.FcntlInt(uintptr(device), unix.F_DUPFD_CLOEXEC, 0)
	if err == nil {
		err = unix.SetNonblock(duplicate, true)
	}
	if err != nil {
		return nil, err
	}
	return &requestLoop{
		device: os.NewFile(uintptr(duplicate), "/dev/fuse"), descriptor: uintptr(duplicate),
		fileSystem: fileSystem, protocol: gofuse.NewProtocolServer(fileSystem, options), lockWaits: map[uint64]bool{},
		pageFills: make(chan struct{}, maxPageFills),
	}, nil
}

// serve returns once the file system is unmounted, and its requests have ended.
func (l *requestLoop) serve() {
	defer l.active.Wait()
	connection, _ := l.device.SyscallConn()
	buffer := largeMessages.Get().(*[largeMessageSize]byte)
	_ = connection.Read(func(descriptor uintptr) (isDone bool) {
		for {
			length, _, errno := syscall.RawSyscall(syscall.SYS_READ, descriptor, uintptr(unsafe.Pointer(buffer)), largeMessageSize)
			if errno == syscall.EINTR || errno == syscall.ENOENT {
				continue
			}
			if errno != 0 {
				return errno != syscall.EAGAIN
			}
			r := requests.Get().(*request)
			if length <= smallMessageSize {
				r.message = r.small[:copy(r.small[:], buffer[:length])]
			} else {
				r.message, r.large, buffer = buffer[:length], buffer, largeMessages.Get().(*[largeMessageSize]byte)
			}
			l.dispatch(r)
		}
	})
}

func (r *request) getHeader() *gofuse.InHeader {
	return (*gofuse.InHeader)(unsafe.Pointer(&r.message[0]))
}

func (l *requestLoop) dispatch(r *request) {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch header := r.getHeader(); {
	case header.Opcode == opcodeWaitLock:
		l.lockWaits[header.Unique] = true
	case header.Opcode == opcodeInterrupt && !l.lockWaits[(*gofuse.InterruptIn)(unsafe.Pointer(header)).Unique]:
		// The protocol server does not know a READ, and would have the kernel repeat the INTERRUPT until that ends.
		r.release()
		return
	default:
		l.active.Add(1)
	}
	if last := len(l.idle) - 1; last >= 0 {
		l.idle[last] <- r
		l.idle = l.idle[:last]
	} else {
		go l.runHandler(r)
	}
}

func (l *requestLoop) runHandler(r *request) {
	for next := make(chan *request, 1); ; r = <-next {
		id := r.getHeader().Unique
		l.handle(r)
		l.mu.Lock()
		delete(l.lockWaits, id)
		isNeeded := len(l.idle) < maxIdleHandlers
		if isNeeded {
			l.idle = append(l.idle, next)
		}
		l.mu.Unlock()
		if !isNeeded {
			return
		}
	}
}

func (l *requestLoop) handle(r *request) {
	header, reply := *r.getHeader(), r.reply[:]
	if header.Opcode != opcodeWaitLock {
		defer l.active.Done()
	}
	defer r.release()
	if header.Opcode == opcodeRead && !isDirectRead((*gofuse.ReadIn)(unsafe.Pointer(&r.message[0]))) {
		l.pageFills <- struct{}{}
		defer func() { <-l.pageFills }()
	}
	switch header.Opcode {
	case opcodeRead, opcodeReadDir, opcodeGetXattr, opcodeListXattr, opcodeIoctl:
		large := largeMessages.Get().(*[largeMessageSize]byte)
		defer largeMessages.Put(large)
		reply = large[:]
	}
	if header.Opcode == opcodeRead { // The protocol server would copy the bytes of a stream or a block.
		result, status := l.fileSystem.Read(nil, (*gofuse.ReadIn)(unsafe.Pointer(&r.message[0])), reply)
		var data []byte
		if status.Ok() {
			defer result.Done()
			data, status = result.Bytes(nil)
		}
		l.sendReply(header.Unique, status, data)
	} else if length, status := l.protocol.HandleRequest([][]byte{r.message}, [][]byte{reply}); !status.Ok() {
		l.sendReply(header.Unique, status, nil)
	} else if length > 0 {
		l.write(reply[:length], nil)
	}
}

func (r *request) release() {
	if r.large != nil {
		largeMessages.Put(r.large)
	}
	r.message, r.large = nil, nil
	requests.Put(r)
}

func (l *requestLoop) sendReply(unique uint64, status gofuse.Status, data []byte) {
	const headerSize = unsafe.Sizeof(gofuse.OutHeader{})
	header := gofuse.OutHeader{Length: uint32(int(headerSize) + len(data)), Status: -int32(status), Unique: unique}
	l.write(unsafe.Slice((*byte)(unsafe.Pointer(&header)), headerSize), data)
}

// write keeps its processor, since a reply never waits for the mount. It fails only if the request has been aborted.
func (l *requestLoop) write(header, data []byte) {
	vectors := [2]unix.Iovec{{Base: &header[0]}, {Base: unsafe.SliceData(data)}}
	vectors[0].SetLen(len(header))
	vectors[1].SetLen(len(data))
	_, _, _ = syscall.RawSyscall(syscall.SYS_WRITEV, l.descriptor, uintptr(unsafe.Pointer(&vectors)), uintptr(len(vectors)))
}
