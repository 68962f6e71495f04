package trash

import (
	"context"
	"errors"
	"maps"
	"time"

	"github.com/loxbridge/ringcache/internal/auth"
	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
)

// A store can read the source of a CopyObject before its deletion, and commit the copy after a purge. No request revokes it, so a
// purge waits for its response.

const (
	// unansweredLifetime is how long the store can apply a request, as in package writethrough.
	unansweredLifetime = 15 * time.Minute
	// maxUnansweredCount bounds the memory of the records. Beyond it, one record covers all paths.
	maxUnansweredCount = 4096
)

// recordOutcome takes the result of each request that commits a copy of path, or its record.
func (t *Trash) recordOutcome(path object.Path, err error) {
	if !errors.Is(err, object.ErrInternal) {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.removeExpiredRecordsLocked(); len(t.unansweredCopies) >= maxUnansweredCount {
		path = ""
	}
	t.unansweredCopies[path] = clock.Now().Add(unansweredLifetime)
}

func (t *Trash) removeExpiredRecordsLocked() {
	now := clock.Now()
	maps.DeleteFunc(t.unansweredCopies, func(_ object.Path, expiresAt clock.Time) bool { return expiresAt < now })
}

// waitForCopies serves native.WaitForTrashCopiesCall.
func (t *Trash) waitForCopies(ctx context.Context, caller *auth.Key, request native.TrashPageRequest) (struct{}, error) {
	if err := native.AuthorizeName(caller, auth.Write, request.Prefix); err != nil {
		return struct{}{}, err
	}
	var selected []*copyTask
	t.mutex.Lock()
	for _, task := range t.runningCopies {
		if isSelected(caller, &request, task.Path) {
			selected = append(selected, task)
		}
	}
	t.mutex.Unlock()
	ctx, cancel := context.WithTimeout(ctx, t.maxWait)
	defer cancel()
	for _, task := range selected {
		select {
		case <-task.done:
		case <-ctx.Done():
			return struct{}{}, object.ErrUnavailable.Withf("a copy of s3://%s to the trash is still running; run the purge again", task.Path)
		}
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.removeExpiredRecordsLocked()
	var latest clock.Time
	for path, expiresAt := range t.unansweredCopies {
		if path == "" || isSelected(caller, &request, path) {
			latest = max(latest, expiresAt)
		}
	}
	if latest != 0 {
		return struct{}{}, object.ErrUnavailable.Withf("the outcome of a copy to the trash is unknown, and the store can still apply it; "+
			"run the purge again in %v", latest.Sub(clock.Now()).Truncate(time.Second)+time.Second)
	}
	return struct{}{}, nil
}
