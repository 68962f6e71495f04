package client

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/loxbridge/ringcache/internal/native/router"
	"github.com/loxbridge/ringcache/internal/object"
)

const (
	// Parts start at firstPartSize and double every partsPerSize, so maxPartCount parts hold maxGrowingUploadSize, which is
	// 7.8 TiB. A larger object needs equal parts from the start, which reach S3's limit of maxPartCount * maxPartSize.
	firstPartSize        = 8 << 20
	partsPerSize         = 1000
	maxPartCount         = 10000
	maxPartSize          = 5 << 30
	maxGrowingUploadSize = firstPartSize * partsPerSize * (1<<(maxPartCount/partsPerSize) - 1)
	// maxBytesInFlight limits the parts being sent. A larger part is sent alone.
	maxBytesInFlight = 256 << 20
	abortTimeout     = 10 * time.Second
)

// upload is a multipart upload whose parts are sent in parallel. The first part creates it in the store.
type upload struct {
	router       *router.Router
	path         Path
	options      PutOptions
	retryTimeout time.Duration
	// ctx ends, with the error as its cause, when a part fails.
	ctx    context.Context
	cancel context.CancelCauseFunc
	budget *semaphore.Weighted
	tasks  sync.WaitGroup
	id     string
	parts  []*object.Part
}

func (c *Client) newUpload(ctx context.Context, path Path, options PutOptions) *upload {
	options.Confirmer, options.RepeatsUnknownOutcome = object.LocalCaller, true
	u := &upload{
		router: c.router, path: path, options: options, retryTimeout: c.retryTimeout, budget: semaphore.NewWeighted(maxBytesInFlight),
	}
	u.ctx, u.cancel = context.WithCancelCause(ctx)
	if !options.KeepsMetadata { // Otherwise the attributes are those of a read, and the store has the current properties.
		var err error
		if u.options.Properties, err = mergeProperties(options.Properties, options.Attributes); err != nil {
			u.cancel(err)
		}
	}
	return u
}

func (u *upload) getNextPartSize() int {
	if size := u.options.ExpectedSize; size > maxGrowingUploadSize {
		return int(min((size-1)/maxPartCount+1, maxPartSize))
	}
	return firstPartSize << (min(len(u.parts), maxPartCount-1) / partsPerSize)
}

// putWhole stores data with one request, instead of parts.
func (u *upload) putWhole(data []byte) (etag ETag, err error) {
	defer u.cancel(nil)
	if cause := context.Cause(u.ctx); errors.Is(cause, ErrInvalidArgument) {
		return etag, cause
	}
	err = retryUnapplied(u.ctx, u.retryTimeout, func() (err error) {
		etag, err = u.router.Put(u.ctx, u.path, newBody(data), u.options)
		return err
	})
	return etag, err
}

// sendPart calls onDone once it no longer uses data.
func (u *upload) sendPart(data []byte, onDone func()) {
	u.startPart(int64(len(data)), onDone, func(upload object.Upload, number int) (ETag, error) {
		return u.router.UploadPart(u.ctx, upload, number, newBody(data))
	})
}

func (u *upload) copyPart(source object.CopySource) {
	u.startPart(firstPartSize, func() {}, func(upload object.Upload, number int) (ETag, error) {
		version, err := u.router.UploadPartCopy(u.ctx, upload, number, source)
		return version.ETag, err
	})
}

// startPart blocks until the part's cost fits in the budget. A failure ends u.ctx.
func (u *upload) startPart(cost int64, onDone func(), send func(upload object.Upload, number int) (ETag, error)) {
	part := &object.Part{Number: len(u.parts) + 1}
	if part.Number > maxPartCount || u.options.ExpectedSize > maxPartCount*maxPartSize {
		u.cancel(object.ErrInvalidArgument.Withf("s3://%s is too large: the limit is %d bytes, or %d if the size is not known in advance",
			u.path, int64(maxPartCount*maxPartSize), int64(maxGrowingUploadSize)))
		return
	}
	u.parts = append(u.parts, part)
	if part.Number == 1 {
		u.runStep(func() (err error) {
			u.id, err = u.router.CreateUpload(u.ctx, u.path, u.options)
			return err
		})
	}
	cost = min(cost, maxBytesInFlight)
	if u.budget.Acquire(u.ctx, cost) != nil {
		return
	}
	u.tasks.Go(func() {
		defer u.budget.Release(cost)
		defer onDone()
		u.runStep(func() (err error) {
			part.ETag, err = send(object.Upload{Path: u.path, ID: u.id}, part.Number)
			return err
		})
	})
}

func (u *upload) runStep(step func() error) {
	if err := retryIdempotent(u.ctx, u.retryTimeout, step); err != nil {
		u.cancel(err)
	}
}

// complete waits for the parts and commits them, or aborts the upload.
func (u *upload) complete() (etag ETag, err error) {
	defer u.cancel(nil)
	u.tasks.Wait()
	if err = context.Cause(u.ctx); err == nil {
		parts := make([]object.Part, len(u.parts))
		for index, part := range u.parts {
			parts[index] = *part
		}
		err = retryUnapplied(u.ctx, u.retryTimeout, func() (err error) {
			etag, err = u.router.CompleteUpload(u.ctx, object.Upload{Path: u.path, ID: u.id}, parts, u.options.GetMutationOptions())
			return err
		})
	}
	if err != nil {
		u.abort(err)
	}
	return etag, err
}

func (u *upload) abort(cause error) {
	u.cancel(cause)
	u.tasks.Wait()
	if u.id != "" {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(u.ctx), abortTimeout)
		defer cancel()
		// The caller needs cause, not this error. If the abort fails, the parts stay in the store, invisible.
		_ = u.router.AbortUpload(ctx, object.Upload{Path: u.path, ID: u.id})
	}
}
