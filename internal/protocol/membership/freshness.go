package membership

import "github.com/loxbridge/ringcache/internal/freshness"

// This file is S14. The store's policy object has the rules that operators have asked for, and the ring document those in force.

// ProposePolicy has this worker write an epoch with policy, unless an epoch gets that or a later version first.
func (m *Machine) ProposePolicy(policy *freshness.Policy) {
	m.proposedPolicy = m.proposedPolicy.SelectNewer(policy)
	m.propose()
}

// HasSettledPolicy reports whether every worker that can still answer has version or a later one.
func (m *Machine) HasSettledPolicy(version uint64) bool { return m.settledPolicyVersion >= version }

func (m *Machine) hasProposedPolicy() bool {
	return m.proposedPolicy.GetVersion() > m.current.Policy.GetVersion()
}
