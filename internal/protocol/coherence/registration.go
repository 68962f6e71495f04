package coherence

import (
	"slices"
	"strings"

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
	views          []*view
	// home is the directory's home in the Engine's homeIndex.
	home ring.Incarnation
}

// isActive reports whether the directory and all its ancestors are shared.
func (r *registration) isActive() bool { return r == nil || r.isAnswered && r.parent.isActive() }

type registerRequest struct {
	Directory object.Path
	AfterView viewID `cbor:",omitzero"`
}

var registerMethod = peer.Method[registerRequest, viewPage]{Name: "register", IsBulk: true}

// retainRegistration adds a reference to the registration of directory, which need not be active yet.
func (e *Engine) retainRegistration(directory object.Path) *registration {
	r, ok := e.registrations.Get(directory)
	if !ok {
		r = &registration{directory: directory.Clone(), hash: hashDirectory(directory)}
		e.idleRegistrations.push(r) // before its ancestors, which can be evicted only after it
		if parent := getDirectory(directory[:len(directory)-1]); parent != "" {
			r.parent = e.retainRegistration(parent)
		}
		e.registrations.Set(r.directory, r)
		e.homes.add(r)
		e.directoryBytes += countDirectoryBytes(r.directory)
	}
	r.referenceCount++
	return r
}

func (e *Engine) releaseReference(r *registration) {
	r.referenceCount--
	r.usedAt = e.network.Now()
}

// activateRegistration calls done once r is active, which can be at once.
func (e *Engine) activateRegistration(r *registration, done func(error)) {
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
			e.sendRegistration(r, viewID{})
		}
	}
}

func (e *Engine) sendRegistration(r *registration, afterView viewID) {
	request := &registerRequest{r.directory, afterView}
	registerMethod.CallOwner(e.network, r.hash, request, e.network.NewDeadline(), func(reply *viewPage, err error) {
		for i := 0; err == nil && i < len(reply.Views); i++ {
			e.recordWatch(&reply.Views[i])
		}
		if err == nil && reply.HasMore {
			e.sendRegistration(r, getLastID(reply.Views))
			return
		}
		waiters := r.waiters
		r.isAnswered, r.answeredAt, r.waiters = err == nil, e.network.Now(), nil
		e.releaseReference(r)
		for _, waiter := range waiters {
			waiter(err)
		}
		e.evictDirectories()
	})
}

// ShareDirectory keeps this worker's watches of the views that contain prefix complete, from done until release.
func (e *Engine) ShareDirectory(prefix object.Path, done func(error)) (release func()) {
	r := e.retainRegistration(getDirectory(prefix))
	e.activateRegistration(r, done)
	return func() { e.releaseReference(r) }
}

// expireRegistration drops r once every entry that needed it has expired.
func (e *Engine) expireRegistration(r *registration) bool {
	if current, _ := e.registrations.Get(r.directory); current != r {
		return true
	}
	if r.referenceCount > 0 || e.network.Now().Sub(r.usedAt) < e.timing.Staleness {
		return false
	}
	e.dropRegistration(r)
	return true
}

// dropRegistration drops a registration without references, and everything that needs it (R2).
func (e *Engine) dropRegistration(r *registration) {
	e.registrations.Delete(r.directory)
	e.homes.remove(r)
	e.directoryBytes -= countDirectoryBytes(r.directory)
	e.entries.revoke(span.Set{span.OfPrefix(r.directory)})
	for _, w := range slices.Collect(e.watchTree.Overlapping(span.OfPrefix(r.directory))) {
		if w.registration == r {
			e.removeWatch(w)
		}
	}
	if r.parent != nil {
		r.parent.referenceCount--
		e.expireRegistration(r.parent)
	}
}
