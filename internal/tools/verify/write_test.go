package verify

import (
	"context"
	"sync"
	"testing"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/tools/history"
)

// guardingCache refuses every unconditional delete, as an S3 endpoint can while other readers of the client send HEADs.
type guardingCache struct{ object.Backend }

func (c guardingCache) Delete(ctx context.Context, path object.Path, conditions object.WriteConditions) error {
	if conditions.IfMatch == "" {
		return object.ErrPreconditionFailed
	}
	return c.Backend.Delete(ctx, path, conditions)
}

func TestDeletesThatTheReadGuardKeepsRefusingSucceed(t *testing.T) {
	report := runSession(t, keepBackend, func(b object.Backend) object.Backend { return guardingCache{b} },
		func(_ []history.Violation, writeCount int64) bool { return writeCount > 100 })
	if report.ViolationCount > 0 || report.ErrorCount() > 0 || report.Operations["delete"].Count == 0 {
		t.Errorf("expected deletes, no violation and no error:\n%v", report)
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

func (c readRequiringCache) Delete(ctx context.Context, path object.Path, conditions object.WriteConditions) error {
	if conditions.IfMatch != "" {
		return object.ErrNotImplemented
	}
	if isRead, _ := c.isRead.LoadOrStore(path, false); isRead != true {
		return object.ErrPreconditionFailed
	}
	return c.Backend.Delete(ctx, path, conditions)
}

func TestRefusedDeleteIsRepeatedAfterARead(t *testing.T) {
	report := runSession(t, keepBackend, func(b object.Backend) object.Backend { return readRequiringCache{b, &sync.Map{}} },
		func(_ []history.Violation, writeCount int64) bool { return writeCount > 100 })
	if report.ViolationCount > 0 || report.ErrorCount() > 0 || report.Operations["delete"].Count == 0 {
		t.Errorf("expected deletes, no violation and no error:\n%v", report)
	}
}
