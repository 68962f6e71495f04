package simulation

import (
	"errors"
	"slices"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
	storescheduler "github.com/loxbridge/ringcache/internal/store/scheduler"
	"github.com/loxbridge/ringcache/internal/worker/writethrough"
)

// syncTimeout is how long a write-through tries to sync.
const syncTimeout = 45 * time.Second

// mutation drives the production machine of one write-through.
type mutation struct {
	writethrough.Machine
	s *simulation
	k *keyHistory
	// content is zero for a delete.
	content object.ETag
	// abandonedAt is when the client stops waiting.
	abandonedAt time.Duration
	// appliedIndex is the version that the mutation wrote, or 0.
	appliedIndex int
	hasFailed    bool

	process *process
	reply   func(error, func(time.Duration))
}

func (s *simulation) newMutation(
	k *keyHistory, content object.ETag, conditions object.WriteConditions, abandonedAt time.Duration,
) operation {
	m := &mutation{s: s, k: k, content: content, abandonedAt: abandonedAt}
	m.Machine = writethrough.Machine{Kind: writethrough.KindPut, Conditions: conditions, PrefersHead: s.drawChance(0.2)}
	name := "put"
	if content.IsZero() {
		m.Kind, name = writethrough.KindDelete, "delete"
	}
	return operation{name: name, path: k.path, hash: k.path.Hash(), serve: func(p *process, reply func(error, func(time.Duration))) {
		m.process, m.reply = p, reply
		m.perform(m.Start())
	}}
}

func (m *mutation) perform(action writethrough.Action) {
	s, p := m.s, m.process
	if backoff := action.Backoff; backoff > 0 {
		action.Backoff = 0
		p.AfterFunc(s.drawDuration(0, 20*time.Millisecond<<min(backoff, 6)), func() { m.perform(action) })
		return
	}
	switch action.Step {
	case writethrough.StepGuess:
		status := p.node.Coherence.Peek(m.k.path, p.Now())
		m.perform(m.HandleGuess(status.Version.ETag, status.IsKnown))
	case writethrough.StepHead:
		p.SubmitObserve(m.k.path, nil, storescheduler.Demand{}, func(observed storescheduler.ObserveResult, err error) {
			if err == nil && !observed.Version.Exists() {
				err = object.ErrNotFound
			}
			m.perform(m.HandleHead(observed.Version.ETag, err))
		})
	case writethrough.StepSend:
		if s.now >= m.abandonedAt {
			m.perform(m.HandleResponse(object.ErrUnavailable))
			return
		}
		p.callStore(storeMutation, m.k.path, func() error { return m.apply(action.Conditions) }, func(err error) {
			m.perform(m.HandleResponse(err))
		})
	case writethrough.StepSync:
		own := &router{s: s, ring: p.node.Network.Ring, process: p}
		own.route(s.newSync(m.k, action.IsRemoval), s.now+syncTimeout, func(err error) { m.perform(m.HandleSync(err)) })
	case writethrough.StepReply:
		m.finish(action.Err)
	}
}

// apply runs at the store.
func (m *mutation) apply(conditions object.WriteConditions) error {
	s, latest := m.s, m.k.getLatest()
	switch {
	case conditions.IfMatch != "" && !latest.Exists():
		return object.ErrNotFound
	case conditions.IfMatch != "" &&
		!object.MatchETag(conditions.IfMatch, latest.ETag), conditions.IfNoneMatch != "" && latest.Exists():
		s.count("mutation_rejected")
		return object.ErrPreconditionFailed
	case s.now < s.faultsEndAt && s.drawChance(0.02):
		return object.ErrConflict
	}
	isEarlier := func(v version) bool { return v.ETag == latest.ETag && v.writtenAt <= m.abandonedAt }
	switch {
	case m.appliedIndex != 0:
		s.failf("P1: one write of %q is applied twice%s", m.k.key, m.k.describe())
	case m.hasFailed:
		s.failf("P1: a write of %q is applied after an error that excludes that%s", m.k.key, m.k.describe())
	case !slices.ContainsFunc(m.k.versions, isEarlier):
		s.failf("P1: a write of %q, abandoned at %v, replaces a later write%s", m.k.key, m.abandonedAt, m.k.describe())
	}
	m.appliedIndex = len(m.k.versions)
	s.writeObject(m.k, m.content)
	return nil
}

func (m *mutation) finish(err error) {
	s := m.s
	m.hasFailed = err != nil && !errors.Is(err, object.ErrInternal)
	if m.hasFailed && m.appliedIndex != 0 {
		s.failf("P1: an applied write of %q fails with %v%s", m.k.key, err, m.k.describe())
	}
	m.reply(err, func(arrivedAt time.Duration) {
		index := m.appliedIndex
		if index == 0 {
			// A skipped delete takes effect at a moment during the request when the key was absent.
			oldest := m.k.findOldest(arrivedAt, getWrittenAt)
			offset := slices.IndexFunc(m.k.versions[oldest:], func(v version) bool { return !v.Exists() })
			if offset < 0 || !m.content.IsZero() {
				s.failf("P1: a write of %q is acknowledged, and the store does not hold it%s", m.k.key, m.k.describe())
				return
			}
			s.count("delete_skipped")
			index = oldest + offset
		}
		v := &m.k.versions[index]
		s.recordMarker(m.k, v.Fingerprint, v.writtenAt+1)
		s.requireVersion(m.k, v)
		if m.content.IsZero() {
			v.syncedAt = min(v.syncedAt, s.now)
		}
	})
}
