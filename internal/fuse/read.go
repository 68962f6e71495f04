package fuse

import (
	"context"
	"io"
	"sync"
	"time"

	gofuse "github.com/hanwen/go-fuse/v2/fuse"

	"github.com/loxbridge/ringcache/client"
	"github.com/loxbridge/ringcache/internal/object"
)

// reader is one open of a version. A direct read bypasses the page cache, and with it the kernel's read-ahead.
type reader struct {
	file *client.File
	path object.Path

	mu sync.Mutex
	// nextOffset is where the last direct read ended.
	nextOffset int64
	// stream reads ahead of nextOffset. It is nil until two reads are contiguous.
	stream       *client.File
	cancelStream context.CancelFunc
}

func (f *fileSystem) openForReading(path object.Path, version object.Fingerprint, out *gofuse.OpenOut) {
	r := &reader{file: f.Client.OpenVersion(context.Background(), path, version), path: path, nextOffset: -1}
	*out = gofuse.OpenOut{Fh: f.readers.add(r), OpenFlags: gofuse.FOPEN_KEEP_CACHE | gofuse.FOPEN_NOFLUSH}
	if f.DirectReadSize > 0 && version.Size >= f.DirectReadSize && f.canMapDirectFiles {
		out.OpenFlags |= gofuse.FOPEN_DIRECT_IO
	}
}

// Init notes whether the kernel allows mmap of a file whose reads bypass the page cache, as Linux does from 6.6.
func (f *fileSystem) Init(server *gofuse.Server) {
	f.canMapDirectFiles = server.KernelSettings().Flags64()&gofuse.CAP_DIRECT_IO_ALLOW_MMAP != 0
}

func (f *fileSystem) Read(_ <-chan struct{}, in *gofuse.ReadIn, buffer []byte) (gofuse.ReadResult, gofuse.Status) {
	n, path := f.nodes.get(in.NodeId)
	var count int
	var err error
	if n.kind == draftNode {
		count, err = f.readDraft(n.draft, buffer[:in.Size], int64(in.Offset))
	} else {
		// Only a direct read names its process. The others fill pages, for mmap too.
		count, err = f.readVersion(f.readers.get(in.Fh), buffer[:in.Size], int64(in.Offset), in.ReadFlags&gofuse.READ_LOCKOWNER != 0)
	}
	if err != nil && err != io.EOF {
		// go-fuse drops the status if there is a result, and the kernel takes a short read for the end of the file.
		return nil, f.toStatus("read", path, err)
	}
	return gofuse.ReadResultData(buffer[:count]), gofuse.OK
}

// readVersion fills buffer, or reads to the end of the version, or fails.
func (f *fileSystem) readVersion(r *reader, buffer []byte, offset int64, isDirect bool) (int, error) {
	if buffer = buffer[:max(0, min(int64(len(buffer)), r.file.Version().Size-offset))]; len(buffer) == 0 {
		return 0, nil
	}
	if isDirect && r.mu.TryLock() {
		isContiguous := offset == r.nextOffset
		r.nextOffset = offset + int64(len(buffer))
		if isContiguous {
			defer r.mu.Unlock()
			return f.readStreamLocked(r, buffer, offset)
		}
		r.closeStreamLocked()
		r.mu.Unlock()
	}
	ctx, cancel := f.newRequestContext()
	defer cancel()
	return r.file.ReadAtContext(ctx, buffer, offset)
}

func (f *fileSystem) readStreamLocked(r *reader, buffer []byte, offset int64) (count int, err error) {
	if r.stream == nil {
		ctx, cancel := context.WithCancel(context.Background())
		r.stream, r.cancelStream = f.Client.OpenVersion(ctx, r.path, r.file.Version()), cancel
		_, err = r.stream.Seek(offset, io.SeekStart)
	}
	timer := time.AfterFunc(f.Timeout, r.cancelStream)
	if err == nil {
		count, err = io.ReadFull(r.stream, buffer)
	}
	if !timer.Stop() || err != nil {
		r.closeStreamLocked()
	}
	return count, err
}

func (r *reader) closeStreamLocked() {
	if r.stream != nil {
		r.cancelStream()
		_ = r.stream.Close()
		r.stream = nil
	}
}

func (r *reader) close() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.closeStreamLocked()
	_ = r.file.Close()
}
