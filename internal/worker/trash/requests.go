package trash

import (
	"bytes"
	"context"
	"errors"
	"io"
	"iter"

	"golang.org/x/time/rate"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/store"
	"github.com/loxbridge/ringcache/internal/store/scheduler"
)

const (
	// maxControlRate is the requests per second of a whole cluster to the default location. The ring's polls share that
	// prefix's limit at the store, which is 3,500 on S3, and a worker whose polls are throttled loses its lease.
	maxControlRate = 1000
	// maxAttemptCount bounds the attempts of a request that changes only the trash.
	maxAttemptCount = 5
)

// SetMemberCount tells t how many workers share maxControlRate.
func (t *Trash) SetMemberCount(count int) {
	share := float64(maxControlRate) / float64(max(count, 1))
	t.controlLimiter.SetLimit(rate.Limit(share))
	t.controlLimiter.SetBurst(max(int(share), 1))
}

// waitForRateLimit returns nil once a request on name may be sent. It fails at once if that is after the deadline of ctx.
func (t *Trash) waitForRateLimit(ctx context.Context, name object.Path) error {
	if !name.HasPrefix(t.config.Control) {
		return nil
	}
	if err := t.controlLimiter.Wait(ctx); ctx.Err() != nil {
		return object.ToError(ctx.Err())
	} else if err != nil {
		return object.ErrThrottled.Withf("the trash in the control prefix is limited to %d requests per second; "+
			"start the workers with --trash BUCKET=LOCATION for more", maxControlRate)
	}
	return nil
}

func isTransient(err error) bool {
	return errors.Is(err, object.ErrThrottled) || errors.Is(err, object.ErrUnavailable) || errors.Is(err, object.ErrInternal)
}

// sendWithRetries repeats a request on name while it fails transiently. An attempt that is applied late is harmless, because
// a name in the trash only ever has one content. The rate limit applies to all but the first attempt.
func (t *Trash) sendWithRetries(ctx context.Context, name object.Path, send func() error) error {
	for attemptIndex := 0; ; attemptIndex++ {
		err := send()
		canRetry := isTransient(err) && !scheduler.IsShed(err) && attemptIndex+1 < maxAttemptCount
		if !canRetry || store.WaitBeforeRetry(ctx, attemptIndex) != nil || t.waitForRateLimit(ctx, name) != nil {
			return err
		}
	}
}

// sendLimited is sendWithRetries with the rate limit on every attempt.
func (t *Trash) sendLimited(ctx context.Context, name object.Path, send func() error) error {
	if err := t.waitForRateLimit(ctx, name); err != nil {
		return err
	}
	return t.sendWithRetries(ctx, name, send)
}

func (t *Trash) inspectObject(ctx context.Context, name object.Path) (object.Details, error) {
	if err := t.waitForRateLimit(ctx, name); err != nil {
		return object.Details{}, err
	}
	return t.config.Store.Inspect(ctx, name)
}

func (t *Trash) putText(ctx context.Context, name object.Path, text string) error {
	if err := t.waitForRateLimit(ctx, name); err != nil {
		return err
	}
	return t.putTextNow(ctx, name, text)
}

// putTextNow exempts the first attempt from the rate limit.
func (t *Trash) putTextNow(ctx context.Context, name object.Path, text string) error {
	return t.sendWithRetries(ctx, name, func() error { return t.putTextOnce(ctx, name, text) })
}

// putTextOnce passes a bytes.Reader, for which the store client sends the digest that Object Lock requires.
func (t *Trash) putTextOnce(ctx context.Context, name object.Path, text string) error {
	_, err := t.config.Store.Put(ctx, name, object.Body{Reader: bytes.NewReader([]byte(text)), Size: int64(len(text))}, object.PutOptions{})
	return err
}

func (t *Trash) deleteObject(ctx context.Context, name object.Path) error {
	return t.sendLimited(ctx, name, func() error { return t.config.Store.Delete(ctx, name, object.MutationOptions{}) })
}

// deleteCopy deletes the record last, so that no copy is without one. A record without a copy expires by its own name.
func (t *Trash) deleteCopy(ctx context.Context, name object.Path, isHashed bool) error {
	if err := t.deleteObject(ctx, name); err != nil || !isHashed {
		return err
	}
	return t.deleteObject(ctx, name+recordSuffix)
}

// readRecord returns the path of the hashed copy name.
func (t *Trash) readRecord(ctx context.Context, name object.Path) (object.Path, error) {
	if err := t.waitForRateLimit(ctx, name); err != nil {
		return "", err
	}
	result, err := t.config.Store.Get(ctx, name+recordSuffix, object.GetOptions{})
	if err != nil {
		return "", err
	}
	defer result.Body.Close()
	path, err := io.ReadAll(io.LimitReader(result.Body, object.MaxBucketLength+1+object.MaxKeyLength))
	return object.Path(path), err
}

// pacedLister applies the rate limit to each page, and keeps the Date of the latest.
type pacedLister struct {
	object.Reader
	trash *Trash
	date  int64
}

func (t *Trash) newLister() *pacedLister { return &pacedLister{Reader: t.config.Store, trash: t} }

func (l *pacedLister) List(ctx context.Context, request object.ListRequest) (object.ListPage, error) {
	if err := l.trash.waitForRateLimit(ctx, request.Prefix); err != nil {
		return object.ListPage{}, err
	}
	page, err := l.Reader.List(ctx, request)
	l.date = page.Date
	return page, err
}

// listObjects iterates over the copies and records under prefix, which is in s, whose names follow startAfter.
// An error is the last element.
func (l *pacedLister) listObjects(ctx context.Context, s shard, prefix, startAfter object.Path) iter.Seq2[storedObject, error] {
	return func(yield func(storedObject, error) bool) {
		request := object.ListRequest{Prefix: prefix, StartAfter: startAfter.Key(), MaxKeys: object.StorePageSize}
		for entry, err := range store.ListAll(ctx, l, request) {
			if err != nil {
				yield(storedObject{}, err)
			} else if stored, ok := s.parseName(object.NewPath(prefix.Bucket(), entry.Key), entry.Fingerprint); ok && !yield(stored, nil) {
				return
			}
		}
	}
}
