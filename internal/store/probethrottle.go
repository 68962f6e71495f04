package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
)

// probeThrottlingTimeout is how long a request of the probe is repeated. It is no count, because one attempt of the PUT in
// tryReadDuringPut can take secondConnectionTimeout.
const probeThrottlingTimeout = 45 * time.Second

// errPersistentThrottling accompanies the error of a request that has reached that timeout. Nothing repeats it, so the probe
// ends and the worker logs the cause.
var errPersistentThrottling = errors.New("every attempt was throttled")

// probeBackend repeats a mutation that the store has throttled, and so has not applied. The client repeats reads itself.
//
// The probes of all workers share the request rate of one prefix. If a throttled request restarted its check, workers
// that start at once would use that rate for checks that never finish (journal/simultaneous-starts.md).
type probeBackend struct {
	object.Backend
	// onThrottle, if it is not nil, is called before each repetition.
	onThrottle func()
}

func repeatThrottled[T any](ctx context.Context, b probeBackend, send func() (T, error)) (T, error) {
	deadline := time.Now().Add(probeThrottlingTimeout)
	for attemptIndex := 0; ; attemptIndex++ {
		result, err := send()
		if !errors.Is(err, object.ErrThrottled) || errors.Is(err, errPersistentThrottling) {
			return result, err
		}
		if time.Now().After(deadline) {
			return result, fmt.Errorf("%w: %w", errPersistentThrottling, err)
		}
		if b.onThrottle != nil {
			b.onThrottle()
		}
		if WaitBeforeRetry(ctx, attemptIndex+2) != nil {
			return result, err
		}
	}
}

// sendBody sends a copy of body in each attempt.
func (b probeBackend) sendBody(ctx context.Context, body object.Body, send func(object.Body) (object.ETag, error)) (object.ETag, error) {
	content, err := io.ReadAll(body)
	if err != nil {
		return object.ETag{}, err
	}
	return repeatThrottled(ctx, b, func() (object.ETag, error) {
		body.Reader = bytes.NewReader(content)
		return send(body)
	})
}

func (b probeBackend) Put(ctx context.Context, path object.Path, body object.Body, options object.PutOptions) (object.ETag, error) {
	return b.sendBody(ctx, body, func(body object.Body) (object.ETag, error) { return b.Backend.Put(ctx, path, body, options) })
}

func (b probeBackend) UploadPart(ctx context.Context, upload object.Upload, partNumber int, body object.Body) (object.ETag, error) {
	return b.sendBody(ctx, body, func(body object.Body) (object.ETag, error) {
		return b.Backend.UploadPart(ctx, upload, partNumber, body)
	})
}

func (b probeBackend) Copy(
	ctx context.Context, path object.Path, source object.CopySource, options object.CopyOptions,
) (object.Fingerprint, error) {
	return repeatThrottled(ctx, b, func() (object.Fingerprint, error) { return b.Backend.Copy(ctx, path, source, options) })
}

func (b probeBackend) CreateUpload(ctx context.Context, path object.Path, options object.PutOptions) (string, error) {
	return repeatThrottled(ctx, b, func() (string, error) { return b.Backend.CreateUpload(ctx, path, options) })
}

func (b probeBackend) CompleteUpload(
	ctx context.Context, upload object.Upload, parts []object.Part, options object.MutationOptions,
) (object.ETag, error) {
	return repeatThrottled(ctx, b, func() (object.ETag, error) { return b.Backend.CompleteUpload(ctx, upload, parts, options) })
}

func (b probeBackend) Delete(ctx context.Context, path object.Path, options object.MutationOptions) error {
	_, err := repeatThrottled(ctx, b, func() (any, error) { return nil, b.Backend.Delete(ctx, path, options) })
	return err
}

func (b probeBackend) AbortUpload(ctx context.Context, upload object.Upload) error {
	_, err := repeatThrottled(ctx, b, func() (any, error) { return nil, b.Backend.AbortUpload(ctx, upload) })
	return err
}
