package prefixpolicy

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"reflect"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/loxbridge/ringcache/internal/freshness"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/store"
	"github.com/loxbridge/ringcache/internal/timeouts"
)

// maxAttempts bounds the attempts of one Update that lose a race or meet a transient error.
const maxAttempts = 10

// ControlObjects reads and writes the objects under the control prefix, once for each call.
type ControlObjects interface {
	// ReadObject returns object.ErrNotModified if the object has knownETag, and object.ErrNotFound if it is absent.
	ReadObject(ctx context.Context, name object.Path, knownETag object.ETag) ([]byte, object.ETag, error)
	// WriteObject requires that the object has expectedETag, or that it is absent if expectedETag is zero.
	WriteObject(ctx context.Context, name object.Path, data []byte, expectedETag object.ETag) (object.ETag, error)
}

// Store is a worker's access to the Document. It is safe for concurrent use.
type Store struct {
	// GetInForce, unless it is nil, returns the ring's policy, with which each update reconciles the Document. It must be set
	// before concurrent calls.
	GetInForce func() *freshness.Policy

	objects ControlObjects
	// requestSlot lets one request run at a time, so latest never returns to an earlier answer of the store.
	requestSlot *semaphore.Weighted
	latest      atomic.Pointer[storedDocument]
	// readCount counts the reads that have started. latestReadNumber is the last that succeeded, and requestSlot guards it.
	readCount        atomic.Uint64
	latestReadNumber uint64
}

type storedDocument struct {
	Document
	etag object.ETag
	// isFromStore is false before the first read.
	isFromStore bool
}

// NewStore returns a Store that has no rules until its first Refresh or Update.
func NewStore(objects ControlObjects) *Store {
	s := &Store{objects: objects, requestSlot: semaphore.NewWeighted(1)}
	s.latest.Store(new(storedDocument))
	return s
}

// GetObjects returns the argument of NewStore.
func (s *Store) GetObjects() ControlObjects { return s.objects }

// GetLatest returns the Document that was last read or written. The caller must not modify it.
func (s *Store) GetLatest() Document { return s.latest.Load().Document }

// Refresh makes GetLatest return a Document that the store has held since the call. Concurrent calls share a read.
func (s *Store) Refresh(ctx context.Context) error {
	earlierCount := s.readCount.Load()
	return s.runWithRetries(ctx, func(ctx context.Context) error {
		if s.latestReadNumber > earlierCount {
			return nil
		}
		return s.read(ctx)
	})
}

// Reconcile is Refresh, and also ends a difference between the Document and the ring that no update has caused. It reports
// whether it has found one.
func (s *Store) Reconcile(ctx context.Context) (hasDiffered bool, err error) {
	err = s.Update(ctx, func(document *Document) error {
		hasDiffered = document.FreshnessVersion != s.GetLatest().FreshnessVersion
		return nil
	})
	return hasDiffered, err
}

// Update applies edit to the store's Document, and writes the result if it differs. It can call edit several times, also on
// a Document that an earlier attempt has written, so edit must be idempotent. Its timeout includes the wait for other calls.
func (s *Store) Update(ctx context.Context, edit func(*Document) error) error {
	return s.runWithRetries(ctx, func(ctx context.Context) error { return s.tryUpdate(ctx, nil, edit) })
}

// UpdateForClient is Update for a client's call, which confirmer confirms between each read and its write. It also writes a
// result that does not differ, so that the store rejects the writes of earlier calls that are still in transit.
func (s *Store) UpdateForClient(ctx context.Context, confirmer object.Confirmer, edit func(*Document) error) error {
	return s.runWithRetries(ctx, func(ctx context.Context) error { return s.tryUpdate(ctx, confirmer, edit) })
}

func (s *Store) runWithRetries(ctx context.Context, run func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, timeouts.Request)
	defer cancel()
	if err := s.requestSlot.Acquire(ctx, 1); err != nil {
		return newAccessError(err)
	}
	defer s.requestSlot.Release(1)
	for attempt := 1; ; attempt++ {
		err := run(ctx)
		if err == nil || (!IsTransient(err) && ctx.Err() == nil) {
			return err
		}
		if attempt == maxAttempts || store.WaitBeforeRetry(ctx, attempt) != nil {
			return newAccessError(err)
		}
	}
}

func newAccessError(cause error) error {
	return object.ErrUnavailable.Withf("access %s under the control prefix: %v", ObjectName, cause)
}

// IsTransient reports whether err, of a call of ControlObjects, is a lost race or a failure of the store.
func IsTransient(err error) bool {
	failure, isStoreError := errors.AsType[*object.Error](err)
	if !isStoreError {
		return false
	}
	// A conditional PUT of an object that was deleted meanwhile gets 404.
	hasLostRace := errors.Is(err, object.ErrPreconditionFailed) || errors.Is(err, object.ErrConflict) || errors.Is(err, object.ErrNotFound)
	return hasLostRace || failure.Status >= http.StatusInternalServerError
}

// tryUpdate takes a nil confirmer if no client has asked for the change.
func (s *Store) tryUpdate(ctx context.Context, confirmer object.Confirmer, edit func(*Document) error) error {
	var inForce *freshness.Policy
	if s.GetInForce != nil {
		inForce = s.GetInForce()
	}
	if err := s.read(ctx); err != nil {
		return err
	}
	previous := s.latest.Load()
	next := previous.clone()
	next.reconcile(inForce, !previous.etag.IsZero())
	if err := edit(&next); err != nil || (confirmer == nil && reflect.DeepEqual(next, previous.clone())) {
		return err
	}
	if confirmer != nil {
		if err := object.ConfirmClient(ctx, confirmer); err != nil {
			return err
		}
	}
	next.FormatVersion, next.Version = FormatVersion, next.Version+1
	data, err := json.Marshal(next)
	if err != nil {
		return err
	}
	etag, err := s.objects.WriteObject(ctx, ObjectName, data, previous.etag)
	if err == nil {
		s.latest.Store(&storedDocument{next, etag, true})
	}
	return err
}

func (s *Store) read(ctx context.Context) error {
	number := s.readCount.Add(1)
	err := s.readDocument(ctx)
	if err == nil {
		s.latestReadNumber = number
	}
	return err
}

func (s *Store) readDocument(ctx context.Context) error {
	data, etag, err := s.objects.ReadObject(ctx, ObjectName, s.latest.Load().etag)
	switch {
	case errors.Is(err, object.ErrNotModified):
		return nil
	case errors.Is(err, object.ErrNotFound):
		s.latest.Store(&storedDocument{isFromStore: true})
		return nil
	case err != nil:
		return err
	}
	document, err := decodeDocument(data)
	if err != nil {
		return object.ErrInvalidArgument.Withf("%s under the control prefix is not valid: %v; correct or restore it, or delete it and set its pins and quotas again",
			ObjectName, err)
	}
	s.latest.Store(&storedDocument{document, etag, true})
	return nil
}
