package writethrough

import (
	"errors"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/store/scheduler"
)

// Kind is the kind of a mutation.
type Kind int

// The kinds of mutation. A copy is a KindPut.
const (
	KindPut Kind = iota
	KindDelete
	KindComplete
)

// Step is what the driver of a Machine does next.
type Step int

// Each step names the method that takes its result.
const (
	// StepGuess: look up the last known version without a store request, then call HandleGuess.
	StepGuess Step = iota
	// StepHead: send a HEAD to the store, then call HandleHead.
	StepHead
	// StepRetain: copy the version that the latest HEAD found to the trash, then call HandleRetain.
	StepRetain
	// StepSend: send the mutation once with Action.Conditions, then call HandleResponse. Unless the client has proved, since
	// they were chosen, that it still waits, do not complete the request, and pass object.ErrUnavailable.
	StepSend
	// StepSync: sync the path with Action.IsRemoval, even if the client is gone, then call HandleSync.
	StepSync
	// StepReply: answer the client with Action.Err. The machine is finished.
	StepReply
)

// Action is a step with its arguments.
type Action struct {
	Step       Step
	Conditions object.WriteConditions
	// Backoff, if it is not 0, asks for a random delay before the step that grows exponentially with Backoff.
	Backoff   int
	IsRemoval bool
	Err       error
}

// Version is what a HEAD says about the version that a mutation would destroy. A guess has only the ETag.
type Version struct {
	// ETag is zero for an absent or unknown path.
	ETag object.ETag
	// WriteHash is the object.Info.HashWrite of a HEAD's result.
	WriteHash uint64
	// NeedsCopy says that nothing exempts the version from the trash.
	NeedsCopy bool
}

const (
	maxThrottleCount = 10
	// The first rejections are more likely a stale guess than contention, and are retried at once.
	immediateRetryCount = 2
	maxRejectionBackoff = 3
)

// ErrImmutable refuses an overwrite or a delete.
var ErrImmutable = object.ErrAccessDenied.Withf("the file exists and is under an immutable rule; `ringcache policy ls` lists the rules")

// Machine decides the requests of one write-through. It does no I/O.
//
// Every mutation carries a condition that was chosen while its client still waited. So however late it reaches the store,
// it cannot overwrite a write that started after the client gave up, unless that has the same ETag. See layout.go.
// It resends a mutation only after a response that proves it was not applied. See also unknown.go.
//
// With a trash, every attempt that replaces a version follows its own HEAD, which has found that version exempt or copied.
// The store compares only the ETag, so neither a guess nor an earlier HEAD shows that the attributes are unchanged.
type Machine struct {
	Kind Kind
	// Conditions are the client's. The store evaluates them.
	Conditions object.WriteConditions
	// WriteHash, unless it is 0, is that of the only version that a delete may remove. No store evaluates it.
	WriteHash uint64
	// IsUnconditional says that the store ignores conditions on this kind of mutation.
	IsUnconditional bool
	// IsImmutable says that the mutation may only create the path (R23).
	IsImmutable bool
	// PrefersHead makes an unknown version cost a HEAD instead of a possibly wasted upload.
	PrefersHead bool
	// HasTrash says that a version with NeedsCopy is copied before it is destroyed.
	HasTrash bool

	// latestFound is the result of the latest HEAD, if hasSentHead. copied is the version in the trash.
	latestFound, copied Version
	// followsCopy says that the previous step has made that copy.
	hasSentHead, followsCopy bool

	sent                          object.WriteConditions
	rejectionCount, throttleCount int
	result                        error
}

