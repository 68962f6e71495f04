package nodehost

import (
	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/worker/admission"
)

// RefuseMiss returns admission.ErrRefused if a lookup of path is no hit, and is part of an excess. Otherwise it returns nil.
func (r *Runtime) RefuseMiss(path object.Path, caller object.Caller, now clock.Time) error {
	if !r.config.Admission.MayHaveExcess() || !r.tryLockShared() {
		return nil
	}
	_, _, isHit := r.node.Coherence.TryLookup(path, max(now, r.unlockedAt))
	r.mutex.RUnlock()
	if isHit && !caller.IsStrict {
		return nil
	}
	return r.config.Admission.RefuseEarly(caller, admission.KindRead, path)
}
