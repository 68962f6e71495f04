package main

const outageFile = membershipDirectory + "outage.go"

// outageMutations remove one clause each of the outage lease.
var outageMutations = []mutation{
	removeRule("S15 Every member grants, not only the witnesses", outageFile, "range m.peers {\n\t\toutageExpiry", "range m.witnesses {\n\t\toutageExpiry"),
	removeRule("S15 A grant lasts a store lease", outageFile, "peer.outageGrantedAt.Add(m.config.StoreLease)", "peer.outageGrantedAt.Add(2*m.config.StoreLease)"),
	removeRule("S15 The outage lease ends", outageFile, "m.readAt.Add(m.config.Settings.OutageLease)", "never"),
	removeRule("S15 A worker with a later epoch grants nothing", outageFile, " || heartbeat.Epoch > m.current.Epoch", ""),
	removeRule("S15 A proposer grants nothing", outageFile, " && m.proposal == nil", ""),
	removeRule("S15 A proposer has no outage lease", outageFile, " || m.proposal != nil", ""),
	removeRule("S15 The timeout outlasts the earlier outage leases", outageFile, "m.config.StoreLease, m.current.EarlierOutageLease,", "m.config.StoreLease,"),
	removeRule("S15 A joiner with a longer lease waits for it", outageFile, "EarlierOutageLease, m.getUnrecordedOutageLease())", "EarlierOutageLease)"),
	removeRule("S15 The first epoch with a longer lease waits for it", outageFile, "max(earlier, m.getUnrecordedOutageLease())", "earlier"),
	removeRule("S15 A drained ring can be a restored one", outageFile, " || len(m.current.Members) == 0", ""),
	removeRule("S15 A joiner ends no outage lease", outageFile, "max(earlier, m.current.Settings.OutageLease)", "earlier"),
	removeRule("S15 The earlier ring's setting counts", outageFile, "max(earlier, m.current.Settings.OutageLease)", "max(earlier, m.config.Settings.OutageLease)"),
	removeRule("S15 An epoch keeps the wait of an unsettled one", outageFile, "m.settledEpoch >= m.current.Epoch || m.wasMemberSinceSettlement()", "true"),
	removeRule("S15 A new member has ended no earlier outage lease", outageFile, "m.settledEpoch >= m.joinedEpoch ||", "true ||"),
	removeRule("S13: a worker with a lapse settles no round", membershipDirectory+"settlement.go", "= m.hasStoreLapsed;", "= false;"),
	removeRule("S13: a worker with a lapse outwaits no outage lease", membershipDirectory+"settlement.go", "m.hasStoreLapsed && m.config", "false && m.config"),
	removeRule("S15 A first epoch waits for the recorded outage lease", membershipDirectory+"proposal.go", "(previous), recordedLease)", "(previous))"),
	removeRule("S15 The wait ends with a later read", membershipDirectory+"settlement.go", "hasLapsed, m.readAt < minReadAt:", "hasLapsed:"),
	removeRule("S15 A first epoch waits for the outage lease", outageFile, "max(m.config.Settings.OutageLease, previous", "max(previous"),
}