// Start returns the first action.
func (m *Machine) Start() Action {
	hasConditions := m.Conditions != object.WriteConditions{}
	switch {
	case m.IsUnconditional && m.Kind == KindDelete && m.Conditions == object.WriteConditions{IfMatch: "*"}:
		return Action{Step: StepHead} // The condition decides only the reply: an absent key stays absent either way.
	case m.IsUnconditional && hasConditions:
		return Action{Step: StepReply, Err: object.ErrNotImplemented.Withf("the store does not enforce conditions on this operation")}
	case m.HasTrash && m.Conditions.IfNoneMatch != "" && m.Conditions.IfNoneMatch != "*":
		return Action{Step: StepReply, Err: object.ErrNotImplemented.Withf("If-None-Match is %q, expected *", m.Conditions.IfNoneMatch)}
	case m.WriteHash != 0:
		return Action{Step: StepHead}
	case m.IsImmutable && !m.canOnlyCreate():
		return Action{Step: StepHead}
	case m.HasTrash && m.Conditions.IfNoneMatch == "" && (m.Kind == KindDelete || m.IsUnconditional):
		return Action{Step: StepHead}
	case m.choosesCondition():
		return Action{Step: StepGuess}
	}
	return m.send(m.Conditions)
}

// canOnlyCreate reports whether the store refuses m at an existing path, if its guess is an absence.
func (m *Machine) canOnlyCreate() bool {
	isUnconditionalPut := m.Conditions == object.WriteConditions{}
	return m.Kind != KindDelete && !m.IsUnconditional && (isUnconditionalPut || m.Conditions == object.WriteConditions{IfNoneMatch: "*"})
}

// choosesCondition reports whether the condition sent is the cache's own. If-Match: * would replace any later version,
// so it is narrowed to an ETag too. With a trash, every If-Match is: it proves a stat, not a read, so it exempts nothing.
func (m *Machine) choosesCondition() bool {
	namesVersion := m.Conditions.IfMatch != "" && m.Conditions.IfMatch != "*"
	return !m.IsUnconditional && m.Conditions.IfNoneMatch == "" && (m.HasTrash || !namesVersion)
}

// matchesClient reports whether the client's If-Match, if it has one, admits etag.
func (m *Machine) matchesClient(etag object.ETag) bool {
	return m.Conditions.IfMatch == "" || (!etag.IsZero() && object.MatchETag(m.Conditions.IfMatch, etag))
}

func (m *Machine) send(conditions object.WriteConditions) Action {
	m.sent = conditions
	return Action{Step: StepSend, Conditions: conditions}
}

func (m *Machine) sendIfVersion(etag object.ETag) Action {
	switch {
	case m.IsUnconditional:
		return m.send(object.WriteConditions{})
	case etag.IsZero():
		return m.send(object.WriteConditions{IfNoneMatch: "*"})
	}
	return m.send(object.WriteConditions{IfMatch: etag.Quoted()})
}

// HandleGuess takes the last known version.
func (m *Machine) HandleGuess(guess Version, isKnown bool) Action {
	couldSkipDelete := m.Kind == KindDelete && guess.ETag.IsZero()
	couldOverwrite := m.IsImmutable && !guess.ETag.IsZero() // R23
	if couldSkipDelete || couldOverwrite || !m.matchesClient(guess.ETag) || (m.PrefersHead && !isKnown) || (m.HasTrash && !guess.ETag.IsZero()) {
		return Action{Step: StepHead}
	}
	return m.sendIfVersion(guess.ETag)
}

// HandleHead takes the result of the HEAD.
func (m *Machine) HandleHead(found Version, err error) Action {
	followsCopy := m.followsCopy
	m.latestFound, m.hasSentHead, m.followsCopy = found, true, false
	switch {
	case errors.Is(err, object.ErrNotFound):
		return m.handleAbsent()
	case errors.Is(err, object.ErrInternal):
		return m.failUnsent(object.ErrUnavailable.Withf("%v", err))
	case scheduler.IsShed(err), errors.Is(err, object.ErrUnavailable):
		return m.failUnsent(err)
	case err != nil:
		return m.finish(err)
	case !m.matchesClient(found.ETag):
		return m.finish(object.ErrPreconditionFailed)
	case m.WriteHash != 0 && found.WriteHash != m.WriteHash:
		return m.finish(object.ErrPreconditionFailed)
	case m.IsImmutable: // R23
		return m.finish(ErrImmutable)
	case followsCopy && m.mustRetain(found):
		return m.handleRejection()
	case m.mustRetain(found):
		return Action{Step: StepRetain}
	}
	return m.sendIfVersion(found.ETag)
}

