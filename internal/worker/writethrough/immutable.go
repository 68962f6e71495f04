package writethrough

import (
	"context"
	"slices"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
)

// A request is admitted in the requestTable before it reads the rule, and WaitForWrites reads that table after the rule holds.
// So either the request sees the rule, or the command that sets the rule sees the request.

const writePollInterval = 10 * time.Millisecond

func (w *Writer) isImmutable(ctx context.Context, path object.Path) (bool, error) {
	if w.config.IsImmutable == nil {
		return false, nil
	}
	isImmutable, err := w.config.IsImmutable(ctx, path)
	if err != nil {
		return false, object.ErrUnavailable.Withf("the worker cannot tell whether the path is immutable: %v", err)
	}
	return isImmutable, nil
}

// admitAttempt returns nil if the store may get all of request, which is the current attempt of m.
func (w *Writer) admitAttempt(ctx context.Context, m *mutation, request *storeRequest) (err error) {
	if m.IsImmutable || (request.ifMatch == "" && !m.IsUnconditional) { // It only creates the path.
		return nil
	}
	w.requests.mutex.Lock()
	request.isAdmitted = true
	w.requests.mutex.Unlock()
	if m.hasNewRule, err = w.isImmutable(ctx, m.path); m.hasNewRule {
		return ErrImmutable
	}
	return err
}

// streamConfirmer runs before the last chunk of a stream.
type streamConfirmer struct{ m *mutation }

// ConfirmClient implements object.Confirmer.
func (c streamConfirmer) ConfirmClient() error {
	if err := c.m.options.Confirmer.ConfirmClient(); err != nil {
		return err
	}
	return c.m.admitAttempt()
}

// WaitForWrites returns once the store has answered every request under prefix that has missed an immutable rule which holds
// now. An error is object.ErrInternal, because the rule stays in force.
func (w *Writer) WaitForWrites(ctx context.Context, prefix object.Path) error {
	admitted := w.requests.listAdmitted(prefix)
	for w.requests.findOutcome(admitted, outcomePending) != nil {
		if err := clock.Sleep(ctx, writePollInterval); err != nil {
			return object.ErrInternal.Withf("the rule is in force, but an earlier write under it has not ended: %v", err)
		}
	}
	if failed := w.requests.findOutcome(admitted, outcomeUnknown); failed != nil {
		return object.ErrInternal.Withf("the rule is in force, but the store can still apply a failed overwrite or delete of s3://%s", failed.path)
	}
	return nil
}

// listAdmitted returns the unanswered requests under prefix that have been admitted.
func (t *requestTable) listAdmitted(prefix object.Path) (admitted []*storeRequest) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for path, requests := range t.byPath {
		for _, request := range requests {
			if path.HasPrefix(prefix) && request.isAdmitted && request.outcome == outcomePending {
				admitted = append(admitted, request)
			}
		}
	}
	return admitted
}

// findOutcome returns one of requests that has the expected outcome, or nil.
func (t *requestTable) findOutcome(requests []*storeRequest, expected outcome) *storeRequest {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if index := slices.IndexFunc(requests, func(request *storeRequest) bool { return request.outcome == expected }); index >= 0 {
		return requests[index]
	}
	return nil
}
