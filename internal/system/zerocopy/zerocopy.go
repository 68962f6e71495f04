// Package zerocopy sends bytes that lie in a registered mapping with vmsplice and splice, so that the kernel does not
// copy them. The layers between a cache and a socket pass plain byte slices, and the socket's writer recognizes them by address.
package zerocopy

import (
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"unsafe"
)

// MinSize is the smallest write for which the saved copy outweighs the further system calls.
const MinSize = 128 << 10

// Mapping is memory outside the Go heap.
type Mapping struct {
	Bytes []byte
	// Claim reports whether to send the bytes from offset by reference. A socket keeps such pages for an unknown time after the write
	// has returned, so their owner may then unmap them, and must never overwrite them.
	Claim func(offset int) bool
}

var (
	mappings      atomic.Pointer[[]*Mapping]
	mappingsMutex sync.Mutex // orders the writers of mappings
)

func getMappings() []*Mapping {
	if current := mappings.Load(); current != nil {
		return *current
	}
	return nil
}

// Register makes TryWrite recognize the bytes of mapping until unregister is called.
func Register(mapping *Mapping) (unregister func()) {
	mappingsMutex.Lock()
	defer mappingsMutex.Unlock()
	mappings.Store(new(append(slices.Clone(getMappings()), mapping)))
	return func() {
		mappingsMutex.Lock()
		defer mappingsMutex.Unlock()
		mappings.Store(new(slices.DeleteFunc(slices.Clone(getMappings()), func(other *Mapping) bool {
			return other == mapping
		})))
	}
}

// Writer writes to one TCP socket without TLS. It serves one goroutine at a time.
type Writer struct {
	Socket syscall.RawConn
	// canSplice is valid once isProbed. The probe is an ordinary system call, which wakes the scheduler's monitor thread.
	isProbed, canSplice bool
}

// TryWrite writes head and then data, if data can be sent by reference. Otherwise it writes nothing, and isHandled is false.
// If canHandOff is false, it makes raw system calls, which do not notify the scheduler.
func (w *Writer) TryWrite(head, data []byte, canHandOff bool) (count int, isHandled bool, err error) {
	if len(data) < MinSize {
		return 0, false, nil
	}
	if !w.isProbed {
		w.isProbed, w.canSplice = true, canSendByReference(w.Socket)
	}
	if !w.canSplice {
		return 0, false, nil
	}
	for _, mapping := range getMappings() {
		offset := uintptr(unsafe.Pointer(&data[0])) - uintptr(unsafe.Pointer(&mapping.Bytes[0]))
		if offset < uintptr(len(mapping.Bytes)) && mapping.Claim(int(offset)) {
			count, err = sendByReference(w.Socket, head, data, canHandOff)
			return count, true, err
		}
	}
	return 0, false, nil
}
