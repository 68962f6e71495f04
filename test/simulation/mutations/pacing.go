package main

// pacingMutations remove one rule each of the pacing of misses in package peer.
var pacingMutations = []mutation{
	removeRule("Pacing: a miss's fetch waits for a backlog", "protocol/coherence/server_partition.go", ", IsPaced: true", ""),
	removeRule("Pacing: a miss's revocation waits for a backlog", "protocol/coherence/round.go", "r.isOwnPath && r.startedAt != 0", "false"),
	removeRule("Pacing: a call that has timed out stays unread", "protocol/peer/pacing.go",
		">= minBacklogCount &&", ">= minBacklogCount && b.unread[0].done != nil &&",
		"len(b.waiting) == 0 && !n.isFull(b)", "!n.isFull(b)"),
	removeRule("Pacing: the newest call goes first", "protocol/peer/pacing.go",
		"c := b.waiting[len(b.waiting)-1]", "c := b.waiting[0]", "b.waiting[:len(b.waiting)-1]", "b.waiting[1:]"),
	removeRule("Pacing: a ping passes the handlers that wait", "protocol/peer/pacing.go", "if b.isProbing ||", "if true ||"),
}
