package fuse

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	gofuse "github.com/hanwen/go-fuse/v2/fuse"

	"github.com/loxbridge/ringcache/client"
	"github.com/loxbridge/ringcache/internal/object"
)

// reader is one open of a version. A direct read bypasses the page cache, and with it the kernel's read-ahead.
type reader struct {
	// file changes with path, under mu.
	file atomic.Pointer[client.File]
	// openedPath and version are those of the open.
	openedPath object.Path
	version    object.Fingerprint
	// needsBlocksAhead is set if the mount reads ahead for the kernel.
	needsBlocksAhead bool
	// isColumnRead is set if the columnPolicy has selected direct reads.
	isColumnRead bool
	// fillEnd is where the last READ for the page cache ended, and sequenceLength the bytes of the consecutive ones up to there.
	fillEnd, sequenceLength atomic.Int64
	// preserved serves every read once it is set. It and isClosed change under mu.
	preserved atomic.Pointer[preservedVersion]
	isClosed  atomic.Bool

	mu   sync.Mutex
	path object.Path
	// renameCount is that of the last rename that the reader has followed.
	renameCount int
	// nextOffset is where the last direct read ended.
	nextOffset int64
	totals     directReadTotals
	// stream reads ahead of nextOffset. It is nil until two reads are contiguous.
	stream       *client.File
	cancelStream context.CancelFunc
}

// openVersion adds a handle, which takes over the caller's reference to p.
func (f *fileSystem) openVersion(n *node, path object.Path, p *openPath, out *gofuse.OpenOut) *handle {
	version := n.version
	f.nodes.pin(n)
	r := &reader{openedPath: path, version: version, path: path, nextOffset: -1}
	r.needsBlocksAhead = version.Size > blockSize && !hasLargeReadAhead(f.device.Load())
	r.isColumnRead = f.canMapDirectFiles && f.columnPolicy.selectsDirectReads(path, version.Size)
	r.file.Store(f.Client.OpenVersion(context.Background(), path, version))
	h := &handle{path: p, node: n, reader: r}
	*out = gofuse.OpenOut{Fh: f.handles.add(h), OpenFlags: gofuse.FOPEN_KEEP_CACHE | gofuse.FOPEN_NOFLUSH}
	isLarge := f.DirectReadSize > 0 && version.Size >= f.DirectReadSize
	if f.canMapDirectFiles && (isLarge || r.isColumnRead) {
		out.OpenFlags |= gofuse.FOPEN_DIRECT_IO
	}
	return h
}

// isDirectRead relies on the fact that only a direct read names its process. The others fill pages, for mmap too.
func isDirectRead(in *gofuse.ReadIn) bool { return in.ReadFlags&gofuse.READ_LOCKOWNER != 0 }

func (f *fileSystem) Read(_ <-chan struct{}, in *gofuse.ReadIn, buffer []byte) (gofuse.ReadResult, gofuse.Status) {
	h := f.handles.get(in.Fh)
	var result gofuse.ReadResult
	var err error
	if h.file != nil {
		buffer, err = f.readShared(h, buffer[:in.Size], int64(in.Offset), isDirectRead(in))
		result = gofuse.ReadResultData(buffer)
	} else {
		for canRetry := true; canRetry; {
			file, preserved := h.reader.file.Load(), h.reader.preserved.Load()
			result, err = f.readVersion(h.reader, in, buffer[:in.Size])
			canRetry = errors.Is(err, object.ErrVersionChanged) && (f.followRenames(h) != file || h.reader.preserved.Load() != preserved)
		}
	}
	if err != nil {
		// go-fuse drops the status if there is a result, and the kernel takes a short read for the end of the file.
		return nil, f.toStatus("read", f.paths.getPath(h.path), err)
	}
	return result, gofuse.OK
}

// followRenames returns the file that the reader of h uses from now on: the copy, if this mount has renamed its version.
func (f *fileSystem) followRenames(h *handle) *client.File {
	h.path.mu.Lock()
	defer h.path.mu.Unlock()
	return f.followRenamesLocked(h)
}

func (f *fileSystem) followRenamesLocked(h *handle) *client.File {
	path, renames, r := h.path.path, h.path.renames, h.reader
	isRenamed := path != "" && slices.Contains(renames.sourceETags, r.version.ETag)
	r.mu.Lock()
	defer r.mu.Unlock()
	if isRenamed && renames.count > r.renameCount {
		version := r.version
		version.ETag = renames.copyETag
		r.closeStreamLocked()
		r.path, r.renameCount = path, renames.count
		r.file.Store(f.Client.OpenVersion(context.Background(), path, version))
	}
	return r.file.Load()
}

