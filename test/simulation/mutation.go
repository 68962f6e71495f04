package simulation

import (
	"errors"
	"slices"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
	storescheduler "github.com/loxbridge/ringcache/internal/store/scheduler"
	"github.com/loxbridge/ringcache/internal/timeouts"
	"github.com/loxbridge/ringcache/internal/worker/writethrough"
)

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
	// startedAt is when a worker received the mutation. found is the result of its latest HEAD.
	startedAt time.Duration
	found     object.ETag
	// copies are the contents that it has put in the trash.
	copies []object.ETag

	process *process
	reply   func(error, func(time.Duration))
}

func (s *simulation) newMutation(
	k *keyHistory, content object.ETag, conditions object.WriteConditions, abandonedAt time.Duration,
) operation {
	m := &mutation{s: s, k: k, content: content, abandonedAt: abandonedAt}
	m.Machine = writethrough.Machine{Kind: writethrough.KindPut, Conditions: conditions, PrefersHead: s.drawChance(0.2)}
	if len(s.clients) > 0 { // A script chooses these itself.
		m.HasTrash = s.drawChance(0.8)
	}
	return m.toOperation()
}

// needsCopy stands for the worker's exemptions, which the machine takes as given. It exempts half of all contents.
func needsCopy(content object.ETag) bool {
	return !content.IsZero() && object.HashVersion("", content)%2 == 0
}

func describeForMachine(content object.ETag) writethrough.Version {
	return writethrough.Version{ETag: content, NeedsCopy: needsCopy(content)}
}

func (m *mutation) toOperation() operation {
	name, path := "put", m.k.path
	if m.content.IsZero() {
		m.Kind, name = writethrough.KindDelete, "delete"
	}
	return operation{name: name, path: path, hash: path.Hash(), serve: func(p *process, reply func(error, func(time.Duration))) {
		m.process, m.reply, m.startedAt = p, reply, m.s.now
		m.IsImmutable = m.s.isImmutableAt(p, m.k)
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
		m.perform(m.HandleGuess(describeForMachine(status.Version.ETag), status.IsKnown))
	case writethrough.StepHead:
		p.SubmitObserve(m.k.path, nil, storescheduler.Priority{}, func(observed storescheduler.ObserveResult, err error) {
			if err == nil && !observed.Version.Exists() {
				err = object.ErrNotFound
			}
			m.found = observed.Version.ETag
			m.perform(m.HandleHead(describeForMachine(m.found), err))
		})
	case writethrough.StepRetain:
		m.copyToTrash(m.found)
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
		own.route(s.newSync(m.k, action.IsRemoval), s.now+timeouts.WriteSync, func(err error) { m.perform(m.HandleSync(err)) })
	case writethrough.StepReply:
		m.finish(action.Err)
	}
}

// copyToTrash copies the key under the condition that it has content.
func (m *mutation) copyToTrash(content object.ETag) {
	m.process.callStore(storeMutation, m.k.path, func() error {
		if m.k.getLatest().ETag != content {
			m.s.count("trash_source_changed")
			return object.ErrVersionChanged
		}
		m.s.count("trash_copied")
		m.copies = append(m.copies, content)
		return nil
	}, func(err error) {
		if errors.Is(err, object.ErrInternal) {
			err = object.ErrUnavailable
		}
		m.perform(m.HandleRetain(err))
	})
}

// checkRetained runs when m destroys the latest version.
func (m *mutation) checkRetained() {
	destroyed := m.k.versions[len(m.k.versions)-1]
	if m.HasTrash && needsCopy(destroyed.ETag) && !slices.Contains(m.copies, destroyed.ETag) {
		m.s.failf("trash: a write of %q destroys a version without a copy%s", m.k.key, m.k.describe())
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
	case m.IsImmutable && latest.Exists():
		s.failf("R23: a write replaces the immutable %q%s", m.k.key, m.k.describe())
	case m.hasFailed:
		s.failf("P1: a write of %q is applied after an error that excludes that%s", m.k.key, m.k.describe())
	case m.Conditions.IfMatch != "" && (!latest.Exists() || !object.MatchETag(m.Conditions.IfMatch, latest.ETag)):
		s.failf("P1: a write of %q is applied although its If-Match is false%s", m.k.key, m.k.describe())
	case !slices.ContainsFunc(m.k.versions, isEarlier):
		s.failf("P1: a write of %q, abandoned at %v, replaces a later write%s", m.k.key, m.abandonedAt, m.k.describe())
	}
	m.checkRetained()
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
	m.checkRejection(err)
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
