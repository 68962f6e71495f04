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

const (
	maxThrottleCount = 10
	// The first rejections are more likely a stale guess than contention, and are retried at once.
	immediateRetryCount = 2
	maxRejectionBackoff = 3
)

// Machine decides the requests of one write-through. It does no I/O.
//
// Every mutation carries a condition that was chosen while its client still waited. So however late it reaches the store,
// it cannot overwrite a write that started after the client gave up.
// A mutation is resent only after a response that proves it was not applied.
type Machine struct {
	Kind Kind
	// Conditions are the client's. The store evaluates them.
	Conditions object.WriteConditions
	// IsUnconditional says that the store ignores conditions on this kind of mutation.
	IsUnconditional bool
	// PrefersHead makes an unknown version cost a HEAD instead of a possibly wasted upload.
	PrefersHead bool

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
	case m.choosesCondition():
		return Action{Step: StepGuess}
	}
	return m.send(m.Conditions)
}

// choosesCondition reports whether the condition sent is the cache's own. If-Match: * would replace any later version,
// so it is narrowed to an ETag too.
func (m *Machine) choosesCondition() bool {
	return !m.IsUnconditional && (m.Conditions == object.WriteConditions{} || m.Conditions == object.WriteConditions{IfMatch: "*"})
}

func (m *Machine) send(conditions object.WriteConditions) Action {
	m.sent = conditions
	return Action{Step: StepSend, Conditions: conditions}
}

func (m *Machine) sendIfVersion(etag object.ETag) Action {
	if etag.IsZero() {
		return m.send(object.WriteConditions{IfNoneMatch: "*"})
	}
	return m.send(object.WriteConditions{IfMatch: etag.Quoted()})
}

// HandleGuess takes the last known ETag, which is zero for an absent or unknown path.
func (m *Machine) HandleGuess(etag object.ETag, isKnown bool) Action {
	if m.Kind == KindDelete && etag.IsZero() || m.Conditions.IfMatch != "" && etag.IsZero() || m.PrefersHead && !isKnown {
		return Action{Step: StepHead}
	}
	return m.sendIfVersion(etag)
}

// HandleHead takes the result of the HEAD.
func (m *Machine) HandleHead(etag object.ETag, err error) Action {
	switch {
	case err == nil && m.IsUnconditional:
		return m.send(object.WriteConditions{})
	case err == nil:
		return m.sendIfVersion(etag)
	case errors.Is(err, object.ErrNotFound):
		return m.handleAbsent()
	case errors.Is(err, object.ErrInternal):
		return m.finish(object.ErrUnavailable.Withf("%v", err))
	}
	return m.finish(err)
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
	case m.rejectionCount == 0 && (scheduler.IsShed(err) || errors.Is(err, object.ErrUnavailable)):
		// It was not applied and shows nothing about the path. A sync would be more work for an overloaded worker.
		return Action{Step: StepReply, Err: err}
	case scheduler.IsShed(err):
		return m.finish(err)
	case errors.Is(err, object.ErrThrottled), isConflict && !m.choosesCondition():
		if m.throttleCount++; m.throttleCount > maxThrottleCount {
			return m.finish(err)
		}
		next = m.send(m.sent)
		next.Backoff = m.throttleCount
		return next
	case !m.choosesCondition():
		return m.finish(err)
	case errors.Is(err, object.ErrNotFound) && m.sent.IfMatch != "":
		return m.handleAbsent()
	case isConflict, errors.Is(err, object.ErrPreconditionFailed):
		m.rejectionCount++
		return Action{Step: StepHead, Backoff: min(max(m.rejectionCount-immediateRetryCount, 0), maxRejectionBackoff)}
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
	}
	return Action{Step: StepReply, Err: m.result}
}
