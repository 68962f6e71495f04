package simulation

import (
	"errors"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/worker/writethrough"
)

// checkRejection checks a write that fails with err because of a condition or an immutable rule. That reveals the state of its key
// as a strict lookup does, so it binds later requests.
func (m *mutation) checkRejection(err error) {
	var explainsReply func(version) bool
	switch {
	case m.process.hasExited:
		return
	case errors.Is(err, object.ErrNotFound):
		explainsReply = isAbsent
	case errors.Is(err, object.ErrPreconditionFailed) && m.Conditions.IfMatch != "":
		explainsReply = func(v version) bool { return !v.Exists() || !object.MatchETag(m.Conditions.IfMatch, v.ETag) }
	case errors.Is(err, object.ErrPreconditionFailed), object.ToError(err) == writethrough.ErrImmutable: // errors.Is would match any denial
		explainsReply = func(v version) bool { return v.Exists() }
	default:
		return
	}
	m.s.count("rejection_checked")
	if !m.s.requireCurrentVersion(m.k, m.startedAt, explainsReply) {
		m.s.failf("P2: a write that arrived at %v fails with %v, although its condition has held throughout%s", m.startedAt, err, m.k.describe())
	}
}
