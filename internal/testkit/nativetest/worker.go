package nativetest

import (
	"context"
	"encoding/base64"
	"errors"
	"io"
	"sync"
	"sync/atomic"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/ring"
	"github.com/loxbridge/ringcache/internal/system/cpucache"
	"github.com/loxbridge/ringcache/internal/tools/emulator/storage"
)

// Hook runs after a worker has computed the result of a call and before it returns. An error replaces the result.
// argument is the path, the native.BlockRequest or the object.ListRequest.
type Hook func(ctx context.Context, method string, argument any) error

// Worker is a native.Service and a native.CachedService.
type Worker struct {
	*storage.Storage
	Member ring.Member
	Server *native.Server
	// Proxy carries the traffic to Member.Address.
	Proxy *Proxy
	// AreBlocksHot is the value of native.Buffer.IsHot.
	AreBlocksHot atomic.Bool
	// OpenBuffers counts the buffers that have not been released.
	OpenBuffers atomic.Int64
	// OnGetRing, if it is set before the worker serves, runs in each GetRing.
	OnGetRing func()
	// IsOutOfRing makes GetRing fail, as it does at a worker that is joining or drained.
	IsOutOfRing atomic.Bool

	cluster *Cluster
	hook    atomic.Pointer[Hook]

	mutex  sync.RWMutex
	cached map[object.Path]native.ReadResult
}

// SetHook replaces the hook of every worker.
func (c *Cluster) SetHook(hook Hook) {
	for _, worker := range c.Workers {
		worker.SetHook(hook)
	}
}

// SetHook replaces the hook of Stat, Read, ReadBlock, List, Sync, Put and Delete.
func (w *Worker) SetHook(hook Hook) { w.hook.Store(&hook) }

func (w *Worker) runHook(ctx context.Context, method string, argument any, err error) error {
	if hook := w.hook.Load(); hook != nil && *hook != nil {
		if hookErr := (*hook)(ctx, method, argument); hookErr != nil {
			return hookErr
		}
	}
	return err
}

func (w *Worker) checkOwner(hash uint64) error {
	if owner := w.cluster.Ring().GetOwner(hash); owner == nil || owner.ID != w.Member.ID {
		return object.ErrNotOwner
	}
	return nil
}

// Release implements the owner of a buffer.
func (w *Worker) Release() { w.OpenBuffers.Add(-1) }

func (w *Worker) newBuffer(data []byte) native.Buffer {
	w.OpenBuffers.Add(1)
	return native.Buffer{Bytes: data, Owner: w, IsHot: w.AreBlocksHot.Load()}
}

// CachePath makes the current version of path a hit on its owner, until the next Sync.
func (c *Cluster) CachePath(ctx context.Context, path object.Path) error {
	w := c.GetOwner(path.Hash())
	result, err := w.Read(ctx, native.ReadRequest{StatRequest: native.StatRequest{Path: path}})
	result.Data.Release()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.cached == nil {
		w.cached = map[object.Path]native.ReadResult{}
	}
	w.cached[path] = result
	return err
}

// TryStat implements native.CachedService.
func (w *Worker) TryStat(request native.StatRequest, _ clock.Time) (object.Info, bool) {
	result, ok := w.getCached(request.Path)
	return result.Info, ok
}

func (w *Worker) getCached(path object.Path) (native.ReadResult, bool) {
	w.mutex.RLock()
	defer w.mutex.RUnlock()
	result, ok := w.cached[path]
	return result, ok
}

// TryRead implements native.CachedService.
func (w *Worker) TryRead(request native.ReadRequest, _ clock.Time) (native.ReadResult, bool) {
	result, ok := w.getCached(request.Path)
	if ok {
		offset, length := native.ResolveInFirstBlock(request.Range, result.Size)
		result.Data = w.newBuffer(result.Data.Bytes[offset:][:length])
	}
	return result, ok
}

// TryReadBlock implements native.CachedService.
func (w *Worker) TryReadBlock(request native.BlockRequest) (native.Buffer, bool) {
	result, ok := w.getCached(request.Path)
	if !ok || result.Fingerprint != request.Version || request.Offset >= native.BlockSize {
		return native.Buffer{}, false
	}
	return w.newBuffer(result.Data.Bytes[request.Offset:][:request.Length]), true
}

// Stat implements native.ReadService.
func (w *Worker) Stat(ctx context.Context, request native.StatRequest) (object.Info, error) {
	if err := w.checkOwner(request.Path.Hash()); err != nil {
		return object.Info{}, err
	}
	info, err := w.Head(ctx, request.Path)
	return info, w.runHook(ctx, "Stat", request.Path, err)
}

