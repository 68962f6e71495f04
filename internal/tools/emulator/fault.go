package emulator

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/s3/s3server"
)

// FaultKind is what a Fault does to a request.
type FaultKind string

// The fault kinds. A hold lasts until the fault is removed, or for Fault.Delay if that is set.
const (
	// FaultError answers with Status and Code, and applies nothing.
	FaultError FaultKind = "error"
	// FaultErrorInBody answers 200 with an error document, and applies nothing.
	FaultErrorInBody FaultKind = "error-in-body"
	// FaultDropRequest closes the connection and applies nothing.
	FaultDropRequest FaultKind = "drop-request"
	// FaultLoseResponse applies the request and closes the connection.
	FaultLoseResponse FaultKind = "lose-response"
	// FaultHoldRequest holds the request before it takes effect, which is a hang. It is dropped if its client disconnects.
	FaultHoldRequest FaultKind = "hold-request"
	// FaultHoldResponse holds the response after the request has taken effect or read its result.
	FaultHoldResponse FaultKind = "hold-response"
	// FaultApplyLate answers a PUT, copy, DELETE or Complete with 500, and applies it after a hold.
	FaultApplyLate FaultKind = "apply-late"
	// FaultCutBody closes the connection after Limit bytes of a longer GET body.
	FaultCutBody FaultKind = "cut-body"
	// FaultHoldBody holds a GET after Limit bytes of a longer body.
	FaultHoldBody FaultKind = "hold-body"
	// FaultShortPage truncates a listing page to Limit entries, which may be 0.
	FaultShortPage FaultKind = "short-page"
	// FaultUnorderedListing lists in directory order, where a slash sorts before every other byte.
	FaultUnorderedListing FaultKind = "unordered-listing"
	// FaultIgnoreConditions ignores the conditional headers of the request.
	FaultIgnoreConditions FaultKind = "ignore-conditions"
)

var (
	listOperations = []s3server.Operation{s3server.ListObjects, s3server.ListObjectsV2, s3server.ListObjectVersions}

	// applicableOperations has every kind. Its value is nil if the kind applies to every operation.
	applicableOperations = map[FaultKind][]s3server.Operation{
		FaultError: nil, FaultErrorInBody: nil, FaultDropRequest: nil, FaultLoseResponse: nil, FaultHoldRequest: nil,
		FaultHoldResponse: nil, FaultIgnoreConditions: nil,
		FaultApplyLate: {
			s3server.PutObject, s3server.CopyObject, s3server.DeleteObject, s3server.DeleteObjects,
			s3server.CompleteMultipartUpload,
		},
		FaultCutBody: {s3server.GetObject}, FaultHoldBody: {s3server.GetObject},
		FaultShortPage: listOperations, FaultUnorderedListing: listOperations,
	}

	defaultErrorCodes = map[int]string{
		403: "AccessDenied", 404: "NoSuchKey", 409: "ConditionalRequestConflict", 412: "PreconditionFailed", 503: "SlowDown",
	}
)

// Fault is a rule that applies to matching requests until it is removed. Several faults can apply to one request.
type Fault struct {
	Kind FaultKind `json:"kind"`
	// Operations are S3 operation names, such as "ListObjectsV2". Empty means all that Kind applies to.
	Operations []string `json:"operations,omitempty"`
	// Prefix matches "bucket/key", or "bucket/prefix" of a listing. Empty matches everything, the control location too.
	Prefix object.Path `json:"prefix,omitempty"`
	// Skip is the number of matching requests that pass first.
	Skip int64 `json:"skip,omitempty"`
	// Count is the number of requests affected. 0 means no limit.
	Count int64 `json:"count,omitempty"`
	// Probability is the chance that a request matches. 0 means 1.
	Probability float64 `json:"probability,omitempty"`

	// Status defaults to 500, and Code to the usual code of Status.
	Status int           `json:"status,omitempty"`
	Code   string        `json:"code,omitempty"`
	Delay  time.Duration `json:"delay_ns,omitempty"`
	Limit  int64         `json:"limit,omitempty"`
}

// FaultStatus is an installed fault.
type FaultStatus struct {
	ID int64 `json:"id"`
	Fault
	// TriggerCount is the number of requests on which the fault has taken effect. A hold counts when it begins.
	TriggerCount int64 `json:"trigger_count"`
}

type activeFault struct {
	Fault
	id                       int64
	operations               [s3server.OperationCount]bool
	matchCount, triggerCount atomic.Int64
	removed                  chan struct{}
	// lateWrites is read-locked by each pending late write.
	lateWrites sync.RWMutex
}

