package main

// handoverMutations remove one clause each of rule R25 of package coherence.
var handoverMutations = []mutation{
	removeRule("R25 The sender has received no sync", "protocol/coherence/owner_handover.go",
		" || !e.owner.canServeFinalAttributes(path, startedAt)", ""),
	removeRule("R25 No third member ranks above the sender", "protocol/coherence/owner_handover.go",
		"second.Incarnation == self", "second != nil"),
	removeRule("R25 Both have the same rules", "protocol/coherence/owner_handover.go",
		"handover.PolicyVersion != e.policyVersion", "false"),
	removeRule("R25 An early announcement stops a handover", "protocol/coherence/owner_handover.go",
		"o.earlySyncEpoch > handover.Epoch", "false"),
	removeRule("R25 The recipient has logged no announcement", "protocol/coherence/owner_handover.go",
		" && o.syncLog.getSyncTime(path) <= takenOverAt", ""),
	removeRule("R25 The recipient has run no sync", "protocol/coherence/owner_handover.go",
		" && pathSyncedAt <= takenOverAt", ""),
	removeRule("R25 No third member has ranked above the recipient", "protocol/coherence/membershipinterval.go",
		"d.pair.Members[rival].Incarnation != handover.From", "false"),
	removeRule("R25 The recipient has skipped no epoch", "protocol/coherence/membershipinterval.go",
		"t.startedEpoch <= handover.Epoch", "true"),
	removeRule("R25 A ring change repeats an announcement", "protocol/coherence/round_sync.go",
		"rr.network.Ring.Epoch == announcedEpoch", "announcedEpoch != 0"),
}
