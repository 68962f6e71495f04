package coherence

import (
	"slices"
	"strings"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/protocol/peer"
	"github.com/loxbridge/ringcache/internal/protocol/span"
	"github.com/loxbridge/ringcache/internal/ring"
)

// maxDirectoryDepth bounds the registrations of one path. Deeper directories share their ancestor's home.
// Every worker must use the same value.
const maxDirectoryDepth = 16

// getDirectory returns the deepest directory that contains every path that starts with prefix.
func getDirectory(prefix object.Path) object.Path {
	end := 0
	for range maxDirectoryDepth {
		index := strings.IndexByte(string(prefix[end:]), '/')
		if index < 0 {
			break
		}
		end += index + 1
	}
	return prefix[:end]
}

// hashDirectory places a directory's home on the worker that receives its listings.
func hashDirectory(directory object.Path) uint64 {
	return object.Query{Prefix: directory, Delimiter: "/"}.HashSection("")
}

// registration makes this worker a sharer of a directory (R2). There is no message that releases it: the home asks.
type registration struct {
	directory object.Path
	hash      uint64
	parent    *registration
	// isAnswered means that a home has recorded it. Until then, waiters is not empty exactly while a call is in progress.
	isAnswered bool
	waiters    []func(error)
	// answeredAt is when isAnswered was set. pathSyncedAt is the latest sync of a path whose directory this is, and
	// prefixSyncedAt that of such a prefix (R15).
	answeredAt, pathSyncedAt, prefixSyncedAt clock.Time
	// referenceCount counts the operations, views and registrations of subdirectories that need it.
	referenceCount int
	usedAt         clock.Time
	// loadedAt is the latest time at which range sync was seen to open a dense view here, or 0.
	loadedAt clock.Time
	views    []*view
	// home is the directory's home in the sharer's homeIndex.
	home ring.Incarnation
}

// isActive reports whether the directory and all its ancestors are shared.
func (r *registration) isActive() bool { return r == nil || (r.isAnswered && r.parent.isActive()) }

// addView records a view of this worker in the directory of r, for reports (R10). It takes over the caller's reference.
func (r *registration) addView(v *view) { r.views = append(r.views, v) }

// getLoadTime returns the latest loadedAt of the directory and its ancestors.
func (r *registration) getLoadTime() (latest clock.Time) {
	for ; r != nil; r = r.parent {
		latest = max(latest, r.loadedAt)
	}
	return latest
}

// removeView releases the reference of a view that is withdrawn.
func (r *registration) removeView(v *view) {
	r.views = slices.DeleteFunc(r.views, func(other *view) bool { return other == v })
	r.referenceCount--
}

type registerRequest struct {
	Directory object.Path
	AfterView viewID `cbor:",omitzero"`
}

var registerMethod = peer.Method[registerRequest, viewPage]{Name: "register", IsBulk: true}

// retainRegistration adds a reference to the registration of directory, which need not be active yet.
func (s *sharer) retainRegistration(directory object.Path) *registration {
	r, ok := s.registrations.Get(directory)
	if !ok {
		r = &registration{directory: directory.Clone(), hash: hashDirectory(directory)}
		s.idleRegistrations.push(r) // before its ancestors, which can be evicted only after it
		if parent := getDirectory(directory[:len(directory)-1]); parent != "" {
			r.parent = s.retainRegistration(parent)
		}
		s.registrations.Set(r.directory, r)
		s.homes.add(r)
		s.registrationBytes += countDirectoryBytes(r.directory)
	}
	r.referenceCount++
	return r
}

func (s *sharer) releaseReference(r *registration) {
	r.referenceCount--
	r.usedAt = s.network.Now()
}

// activateRegistration calls done once r is active, which can be at once.
func (s *sharer) activateRegistration(r *registration, done func(error)) {
	var unanswered []*registration
	for ; r != nil; r = r.parent {
		if !r.isAnswered {
			unanswered = append(unanswered, r)
		}
	}
	finish := peer.Join(len(unanswered), done)
	for _, r := range unanswered {
		r.waiters = append(r.waiters, finish)
		if len(r.waiters) == 1 {
			r.referenceCount++
			s.sendRegistration(r, viewID{})
		}
	}
}

