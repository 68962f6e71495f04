package fuse

import (
	"slices"
	"sync"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
)

const (
	// unknownPID is the PID of every thread outside the mount's PID namespace.
	unknownPID = 0
	// sharedReservationDelay keeps a reservation of unknownPID after its last open, which may have been another
	// thread's first attempt.
	sharedReservationDelay = 250 * time.Millisecond
	// maxReservationAge ends the reservation of a thread that never makes its second attempt, in a busy directory.
	maxReservationAge = 15 * time.Minute
)

type reservationKey struct {
	path object.Path
	pid  uint32
}

// reservation spans the two attempts of an open for writing. The first is answered with ESTALE, on which the kernel
// repeats the lookup and the open once. Meanwhile the thread's lookups of the path return the shared file.
type reservation struct {
	key       reservationKey
	addedAt   time.Time
	openCount int
	expiresAt time.Time
	timer     *time.Timer
	// retained keeps the files that lookups have returned available to the second attempt.
	retained []*openPath
}

type reservationTable struct {
	paths   *pathTable
	nodes   *nodeTable
	timeout time.Duration
	mu      sync.RWMutex
	byKey   map[reservationKey]*reservation
}

// add counts one open. The timeout covers a thread that never makes its second attempt.
func (t *reservationTable) add(key reservationKey) {
	t.mu.Lock()
	defer t.mu.Unlock()
	r := t.byKey[key]
	if r == nil {
		r = &reservation{key: key}
		r.timer = time.AfterFunc(t.timeout, func() { t.expire(r) })
		t.byKey[key] = r
	}
	r.openCount++
	r.addedAt = time.Now()
	r.setTimeout(t.timeout)
}

// expire extends r while its directory is busy, since the second attempt may be queued for the kernel's lock on that.
func (t *reservationTable) expire(r *reservation) {
	t.mu.Lock()
	defer t.mu.Unlock()
	isPending := r.openCount > 0 && r.key.path != "" && time.Since(r.addedAt) < maxReservationAge
	if isPending && t.nodes.hasRecentRequest(getParent(r.key.path), t.timeout) {
		r.setTimeout(t.timeout)
	}
	t.removeExpiredLocked(r)
}

// moveDirectory makes the reservations under source follow its rename.
func (t *reservationTable) moveDirectory(source, destination object.Path) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for key, r := range t.byKey {
		if key.path.HasPrefix(source) {
			delete(t.byKey, key)
			r.key.path = destination + key.path[len(source):]
			t.byKey[r.key] = r
		}
	}
}

func (r *reservation) setTimeout(timeout time.Duration) {
	r.expiresAt = time.Now().Add(timeout)
	r.timer.Reset(timeout)
}

func (t *reservationTable) has(key reservationKey) bool {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.byKey[key] != nil
}

// retain keeps p referenced as long as the reservation, or briefly if that has expired during the lookup.
func (t *reservationTable) retain(key reservationKey, p *openPath) {
	t.mu.Lock()
	defer t.mu.Unlock()
	r := t.byKey[key]
	if r == nil {
		t.paths.retain(p)
		time.AfterFunc(sharedReservationDelay, func() { t.paths.release(p) })
	} else if !slices.Contains(r.retained, p) {
		t.paths.retain(p)
		r.retained = append(r.retained, p)
	}
}

// complete ends one open.
func (t *reservationTable) complete(key reservationKey) {
	t.mu.Lock()
	defer t.mu.Unlock()
	r := t.byKey[key]
	if r == nil || r.openCount == 0 {
		return
	}
	r.openCount--
	if key.pid != unknownPID {
		r.setTimeout(0)
		t.removeExpiredLocked(r)
	} else if r.openCount == 0 {
		r.setTimeout(sharedReservationDelay)
	}
}

func (t *reservationTable) removeExpiredLocked(r *reservation) {
	if time.Now().Before(r.expiresAt) {
		return
	}
	r.timer.Stop()
	if t.byKey[r.key] == r {
		delete(t.byKey, r.key)
	}
	for _, p := range r.retained {
		t.paths.release(p)
	}
	r.retained, r.openCount = nil, 0
}