// readVersion returns len(buffer) bytes, or those up to the end of the version, or an error.
func (f *fileSystem) readVersion(r *reader, in *gofuse.ReadIn, buffer []byte) (gofuse.ReadResult, error) {
	offset := int64(in.Offset)
	buffer = buffer[:max(0, min(int64(len(buffer)), r.version.Size-offset))]
	if len(buffer) == 0 {
		return gofuse.ReadResultData(nil), nil
	}
	if preserved := r.preserved.Load(); preserved != nil {
		_, err := preserved.spool.ReadAt(buffer, offset)
		return gofuse.ReadResultData(buffer), err
	}
	if !isDirectRead(in) {
		if r.isColumnRead { // Each mapping of such an open drops the file's pages.
			f.columnPolicy.preferPageCache(r.openedPath)
		}
		return f.fillPages(r, in.Pid, buffer, offset)
	}
	if r.isColumnRead {
		return f.readColumn(r, buffer, offset)
	}
	return f.readDirectly(r, buffer, offset)
}

// readColumn is readDirectly through the rangeCache.
func (f *fileSystem) readColumn(r *reader, buffer []byte, offset int64) (gofuse.ReadResult, error) {
	r.mu.Lock()
	suitsPageCache := r.totals.add(int64(len(buffer)), r.version.Size)
	r.mu.Unlock()
	if suitsPageCache {
		f.columnPolicy.preferPageCache(r.openedPath)
	}
	key := rangeKey{r.openedPath, r.version, offset, len(buffer)}
	if data := f.ranges.find(key); data != nil {
		return gofuse.ReadResultData(data), nil
	}
	result, err := f.readDirectly(r, buffer, offset)
	if err == nil {
		data, _ := result.Bytes(nil)
		f.ranges.add(key, data)
	}
	return result, err
}

// readDirectly serves a READ that bypasses the page cache. buffer ends within the version.
func (f *fileSystem) readDirectly(r *reader, buffer []byte, offset int64) (gofuse.ReadResult, error) {
	r.mu.Lock()
	isContiguous := offset == r.nextOffset
	r.nextOffset = offset + int64(len(buffer))
	if isContiguous {
		data, err := f.readStreamLocked(r, buffer, offset)
		if err == nil {
			return &borrowedResult{data, r.mu.Unlock}, nil
		}
		r.closeStreamLocked()
		r.mu.Unlock()
		return nil, err
	}
	r.closeStreamLocked()
	r.mu.Unlock()
	ctx, cancel := f.newRequestContext()
	defer cancel()
	_, err := r.file.Load().ReadAtContext(ctx, buffer, offset)
	return gofuse.ReadResultData(buffer), err
}

// readStreamLocked returns the stream's own bytes, and uses buffer only for a read that spans two blocks.
func (f *fileSystem) readStreamLocked(r *reader, buffer []byte, offset int64) ([]byte, error) {
	if r.stream == nil {
		ctx, cancel := context.WithCancel(context.Background())
		r.stream, r.cancelStream = f.Client.OpenVersion(ctx, r.path, r.file.Load().Version()), cancel
		if _, err := r.stream.Seek(offset, io.SeekStart); err != nil {
			return nil, err
		}
	}
	defer time.AfterFunc(f.Timeout, r.cancelStream).Stop()
	data, err := r.stream.ReadSlice(len(buffer))
	adviseHugePages(data)
	if err != nil || len(data) == len(buffer) {
		return data, err
	}
	_, err = io.ReadFull(r.stream, buffer[copy(buffer, data):])
	return buffer, err
}

// borrowedResult has bytes that stay valid until the kernel has copied them, and release has been called.
type borrowedResult struct {
	data    []byte
	release func()
}

func (b *borrowedResult) Bytes([]byte) ([]byte, gofuse.Status) { return b.data, gofuse.OK }
func (b *borrowedResult) Size() int                            { return len(b.data) }
func (b *borrowedResult) Done()                                { b.release() }

// Slices makes go-fuse's own loop call Done after it has written the reply rather than before.
func (b *borrowedResult) Slices() ([][]byte, gofuse.Status) { return [][]byte{b.data}, gofuse.OK }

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
	_ = r.file.Load().Close()
	r.isClosed.Store(true)
	if preserved := r.preserved.Load(); preserved != nil {
		preserved.release()
	}
}
