package router

import (
	"context"
	"errors"
	"io"
	"sync"

	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
)

const (
	// maxRestarts limits how often a read starts over because the version changed before any byte was returned.
	maxRestarts = 8
	// maxAwaitedSize is the longest range that Get reads in full before it returns, so that an overwrite restarts the
	// read instead of cutting the body.
	maxAwaitedSize = 4 << 20
	// readAtConcurrency is the number of blocks of one ReadAt in flight: enough to keep 16 runs on their way.
	readAtConcurrency = 16 * native.BlocksPerRun
)

var errUnstable = object.ErrUnavailable.Withf("the object changed %d times during the read", maxRestarts)

// span is the bytes [start, end) of one version that a caller reads.
type span struct {
	path       object.Path
	version    object.Fingerprint
	start, end int64
	// lookahead is how many bytes after end the caller is expected to read next.
	lookahead int64
}

// newRequest returns the request for at most maxLength bytes at offset, within one block.
func (s *span) newRequest(offset, maxLength int64) native.BlockRequest {
	length := min(s.end-offset, native.BlockSize-offset%native.BlockSize, maxLength)
	return native.BlockRequest{
		Path: s.path, Version: s.version, Offset: offset, Length: length, ReadBehind: offset - s.start,
		ReadAhead: s.end + s.lookahead - offset - length,
	}
}

// lookupForRead returns the current version and at most the bytes of the range that lie in its first block. While block 0 is
// hot, or the object is shared on this host, it returns no bytes, so that the caller reads them from a copy.
func (r *Router) lookupForRead(
	ctx context.Context, request native.ReadRequest, destination []byte, result *native.LookupResult,
) (err error) {
	lookup := native.Lookup{ReadRequest: request}
	if r.hotBlocks.contains(request.Path.Hash()) || r.hostCopy.isShared(request.Path) {
		lookup.IsStat, lookup.Range = true, object.Range{}
	}
	if holder, ok := r.findCopyHolder(&request); ok && !lookup.IsStat {
		err = r.lookupInZone(ctx, holder, &lookup, destination, result)
	} else {
		err = r.lookup(ctx, &lookup, destination, result)
	}
	if err == nil && !result.Exists() {
		return object.ErrNotFound
	}
	return err
}

// Get implements object.Reader. The first bytes have been read when it returns. If the version changes later, the body
// fails with object.ErrVersionChanged. The caller closes the body exactly once, and keeps ctx alive until then.
func (r *Router) Get(ctx context.Context, path object.Path, options object.GetOptions) (object.GetResult, error) {
	isSynced := r.IsStrict()
	for range maxRestarts {
		result, err := r.getOnce(ctx, path, &options)
		switch {
		case err == nil:
			return result, nil
		case options.Conditions.IsContradictedBy(err) && !isSynced:
			// The caller may know a direct write that the cache has not seen yet.
			isSynced, err = true, r.Sync(ctx, path)
			if err != nil {
				return object.GetResult{}, err
			}
		case !errors.Is(err, object.ErrVersionChanged):
			return result, err
		}
	}
	return object.GetResult{}, errUnstable
}

func (r *Router) getOnce(ctx context.Context, path object.Path, options *object.GetOptions) (result object.GetResult, err error) {
	var first native.LookupResult
	request := native.ReadRequest{StatRequest: r.newAttributesRequest(path), Range: options.Range}
	if err := r.lookupForRead(ctx, request, nil, &first); err != nil {
		return result, err
	}
	result.Info = first.Info
	if err = options.Conditions.Check(first.Fingerprint); err == nil {
		result.Offset, result.Length, err = options.Range.Resolve(first.Size)
	}
	if err != nil {
		first.Data.Release()
		return result, err
	}
	selected := span{path: path, version: first.Fingerprint, start: result.Offset, end: result.Offset + result.Length}
	read := r.predictReads(&selected)
	if block := selected.newRequest(selected.start, native.BlockSize); len(first.Data.Bytes) == 0 &&
		block.Length > 0 && block.Length == result.Length {
		first.Data.Release()
		if first.Data, err = r.readBlockShared(ctx, &block); err != nil {
			return object.GetResult{}, err
		}
	}
	data, cost := r.reserveReceived(first.Data)
	if int64(len(data.Bytes)) == result.Length {
		r.finishRead(read, &selected)
		result.Body = r.newBufferBody(data, cost)
		return result, nil
	}
	stream := r.newStream(ctx, selected, selected.end)
	stream.read, stream.current, stream.currentCost = read, data, cost
	stream.requestedTo += int64(len(data.Bytes))
	if err = stream.start(result.Length <= maxAwaitedSize); err != nil {
		stream.Close()
		return object.GetResult{}, err
	}
	result.Body = stream
	return result, nil
}

// ReadInto reads the current version into buffer, from offset or, if offset is negative, from that many bytes before
// the end. It returns fewer bytes than len(buffer) only at the end of the object.
func (r *Router) ReadInto(ctx context.Context, path object.Path, buffer []byte, offset int64) (int, object.Fingerprint, error) {
	if len(buffer) == 0 {
		version, err := r.Stat(ctx, path)
		return 0, version, err
	}
	request := native.ReadRequest{
		StatRequest: native.StatRequest{Path: path},
		Range:       object.Range{IsSet: true, Offset: offset, Length: int64(len(buffer))},
	}
	if offset < 0 {
		request.Range = object.Range{IsSet: true, IsSuffix: true, Length: -offset}
	}
	data, version, err := r.readCurrent(ctx, request, buffer, nil)
	return len(data), version, err
}