func (s *sharer) sendRegistration(r *registration, afterView viewID) {
	request := &registerRequest{r.directory, afterView}
	registerMethod.CallOwner(s.network, r.hash, request, s.network.NewDeadline(), func(reply *viewPage, err error) {
		for i := 0; err == nil && i < len(reply.Views); i++ {
			s.recordWatch(&reply.Views[i])
		}
		if err == nil && reply.HasMore {
			s.sendRegistration(r, getLastID(reply.Views))
			return
		}
		waiters := r.waiters
		r.isAnswered, r.answeredAt, r.waiters = err == nil, s.network.Now(), nil
		s.releaseReference(r)
		for _, waiter := range waiters {
			waiter(err)
		}
		s.memory.evictDirectories()
	})
}

func (s *sharer) shareDirectory(prefix object.Path, done func(error)) (release func()) {
	r := s.retainRegistration(getDirectory(prefix))
	s.activateRegistration(r, done)
	return func() { s.releaseReference(r) }
}

// expireRegistration drops r once every entry that needed it has expired.
func (s *sharer) expireRegistration(r *registration) bool {
	if current, _ := s.registrations.Get(r.directory); current != r {
		return true
	}
	if r.referenceCount > 0 || s.network.Now().Sub(r.usedAt) < s.timing.Staleness {
		return false
	}
	s.dropRegistration(r)
	return true
}

// dropRegistration drops a registration without references, and everything that needs it (R2).
func (s *sharer) dropRegistration(r *registration) {
	s.registrations.Delete(r.directory)
	s.homes.remove(r)
	s.registrationBytes -= countDirectoryBytes(r.directory)
	s.owner.revokeEntries(span.Set{span.OfPrefix(r.directory)})
	for _, w := range slices.Collect(s.watchTree.Overlapping(span.OfPrefix(r.directory))) {
		if w.registration == r {
			s.removeWatch(w)
		}
	}
	if r.parent != nil {
		r.parent.referenceCount--
		s.expireRegistration(r.parent)
	}
}

// recordSync receives the one path or prefix of a sync. It counts for the whole directory (R15).
func (s *sharer) recordSync(names span.Set) {
	synced := names.GetBounds()
	switch r, _ := s.registrations.Get(getDirectory(synced.Start)); {
	case r == nil:
	case synced.IsPath():
		r.pathSyncedAt = s.network.Now()
	default:
		r.prefixSyncedAt = s.network.Now()
	}
}

func (s *sharer) expectResponses(path object.Path) {
	if s.network.Ring != nil && !s.memory.hasTooManyDirectories() {
		r := s.retainRegistration(getDirectory(path))
		s.activateRegistration(r, func(error) { s.releaseReference(r) })
	}
}

// evictRegistration drops the oldest registration if it has been unused for minIdleTime.
func (s *sharer) evictRegistration(minIdleTime time.Duration) {
	// The few directories that a worker with range sync shares are worth far more than their memory.
	if len(s.idleRegistrations.items) <= s.config.PageSize {
		return
	}
	r := s.idleRegistrations.pop()
	switch current, _ := s.registrations.Get(r.directory); {
	case current != r:
	case r.referenceCount == 0 && s.network.Now().Sub(r.usedAt) > minIdleTime:
		s.network.CountEvent("registration_evicted")
		s.dropRegistration(r)
	default:
		s.idleRegistrations.push(r)
	}
}

// isSharedWithoutSync reports whether this worker has shared directory from since on, and has received no sync there (R15).
func (s *sharer) isSharedWithoutSync(directory object.Path, since clock.Time) bool {
	r, _ := s.registrations.Get(directory)
	if r == nil || r.pathSyncedAt >= since {
		return false
	}
	for ; r != nil; r = r.parent {
		if !r.isAnswered || r.answeredAt >= since || r.prefixSyncedAt >= since {
			return false
		}
	}
	return true
}
