package main

// strictMutations remove one clause each of rule R18 of package coherence.
var strictMutations = []mutation{
	removeRule("R18 No entry or replica answers a strict lookup", "protocol/coherence/owner_lookup.go",
		"if !l.isStrict {", "if true {"),
	removeRule("R18 No view server answers a strict lookup", "protocol/coherence/owner_search.go",
		" && !s.isStrict", ""),
	removeRule("R18 A strict lookup makes a running flight strict", "protocol/coherence/owner_flight.go",
		"f.isStrict || l.isStrict", "f.isStrict"),
	removeRule("R18 No earlier store request answers a strict lookup", "protocol/coherence/owner_flight.go",
		"l.arrivedAt < startedAt {", "(l.isStrict || l.arrivedAt < startedAt) {"),
	removeRule("R18 A strict page is no hit", "protocol/coherence/page_hit.go",
		"if request.Caller.IsStrict {", "if false {"),
	removeRule("R18 No view answers a strict page", "protocol/coherence/page.go",
		"return r.needsStore || r.isStrict", "return r.needsStore"),
	removeRule("R18 A repeated page stays strict", "protocol/coherence/page.go",
		"r.isRepeated, r.needsStore = true, false", "r.isRepeated, r.needsStore, r.isStrict = true, false, false"),
	removeRule("R18 No earlier LIST answers a strict page", "protocol/coherence/page.go",
		"r.readSince >= u.startedAt ||", "(r.readSince >= u.startedAt && !r.isStrict) ||"),
}