// ReadAll returns all bytes of the current version.
func (r *Router) ReadAll(ctx context.Context, path object.Path) ([]byte, error) {
	data, _, err := r.readCurrent(ctx, native.ReadRequest{StatRequest: native.StatRequest{Path: path}}, nil, nil)
	return data, err
}

// readCurrent reads as much of the range as fits in buffer, or all of it into a new slice if buffer is nil.
// The bytes that it returns are charged to quota. With ErrBatchFull, it also returns the version.
func (r *Router) readCurrent(
	ctx context.Context, request native.ReadRequest, buffer []byte, quota *byteQuota,
) ([]byte, object.Fingerprint, error) {
	for range maxRestarts {
		var first native.LookupResult
		if err := r.lookupForRead(ctx, request, buffer, &first); err != nil {
			return nil, object.Fingerprint{}, err
		}
		start, length, _ := request.Range.Resolve(first.Size) // a range past the end gives a length of 0
		if !quota.tryCharge(length) {
			first.Data.Release()
			return nil, first.Fingerprint, ErrBatchFull
		}
		data := buffer[:min(length, int64(len(buffer)))]
		if buffer == nil {
			data = make([]byte, length)
		}
		count := moveData(data, first.Data)
		err := r.readSpan(ctx, span{path: request.Path, version: first.Fingerprint, start: start, end: start + int64(len(data))}, int64(count), data)
		if err == nil {
			return data, first.Fingerprint, nil
		}
		quota.refund(length)
		if !errors.Is(err, object.ErrVersionChanged) {
			return nil, object.Fingerprint{}, err
		}
	}
	return nil, object.Fingerprint{}, errUnstable
}

// moveData copies data to destination unless it is there already, and releases it.
func moveData(destination []byte, data native.Buffer) int {
	count := min(len(destination), len(data.Bytes))
	if count > 0 && &destination[0] != &data.Bytes[0] {
		copy(destination, data.Bytes)
	}
	data.Release()
	return count
}

// ReadAt reads version into buffer as io.ReaderAt does. It returns object.ErrVersionChanged if version is gone.
func (r *Router) ReadAt(ctx context.Context, path object.Path, version object.Fingerprint, buffer []byte, offset int64) (int, error) {
	if offset < 0 {
		return 0, object.ErrInvalidArgument.Withf("offset %d is negative", offset)
	}
	length := max(min(int64(len(buffer)), version.Size-offset), 0)
	if err := r.readSpan(ctx, span{path: path, version: version, start: offset, end: offset + length}, 0, buffer); err != nil {
		return 0, err
	}
	if int(length) < len(buffer) {
		return int(length), io.EOF
	}
	return int(length), nil
}

// readSpan reads selected into buffer, except its first skippedBytes.
func (r *Router) readSpan(ctx context.Context, selected span, skippedBytes int64, buffer []byte) error {
	defer r.finishRead(r.predictReads(&selected), &selected)
	start := selected.start + skippedBytes
	if start >= selected.end {
		return nil
	}
	if start/native.BlockSize == (selected.end-1)/native.BlockSize {
		return r.readBlockOfSpan(ctx, &selected, start, buffer)
	}
	return r.readBlocksOfSpan(ctx, selected, start, buffer)
}

// readBlocksOfSpan is apart from readSpan so that a read of one block does not allocate the closure's variables.
func (r *Router) readBlocksOfSpan(ctx context.Context, selected span, start int64, buffer []byte) error {
	firstBlock := start / native.BlockSize
	blockCount := (selected.end-1)/native.BlockSize - firstBlock + 1
	return r.runInParallel(ctx, int(blockCount), readAtConcurrency, func(ctx context.Context, index int) error {
		return r.readBlockOfSpan(ctx, &selected, max(start, (firstBlock+int64(index))*native.BlockSize), buffer)
	})
}

func (r *Router) readBlockOfSpan(ctx context.Context, selected *span, offset int64, buffer []byte) error {
	request := selected.newRequest(offset, native.BlockSize)
	destination := buffer[offset-selected.start:][:request.Length]
	data, err := r.readBlockSpread(ctx, &request, destination)
	if err == nil {
		moveData(destination, data)
	}
	return err
}

// bufferBody is a pooled body whose bytes are all in one buffer.
type bufferBody struct {
	data native.Buffer
	cost int64
	// router is nil once the body is closed.
	router *Router
}

var bufferBodyPool = sync.Pool{New: func() any { return new(bufferBody) }}

func (r *Router) newBufferBody(data native.Buffer, cost int64) *bufferBody {
	body := bufferBodyPool.Get().(*bufferBody)
	*body = bufferBody{data, cost, r}
	return body
}

func (b *bufferBody) Read(destination []byte) (int, error) {
	if len(b.data.Bytes) == 0 {
		return 0, io.EOF
	}
	count := copy(destination, b.data.Bytes)
	b.data.Bytes = b.data.Bytes[count:]
	return count, nil
}

func (b *bufferBody) WriteTo(writer io.Writer) (int64, error) {
	if len(b.data.Bytes) == 0 {
		return 0, nil
	}
	count, err := writer.Write(b.data.Bytes)
	b.data.Bytes = b.data.Bytes[count:]
	return int64(count), err
}

func (b *bufferBody) Close() error {
	if b.router != nil {
		b.router.releaseBudget(b.cost)
		b.data.Release()
		*b = bufferBody{}
		bufferBodyPool.Put(b)
	}
	return nil
}