func (m *Machine) mustRetain(found Version) bool {
	return m.HasTrash && found.NeedsCopy && found != m.copied
}

// HandleRetain takes the result of the copy, which is object.ErrVersionChanged if the version was replaced first.
func (m *Machine) HandleRetain(err error) Action {
	switch {
	case errors.Is(err, object.ErrVersionChanged):
		return m.handleRejection()
	case errors.Is(err, object.ErrThrottled), errors.Is(err, object.ErrUnavailable):
		return m.failUnsent(err)
	case err != nil: // It tells the client that the path exists.
		return m.finish(err)
	}
	m.copied, m.followsCopy = m.latestFound, true
	return Action{Step: StepHead} // Only a write after this HEAD is destroyed unseen, however long the copy took.
}

// HandleImmutableRule takes the place of HandleResponse if the mutation was not sent, because its path has become immutable.
func (m *Machine) HandleImmutableRule() Action {
	m.IsImmutable = true
	return Action{Step: StepHead}
}

// handleAbsent takes an observation of absence that started after the client's request arrived.
func (m *Machine) handleAbsent() Action {
	switch {
	case m.Conditions.IfMatch != "":
		return m.finish(object.ErrNotFound)
	case m.Kind != KindDelete:
		return m.sendIfVersion(object.ETag{})
	}
	return m.finish(nil)
}

// HandleResponse takes the result of the mutation.
func (m *Machine) HandleResponse(err error) (next Action) {
	isConflict := errors.Is(err, object.ErrConflict) && m.Kind != KindComplete // a 409 invalidates a multipart upload
	switch {
	case scheduler.IsShed(err), errors.Is(err, object.ErrUnavailable):
		return m.failUnsent(err)
	case errors.Is(err, object.ErrThrottled), isConflict && !m.choosesCondition():
		if m.throttleCount++; m.throttleCount > maxThrottleCount {
			return m.finish(err)
		}
		if next = m.send(m.sent); m.HasTrash && m.sent.IfNoneMatch == "" {
			next = Action{Step: StepHead}
		}
		next.Backoff = m.throttleCount
		return next
	case !m.choosesCondition():
		return m.finish(err)
	case errors.Is(err, object.ErrNotFound) && m.sent.IfMatch != "":
		return m.handleAbsent()
	case isConflict, errors.Is(err, object.ErrPreconditionFailed):
		return m.handleRejection()
	}
	return m.finish(err)
}

func (m *Machine) handleRejection() Action {
	m.rejectionCount++
	return Action{Step: StepHead, Backoff: min(max(m.rejectionCount-immediateRetryCount, 0), maxRejectionBackoff)}
}

// failUnsent takes an error that proves that the mutation was not applied, and tells nothing about the path. Unless a
// rejection has preceded it, a sync would only be more work for an overloaded worker.
func (m *Machine) failUnsent(err error) Action {
	if m.rejectionCount == 0 {
		return Action{Step: StepReply, Err: err}
	}
	return m.finish(err)
}

// finish syncs after every outcome: a rejection, too, tells the client that the path has changed.
func (m *Machine) finish(result error) Action {
	m.result = result
	return Action{Step: StepSync, IsRemoval: m.Kind == KindDelete || result != nil}
}

// HandleSync takes the result of the sync.
func (m *Machine) HandleSync(err error) Action {
	switch {
	case err == nil:
	case m.result == nil:
		m.result = object.ErrInternal.Withf("the store holds the write, but the cache could not be synced: %v", err)
	case errors.Is(m.result, object.ErrPreconditionFailed), errors.Is(m.result, object.ErrNotFound), errors.Is(m.result, object.ErrConflict):
		m.result = object.ErrUnavailable.Withf("the store rejected the write, and the cache could not be synced: %v", err)
	case !m.latestFound.ETag.IsZero() && object.ToError(m.result).Status == object.ErrAccessDenied.Status:
		m.result = object.ErrUnavailable.Withf("the write was refused, and the cache could not be synced: %v", err)
	}
	return Action{Step: StepReply, Err: m.result}
}
