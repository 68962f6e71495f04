package writethrough

import (
	"context"
	"hash/maphash"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/system/recentmap"
	"github.com/loxbridge/ringcache/internal/worker/admission"
)

// A client can have been served a version that a direct write had already replaced. If it then deletes or overwrites the
// path, it destroys bytes that it has never seen. This file decides for which versions that is excluded. The others are
// copied to the trash first.

const (
	// A version older than maxUnprovenAge has been visible for long enough, whatever the trash's retention.
	maxUnprovenAge = 7 * 24 * time.Hour
	// proofSize is the memory of one entry of a proofLog, with its map's overhead.
	proofSize = 48
)

// The reasons of the copies that no client has requested.
const (
	ReasonDeleted     = "deleted"
	ReasonOverwritten = "overwritten"
)

// Trash keeps copies of versions.
type Trash interface {
	Covers(path object.Path) bool
	// Retain returns nil once the copy exists, or object.ErrVersionChanged if the version no longer does.
	Retain(ctx context.Context, request RetainRequest) error
}

// RetainRequest asks for a copy of one version.
type RetainRequest struct {
	Caller object.Caller
	// Path does not alias a request buffer.
	Path object.Path
	// Version is the result of a recent HEAD of Path.
	Version object.Details
	// Reason is up to 16 lowercase letters.
	Reason string
	// IsEarly says that no mutation waits for the copy yet, so Retain returns once it has started.
	IsEarly bool
}

// proof describes a write by this worker.
type proof struct {
	// storeDate is the Date of the store's response. A later Last-Modified belongs to another write of the same bytes.
	storeDate int64
	// attributesHash is 0 if the request has not named the attributes. hasDefaultType says that it has left the store to
	// choose Content-Type.
	attributesHash uint32
	hasDefaultType bool
	// isSynced says that the write is visible on every worker.
	isSynced bool
}

func newProof(storeDate int64, attributes *object.Attributes) proof {
	written := proof{storeDate: storeDate}
	if attributes != nil {
		written.hasDefaultType = attributes.Get("content-type") == ""
		written.attributesHash = written.hashAttributes(*attributes)
	}
	return written
}

func (p proof) hashAttributes(attributes object.Attributes) uint32 {
	compared := attributes.WithoutStoreHeaders().Without(func(name, _ string) bool { return p.hasDefaultType && name == "content-type" })
	return uint32(maphash.String(optionsSeed, string(compared))) | 1
}

// describes reports whether found, which has the ETag of the write, can be its result.
func (p proof) describes(found object.Info) bool {
	return found.LastModified <= p.storeDate && (p.attributesHash == 0 || p.attributesHash == p.hashAttributes(found.Attributes))
}

// proofLog has the versions that this worker has written, by object.HashVersion. No client is served an earlier version
// once such a write is acknowledged. Losing an entry costs only a copy.
type proofLog struct {
	mutex   sync.Mutex
	entries *recentmap.Map[uint64, proof]
	// storeDate is the store's time at some moment in the past.
	storeDate atomic.Int64
}

func (l *proofLog) recordStoreDate(date int64) {
	if date != 0 {
		l.storeDate.Store(date)
	}
}

// recordWrite follows the store's response to a mutation. Either ETag can be zero.
func (l *proofLog) recordWrite(path object.Path, replaced, created object.ETag, written proof) {
	l.recordStoreDate(written.storeDate)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.entries.Delete(object.HashVersion(path, replaced))
	if !created.IsZero() {
		l.entries.Set(object.HashVersion(path, created), written)
	}
}

// recordSync follows the sync of a mutation that has created a version, or none.
func (l *proofLog) recordSync(path object.Path, created object.ETag, hasSucceeded bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	versionHash := object.HashVersion(path, created)
	if entry, ok := l.entries.Lookup(versionHash); ok && hasSucceeded {
		entry.isSynced = true
		l.entries.Set(versionHash, entry)
	} else {
		l.entries.Delete(versionHash)
	}
}

func (l *proofLog) find(path object.Path, etag object.ETag) (entry proof, ok bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.entries.Lookup(object.HashVersion(path, etag))
}

func (w *Writer) configureRetention(m *mutation) {
	isRefused := m.IsUnconditional && !w.config.AllowsUnconditionalWrites // checkFencing gives the error.
	m.HasTrash = w.config.Trash != nil && m.options.Retention != object.RetainNothing && !isRefused && w.config.Trash.Covers(m.path)
}

// needsCopy judges the version that m has found, and sets m.isMissed.
func (w *Writer) needsCopy(ctx context.Context, m *mutation) bool {
	found, isRequested := m.found, m.options.Retention.IsRequested()
	m.isMissed = false
	if found.IsVersioned() { // The store keeps the version itself.
		return false
	}
	if found.Size == 0 && strings.HasSuffix(string(m.path), "/") {
		return isRequested
	}
	if written, ok := w.proofs.find(m.path, found.ETag); ok && written.describes(found.Info) {
		// An overwrite is concurrent with a write that is not acknowledged yet, so the writers that queue for a path make no copies.
		return isRequested || (!written.isSynced && m.Kind == KindDelete)
	}
	ctx, cancel := context.WithTimeout(ctx, peekTimeout)
	defer cancel()
	cached, isCached, _ := w.config.Metadata.Peek(ctx, m.path)
	m.isMissed = isCached && cached != found.Fingerprint
	isOld := time.Unix(w.proofs.storeDate.Load(), 0).Sub(time.Unix(found.LastModified, 0)) > maxUnprovenAge
	return isRequested || m.isMissed || !isOld
}

func (w *Writer) retainVersion(ctx context.Context, m *mutation) error {
	if err := w.checkFencing(m, true); err != nil {
		return err
	}
	if clock.Now() > m.deadline {
		return errSendWindowEnded
	}
	admission.ReleaseSlot(ctx) // The time of a copy says nothing about the worker's load.
	err := w.config.Trash.Retain(ctx, w.newRetainRequest(m))
	if m.rejectionCount <= 1 { // A wrong guess precedes the first copy. Later copies must not prolong a contended mutation.
		m.deadline = clock.Now().Add(sendWindow)
	}
	return err
}

// startRequestedCopy lets the copy that the completion of an upload will need overlap its parts. That completion still
// judges the version that it finds, and reuses the copy only if that is of the same one. So a failure here costs only time.
func (w *Writer) startRequestedCopy(ctx context.Context, path object.Path, retention object.Retention) {
	if !retention.IsRequested() || w.config.Trash == nil || !w.config.Trash.Covers(path) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, optionalReadTimeout)
	defer cancel()
	found, err := w.config.Store.Inspect(ctx, path)
	m := &mutation{Machine: Machine{Kind: KindComplete}, path: path.Clone(), options: object.MutationOptions{Retention: retention}, found: found}
	if err == nil && w.needsCopy(ctx, m) {
		request := w.newRetainRequest(m)
		request.IsEarly = true
		_ = w.config.Trash.Retain(ctx, request)
	}
}

func (w *Writer) newRetainRequest(m *mutation) RetainRequest {
	request := RetainRequest{Path: m.path, Version: m.found, Reason: ReasonOverwritten, Caller: w.caller}
	switch retention := m.options.Retention; {
	case m.isMissed && retention != object.RetainReplaced:
		request.Reason = object.RetainMissed.String()
	case retention.IsRequested():
		request.Reason = retention.String()
	case m.Kind == KindDelete:
		request.Reason = ReasonDeleted
	}
	return request
}
