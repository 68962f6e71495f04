package verify

import (
	"context"
	"errors"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/native/router"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/emulatortest"
	"github.com/loxbridge/ringcache/internal/testkit/longtest"
	"github.com/loxbridge/ringcache/internal/tools/history"
)

// faultyWriter answers a delete or a PUT with the error that getError returns for it, unless that is nil.
type faultyWriter struct {
	object.Backend
	getError func(path object.Path, isDelete bool, conditions object.WriteConditions) error
}

func (c faultyWriter) Delete(ctx context.Context, path object.Path, options object.MutationOptions) error {
	if err := c.getError(path, true, options.Conditions); err != nil {
		return err
	}
	return c.Backend.Delete(ctx, path, options)
}

func (c faultyWriter) Put(ctx context.Context, path object.Path, body object.Body, options object.PutOptions) (object.ETag, error) {
	if err := c.getError(path, false, options.Conditions); err != nil {
		return object.ETag{}, err
	}
	return c.Backend.Put(ctx, path, body, options)
}

func TestRefusedWritesAreChecked(t *testing.T) {
	longtest.Require(t)
	for name, c := range map[string]struct {
		// The errors are for an unconditional delete, for one with If-Match, and for a PUT with If-None-Match.
		deleteError, conditionalDeleteError, createError error
		refusesOnlyHotKeys, hasErrors, hasViolations     bool
	}{
		"the guard keeps refusing hot keys": {deleteError: object.ErrPreconditionFailed, refusesOnlyHotKeys: true},
		"the guard refuses every key":       {deleteError: object.ErrPreconditionFailed, hasErrors: true},
		"a delete finds no existing key": {
			deleteError: object.ErrPreconditionFailed, conditionalDeleteError: object.ErrNotFound, refusesOnlyHotKeys: true, hasViolations: true,
		},
		"a PUT finds every absent key": {createError: object.ErrPreconditionFailed, hasViolations: true},
	} {
		t.Run(name, func(t *testing.T) {
			getError := func(path object.Path, isDelete bool, conditions object.WriteConditions) error {
				switch {
				case c.refusesOnlyHotKeys && !strings.Contains(string(path), "/hot/"):
					return nil
				case isDelete && conditions.IfMatch != "":
					return c.conditionalDeleteError
				case isDelete:
					return c.deleteError
				case conditions.IfNoneMatch != "":
					return c.createError
				}
				return nil
			}
			report := runSession(t, keepBackend, func(b object.Backend) object.Backend { return faultyWriter{b, getError} },
				func(violations []history.Violation, writeCount int64) bool {
					return len(violations) > 0 || (!c.hasViolations && writeCount > 500)
				})
			if report.ViolationCount > 0 != c.hasViolations || report.ErrorCount() > 0 != c.hasErrors {
				t.Errorf("expected violations to be %v and errors to be %v:\n%v", c.hasViolations, c.hasErrors, report)
			}
		})
	}
}

// readRequiringCache refuses a delete until the path has been read after that refusal. Its store has no conditional delete.
type readRequiringCache struct {
	object.Backend
	isRead *sync.Map
}

func (c readRequiringCache) Get(ctx context.Context, path object.Path, options object.GetOptions) (object.GetResult, error) {
	c.isRead.CompareAndSwap(path, false, true)
	return c.Backend.Get(ctx, path, options)
}

func (c readRequiringCache) Delete(ctx context.Context, path object.Path, options object.MutationOptions) error {
	if options.Conditions.IfMatch != "" {
		return object.ErrNotImplemented
	}
	if isRead, _ := c.isRead.LoadOrStore(path, false); isRead != true {
		return object.ErrPreconditionFailed
	}
	return c.Backend.Delete(ctx, path, options)
}

func TestRefusedDeleteIsRepeatedAfterARead(t *testing.T) {
	report := runSession(t, keepBackend, func(b object.Backend) object.Backend { return readRequiringCache{b, &sync.Map{}} },
		func(_ []history.Violation, writeCount int64) bool { return writeCount > 100 })
	if report.ViolationCount > 0 || report.ErrorCount() > 0 || report.Operations["delete"].Count == 0 {
		t.Errorf("expected deletes, no violation and no error:\n%v", report)
	}
}

func TestRefusedNativeDeleteIsNotRepeated(t *testing.T) {
	requestCount := 0
	cache := faultyWriter{getError: func(object.Path, bool, object.WriteConditions) error {
		requestCount++
		return object.ErrPreconditionFailed
	}}
	c := &client{
		Session: &Session{checker: history.NewChecker(history.Config{Now: func() time.Duration { return 0 }})},
		target:  Target{Reader: emulatortest.Start(t).Store, Writer: cache, router: new(router.Router)},
	}
	if err := c.delete(t.Context(), key{emulatortest.Bucket + "/k", ClassHot}); !errors.Is(err, object.ErrPreconditionFailed) || requestCount != 1 {
		t.Errorf("%d requests returned %v, expected one and %v", requestCount, err, object.ErrPreconditionFailed)
	}
}
