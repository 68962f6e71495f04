package main

// relayMutations remove one clause each of the relayed renewals of package coherence.
var relayMutations = []mutation{
	removeRule("R8 A bulletin excludes the owners with unacknowledged recalls", "protocol/coherence/renewal.go",
		" || slices.Contains(received.Excluded, s.network.Self.Incarnation)", ""),
	removeRule("R1 A bulletin ages at its relays", "protocol/coherence/relay.go",
		"held.Age = now.Sub(held.createdAt)", ""),
	removeRule("R1 A bulletin ages from its request", "protocol/coherence/relay.go",
		"sentAt.Add(-received.Age)", "rl.network.Now().Add(-received.Age)"),
	removeRule("R11 A bulletin withdraws a view only after its recalls", "protocol/coherence/renewal.go",
		"!ok { // R11", "!ok || v.node == nil {"),
}