func newActiveFault(fault Fault) (*activeFault, error) {
	applicable, isKnown := applicableOperations[fault.Kind]
	fault.Status = cmp.Or(fault.Status, 500)
	fault.Code = cmp.Or(fault.Code, defaultErrorCodes[fault.Status], "InternalError")
	switch {
	case !isKnown:
		return nil, fmt.Errorf("fault kind %q is unknown", fault.Kind)
	case fault.Status < 400 || fault.Status > 599:
		return nil, fmt.Errorf("status is %d, expected 400 to 599", fault.Status)
	case fault.Probability < 0 || fault.Probability > 1:
		return nil, fmt.Errorf("probability is %g, expected 0 to 1", fault.Probability)
	case fault.Skip < 0 || fault.Count < 0 || fault.Delay < 0 || fault.Limit < 0:
		return nil, fmt.Errorf("fault %+v has a negative value", fault)
	}
	active := &activeFault{Fault: fault, removed: make(chan struct{})}
	var validNames []string
	for operation := range s3server.OperationCount {
		if applicable == nil || slices.Contains(applicable, operation) {
			validNames = append(validNames, operation.String())
			active.operations[operation] = len(fault.Operations) == 0 || slices.Contains(fault.Operations, operation.String())
		}
	}
	for _, name := range fault.Operations {
		if !slices.Contains(validNames, name) {
			return nil, fmt.Errorf("operation is %q, expected one of %v for kind %s", name, validNames, fault.Kind)
		}
	}
	return active, nil
}

func (f *activeFault) claimRequest(operation s3server.Operation, path object.Path) bool {
	if !f.operations[operation] || !path.HasPrefix(f.Prefix) || (f.Probability > 0 && rand.Float64() >= f.Probability) {
		return false
	}
	ordinal := f.matchCount.Add(1) - f.Skip
	return ordinal > 0 && (f.Count == 0 || ordinal <= f.Count)
}

func (f *activeFault) getStatus() FaultStatus {
	return FaultStatus{f.id, f.Fault, f.triggerCount.Load()}
}

// hold returns true when the hold ends, or false if cancelled is closed first.
func (f *activeFault) hold(cancelled <-chan struct{}) bool {
	var timeout <-chan time.Time
	if f.Delay > 0 {
		timeout = time.After(f.Delay)
	}
	select {
	case <-f.removed:
	case <-timeout:
	case <-cancelled:
		return false
	}
	return true
}

// faultSet holds the faults that apply to one request, at most one of each kind.
type faultSet []*activeFault

func (s faultSet) find(kind FaultKind) *activeFault {
	for _, fault := range s {
		if fault.Kind == kind {
			return fault
		}
	}
	return nil
}

// trigger is find, and counts the fault as having taken effect.
func (s faultSet) trigger(kind FaultKind) *activeFault {
	fault := s.find(kind)
	if fault != nil {
		fault.triggerCount.Add(1)
	}
	return fault
}

// faultTable holds the installed faults, oldest first.
type faultTable struct {
	mutex  sync.RWMutex
	faults []*activeFault
	lastID int64
}

// add assigns an ID if id is 0.
func (t *faultTable) add(fault Fault, id int64) (int64, error) {
	active, err := newActiveFault(fault)
	if err != nil {
		return 0, err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.lastID++
	active.id, t.faults = cmp.Or(id, t.lastID), append(t.faults, active)
	return active.id, nil
}

func (t *faultTable) findIndexLocked(id int64) int {
	return slices.IndexFunc(t.faults, func(fault *activeFault) bool { return fault.id == id })
}

// find returns nil if no fault has the ID.
func (t *faultTable) find(id int64) *activeFault {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	if index := t.findIndexLocked(id); index >= 0 {
		return t.faults[index]
	}
	return nil
}

// remove releases the fault's holds and waits for its late writes. It returns nil if no fault has the ID.
func (t *faultTable) remove(id int64) *activeFault {
	t.mutex.Lock()
	index := t.findIndexLocked(id)
	if index < 0 {
		t.mutex.Unlock()
		return nil
	}
	fault := t.faults[index]
	t.faults = slices.Delete(t.faults, index, index+1)
	t.mutex.Unlock()
	close(fault.removed)
	fault.lateWrites.Lock()
	defer fault.lateWrites.Unlock()
	return fault
}

func (t *faultTable) removeAll() {
	for _, fault := range t.list() {
		t.remove(fault.ID)
	}
}

func (t *faultTable) list() []FaultStatus {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	statuses := []FaultStatus{}
	for _, fault := range t.faults {
		statuses = append(statuses, fault.getStatus())
	}
	return statuses
}

func (t *faultTable) match(operation s3server.Operation, path object.Path) (matched faultSet) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	for _, fault := range t.faults {
		if matched.find(fault.Kind) == nil && fault.claimRequest(operation, path) {
			matched = append(matched, fault)
		}
	}
	return matched
}