// Read implements native.ReadService.
func (w *Worker) Read(ctx context.Context, request native.ReadRequest) (result native.ReadResult, err error) {
	if err := w.checkOwner(request.Path.Hash()); err != nil {
		return result, err
	}
	var data []byte
	for err = object.ErrVersionChanged; errors.Is(err, object.ErrVersionChanged); {
		if result.Info, err = w.Head(ctx, request.Path); err == nil {
			offset, length := native.ResolveInFirstBlock(request.Range, result.Size)
			data, err = w.readRange(ctx, request.Path, result.Fingerprint, offset, length)
		}
	}
	if err = w.runHook(ctx, "Read", request.Path, err); err == nil {
		result.Data = w.newBuffer(data)
	}
	return result, err
}

// ReadBlock implements native.ReadService.
func (w *Worker) ReadBlock(ctx context.Context, request native.BlockRequest) (native.Buffer, error) {
	data, err := w.readRange(ctx, request.Path, request.Version, request.Offset, request.Length)
	if err = w.runHook(ctx, "ReadBlock", request, err); err != nil {
		return native.Buffer{}, err
	}
	return w.newBuffer(data), nil
}

func (w *Worker) readRange(
	ctx context.Context, path object.Path, version object.Fingerprint, offset, length int64,
) ([]byte, error) {
	if length == 0 {
		return nil, nil
	}
	result, err := w.Get(ctx, path, object.GetOptions{
		Range:      object.Range{IsSet: true, Offset: offset, Length: length},
		Conditions: object.ReadConditions{IfMatch: version.ETag.Quoted()},
	})
	if err != nil {
		return nil, object.ErrVersionChanged
	}
	defer result.Body.Close()
	data := make([]byte, length)
	_, err = io.ReadFull(result.Body, data)
	return data, err
}

// GetRing implements native.MetadataService.
func (w *Worker) GetRing(context.Context) (ring.Document, error) {
	if w.OnGetRing != nil {
		w.OnGetRing()
	}
	if w.IsOutOfRing.Load() {
		return ring.Document{}, object.ErrUnavailable
	}
	return w.cluster.Ring().Document, nil
}

// tokenPrefix starts a continuation token of package listing whose section starts at the empty key.
const tokenPrefix = "\x01\x00\x00"

// List implements native.MetadataService.
func (w *Worker) List(ctx context.Context, request object.ListRequest) (object.ListPage, error) {
	hash, err := request.Hash()
	if err = errors.Join(err, w.checkOwner(hash)); err != nil {
		return object.ListPage{}, err
	}
	storeRequest := request
	if token, _ := base64.RawURLEncoding.DecodeString(request.Token); len(token) > 0 {
		storeRequest.Token = string(token[len(tokenPrefix):])
	}
	page, err := w.Storage.List(ctx, storeRequest)
	if page.NextToken != "" {
		page.NextToken = base64.RawURLEncoding.EncodeToString([]byte(tokenPrefix + page.NextToken))
	}
	return page, w.runHook(ctx, "List", request, err)
}

// Sync implements native.MetadataService.
func (w *Worker) Sync(ctx context.Context, path object.Path, _ bool) error {
	w.mutex.Lock()
	delete(w.cached, path)
	w.mutex.Unlock()
	return w.runHook(ctx, "Sync", path, w.checkOwner(path.Hash()))
}

// SyncPrefix implements native.MetadataService.
func (w *Worker) SyncPrefix(_ context.Context, prefix object.Path) error {
	return w.checkOwner(prefix.Hash())
}

// Peek implements native.MetadataService.
func (w *Worker) Peek(_ context.Context, path object.Path) (object.Fingerprint, bool, error) {
	result, ok := w.getCached(path)
	return result.Fingerprint, ok, w.checkOwner(path.Hash())
}

// ReadChecksum implements object.ChecksumReader. No object has a checksum.
func (w *Worker) ReadChecksum(ctx context.Context, path object.Path) (object.VersionChecksum, error) {
	info, err := w.Stat(ctx, native.StatRequest{Path: path})
	return object.VersionChecksum{Version: info.Fingerprint}, err
}

// Put implements object.Writer.
func (w *Worker) Put(ctx context.Context, path object.Path, body object.Body, options object.PutOptions) (object.ETag, error) {
	etag, err := w.Storage.Put(ctx, path, body, options)
	return etag, w.runHook(ctx, "Put", path, err)
}

// UploadPart implements object.Writer.
func (w *Worker) UploadPart(ctx context.Context, upload object.Upload, partNumber int, body object.Body) (object.ETag, error) {
	etag, err := w.Storage.UploadPart(ctx, upload, partNumber, body)
	return etag, w.runHook(ctx, "UploadPart", upload.Path, err)
}

// Delete implements object.Writer.
func (w *Worker) Delete(ctx context.Context, path object.Path, options object.MutationOptions) error {
	return w.runHook(ctx, "Delete", path, w.Storage.Delete(ctx, path, options))
}

// Prefetch implements native.CachedService.
func (w *Worker) Prefetch(_, _ cpucache.Batch) {}

// CheckChangeInPlace implements native.Service. No object has annotations.
func (w *Worker) CheckChangeInPlace(ctx context.Context, path object.Path) error {
	_, err := w.ListTags(ctx, path)
	return err
}
