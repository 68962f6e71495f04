package membership

import (
	"cmp"
	"errors"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/ring"
)

// pollState is what the store has answered. Polls overlap, so their responses can arrive in any order.
type pollState struct {
	// stored is the latest document from the store. Its epoch can be before or after the current one.
	stored     ring.Document
	storedETag object.ETag
	// storedReadAt is the latest start of a store request that returned stored or an earlier document.
	storedReadAt clock.Time

	polledAt, nextPollAt clock.Time
	pendingPollCount     int
	// unansweredSince is the start of the first poll since the last success, or 0.
	unansweredSince clock.Time
	pollError       error
	missingCount    int
}

// missingLimit is the number of consecutive 404 responses after which a worker gives up its cluster.
const missingLimit = 2

func (m *Machine) getStoreTimeout() time.Duration { return m.config.StoreLease / storeLeaseDivisor }

// hasStore reports whether polls succeed, however slowly.
func (m *Machine) hasStore(now clock.Time) bool {
	return m.pollError == nil && now.Sub(m.storedReadAt) < 2*m.getStoreTimeout()
}

// lacksStore reports whether the latest polls have failed or are overdue.
func (m *Machine) lacksStore(now clock.Time) bool {
	return m.pollError != nil || (m.unansweredSince != 0 && now.Sub(m.unansweredSince) >= storeSilenceTimeout)
}

// schedulePolls runs in each tick. A lease that is about to need the store is checked between the ticks too.
func (m *Machine) schedulePolls(now clock.Time) {
	m.pollIfDue(now)
	if m.needsArbitration(now.Add(tickInterval / 2)) {
		m.host.AfterFunc(tickInterval/2, func() { m.pollIfDue(m.host.Now()) })
	}
}

func (m *Machine) needsArbitration(now clock.Time) bool {
	return m.phase == PhaseMember && m.getConfirmationExpiry().Sub(now) < arbitrationMargin
}

func (m *Machine) pollIfDue(now clock.Time) {
	isUrgent := m.needsArbitration(now) || (m.phase == PhaseMember && m.lacksStore(now) && !m.isStoreFailureShared(nil))
	hasBudget := m.pendingPollCount < maxPendingPolls && now.Sub(m.polledAt) >= urgentPollInterval &&
		(m.unansweredSince == 0 || now.Sub(m.unansweredSince) < urgentPollPeriod)
	if m.phase < PhaseDeparted && (now >= m.nextPollAt || (isUrgent && hasBudget)) {
		m.poll()
	}
}

func (m *Machine) poll() {
	startedAt, known, knownETag := m.host.Now(), m.stored, m.storedETag
	m.polledAt, m.nextPollAt = startedAt, startedAt.Add(m.addJitter(min(maxPollInterval, m.getStoreTimeout())))
	m.unansweredSince = cmp.Or(m.unansweredSince, startedAt)
	m.pendingPollCount++
	m.host.GetDocument(knownETag, func(document ring.Document, etag object.ETag, err error) {
		m.pendingPollCount--
		switch {
		case m.phase >= PhaseDeparted:
		case err == nil:
			m.applyRead(document, etag, knownETag, startedAt)
		case errors.Is(err, object.ErrNotModified) && !knownETag.IsZero():
			m.applyRead(known, knownETag, knownETag, startedAt)
		case startedAt < m.storedReadAt:
		case errors.Is(err, object.ErrNotFound):
			m.pollError = err
			m.handleMissingDocument()
		default:
			m.pollError = err
		}
	})
}

func (m *Machine) handleMissingDocument() {
	m.missingCount++
	if m.current == nil {
		m.startNewCluster(ring.Document{}, object.ETag{})
	} else if m.missingCount >= missingLimit {
		m.end("the ring document was deleted")
	}
}

// applyRead processes a document that the store held at some time after startedAt, when storedETag was knownETag.
func (m *Machine) applyRead(document ring.Document, etag, knownETag object.ETag, startedAt clock.Time) {
	m.clearSettingsRefusal(document)
	switch {
	case m.current == nil && document.FormatVersion != ring.FormatVersion: // S7
		m.writeFirstEpoch(document, etag)
		return
	case m.current == nil && m.isRestored(document): // S9
		m.startNewCluster(document, etag)
		return
	case m.current == nil:
	case document.ClusterID != m.current.ClusterID: // S1
		// A joiner ends too: it may be in the old ring unawares, and calls to it name an epoch but no cluster.
		if startedAt >= m.storedReadAt {
			m.end("the ring document has another cluster id")
		}
		return
	case document.Epoch < m.current.Epoch && startedAt > m.adoptedAt, m.contradictsHistory(document): // S9
		m.restoredClusterID = document.ClusterID
		m.end("the ring document was restored from a backup")
		return
	}
	m.pollError, m.missingCount, m.unansweredSince = nil, 0, 0
	// A restore can lower LivenessProbe within one epoch, and every put needs the ETag of the restored document (S9).
	isLaterInEpoch := document.LivenessProbe >= m.stored.LivenessProbe || knownETag == m.storedETag
	if document.Epoch > m.stored.Epoch || (document.Epoch == m.stored.Epoch && isLaterInEpoch) {
		m.stored, m.storedETag = document, etag
	}
	m.storedReadAt = max(m.storedReadAt, startedAt)
	m.adoptStoredDocument()
	m.countStoredRead()
	m.updateLease()
	if m.phase == PhaseMember && m.unprovenAt >= startedAt && m.unprovenTicks == 0 {
		m.requestProof()
	}
}

// countStoredRead renews the store and arbitration leases, unless the store has returned a later epoch (S2).
func (m *Machine) countStoredRead() {
	if m.current.Epoch >= m.stored.Epoch {
		m.detectLapse()
		m.suspendArbitration()
		m.readAt = m.storedReadAt
		if m.current.FindMember(m.config.Self.Incarnation) == nil {
			m.recordAbsence()
		}
	}
}
