package nodehost

import (
	"context"

	"github.com/loxbridge/ringcache/internal/freshness"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/protocol/peer"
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
	_, err := awaitResult(ctx, r, urgent, wrapSync(func(done func(error)) {
		n, deadline := r.node, r.node.Network.NewDeadline()
		n.Membership.ProposePolicy(policy)
		var check func()
		check = func() {
			switch {
			case n.Membership.HasSettledPolicy(policy.GetVersion()):
				done(nil)
			case n.Network.IsStopped():
				done(object.ErrNotOwner)
			case n.Network.Now() >= deadline:
				done(peer.ErrTimeout)
			default:
				n.Network.WaitForChange(check)
			}
		}
		check()
	}))
	return err
}

func (h *host) readPolicy(done func(*freshness.Policy, error)) {
	h.startTask(heartbeat, func(ctx context.Context) func() {
		stored := prefixpolicy.NewStore(h.config.Document)
		err := stored.Refresh(ctx)
		h.config.Document.logFailure("cannot start a ring without its freshness rules", err)
		return func() { done(stored.GetLatest().GetFreshness(), err) }
	})
}
