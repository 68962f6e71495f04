package store

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
)

// closingStore loses its first DELETE, as on a connection that the store has closed after a rejected upload.
type closingStore struct {
	object.Backend
	deleteCount int
}

func (s *closingStore) Delete(context.Context, object.Path, object.MutationOptions) error {
	if s.deleteCount++; s.deleteCount == 1 {
		return object.ErrInternal
	}
	return nil
}

func TestProbeRepeatsALostDeleteOfItsObject(t *testing.T) {
	backend := &closingStore{}
	err := runCheck(t.Context(), backend, "bucket/control/", func(p *prober) error {
		p.addPath("object")
		return nil
	})
	if err != nil || backend.deleteCount != 2 {
		t.Errorf("the check returned %v after %d deletes, expected nil after 2", err, backend.deleteCount)
	}
}

// failingStore fails every mutation with err, after latency.
type failingStore struct {
	object.Backend
	err     error
	latency time.Duration
}

func (s failingStore) Delete(ctx context.Context, _ object.Path, _ object.MutationOptions) error {
	select {
	case <-ctx.Done():
	case <-time.After(s.latency):
	}
	return s.err
}

func (s failingStore) Put(ctx context.Context, path object.Path, _ object.Body, _ object.PutOptions) (object.ETag, error) {
	return object.ETag{}, s.Delete(ctx, path, object.MutationOptions{})
}

func (s failingStore) CreateUpload(ctx context.Context, path object.Path, _ object.PutOptions) (string, error) {
	return "", s.Delete(ctx, path, object.MutationOptions{})
}

// A starting worker logs the store's error only when its probe has ended. The times are virtual.
func TestProbeOfAFailingStoreEnds(t *testing.T) {
	runPutCheck := func(ctx context.Context, backend object.Backend, prefix object.Path) error {
		return runCheck(ctx, backend, prefix, (*prober).checkConditionalPut)
	}
	for name, test := range map[string]struct {
		store       failingStore
		run         func(context.Context, object.Backend, object.Path) error
		maxDuration time.Duration
	}{
		"throttled check":    {failingStore{err: object.ErrThrottled}, runPutCheck, 70 * time.Second},
		"throttled trailers": {failingStore{err: object.ErrThrottled}, probeTrailers, 70 * time.Second},
		"slow throttling":    {failingStore{err: object.ErrThrottled, latency: 5 * time.Second}, runPutCheck, 70 * time.Second},
		"unanswered check":   {failingStore{err: object.ErrInternal, latency: mutationTimeout}, runPutCheck, 5 * time.Minute},
	} {
		synctest.Test(t, func(t *testing.T) {
			startedAt := time.Now()
			err := test.run(t.Context(), test.store, "bucket/control/")
			if duration := time.Since(startedAt); !errors.Is(err, test.store.err) || duration > test.maxDuration {
				t.Errorf("%s: returned %v after %v, expected %v within %v", name, err, duration, test.store.err, test.maxDuration)
			}
		})
	}
}

func TestProbeRepeatsADeniedCheckOnce(t *testing.T) {
	for denialCount, expected := range []error{nil, nil, object.ErrAccessDenied} {
		attemptCount := 0
		err := runCheck(t.Context(), &closingStore{}, "bucket/control/", func(*prober) error {
			if attemptCount++; attemptCount <= denialCount {
				return object.ErrAccessDenied
			}
			return nil
		})
		if !errors.Is(err, expected) {
			t.Errorf("after %d denials the check returned %v, expected %v", denialCount, err, expected)
		}
	}
}
