package nodehost

import (
	"context"
	"slices"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/freshness"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/protocol/coherence"
	"github.com/loxbridge/ringcache/internal/worker/prefixpolicy"
)

// GetPolicy returns the freshness rules of the latest epoch that this process has adopted as a member. They are those in force
// only while it holds its leases. It does not wait or allocate.
func (r *Runtime) GetPolicy() *freshness.Policy { return r.policy.Load() }

// ProposePolicy starts to bring policy into force, unless the ring has that or a later version.
func (r *Runtime) ProposePolicy(policy *freshness.Policy) {
	r.queue.push(urgent, func() { r.node.Membership.ProposePolicy(policy) })
}

// ApplyPolicy is ProposePolicy, and returns once no worker can answer under an earlier version.
func (r *Runtime) ApplyPolicy(ctx context.Context, policy *freshness.Policy) error {
	_, err := awaitResult(ctx, r, urgent, wrapSync(func(done func(error)) { r.node.ApplyPolicy(policy, done) }))
	return err
}

// IsPromised is coherence.Engine.IsPromised. It waits for no event unless path has an immutable rule.
func (r *Runtime) IsPromised(path object.Path, startedAt clock.Time) (isPromised bool) {
	if rule := r.GetPolicy().FindRule(path); rule != nil && rule.IsImmutable {
		r.readState(func(engine *coherence.Engine, _ clock.Time) { isPromised = engine.IsPromised(path, startedAt) })
	}
	return isPromised
}

// SetPinnedPrefixes is node.Node.SetPinnedPrefixes, for later incarnations too.
func (r *Runtime) SetPinnedPrefixes(prefixes []object.Path) {
	r.queue.push(urgent, func() {
		if !slices.Equal(prefixes, r.pinnedPrefixes) {
			r.pinnedPrefixes = prefixes
			r.node.SetPinnedPrefixes(prefixes)
		}
	})
}

// logImmutableChange logs a few changes per second. The event immutable_file_changed counts all.
func (h *host) logImmutableChange(path object.Path, earlier, current object.Fingerprint) {
	if !h.changeLogLimit.Allow() {
		return
	}
	h.group.Go(func() {
		h.config.Logger.Warn("a file under an immutable rule has changed in the store; clients can have read its earlier version",
			"path", path, "earlier_etag", earlier.ETag.String(), "current_etag", current.ETag.String(), "is_deleted", !current.Exists())
	})
}

func (h *host) readPolicy(done func(*freshness.Policy, error)) {
	h.startTask(heartbeat, func(ctx context.Context) func() {
		stored := prefixpolicy.NewStore(h.config.Document)
		err := stored.Refresh(ctx)
		h.config.Document.logFailure("cannot start a ring without its freshness rules", err)
		return func() { done(stored.GetLatest().GetFreshness(), err) }
	})
}
