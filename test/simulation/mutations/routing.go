package main

// routingMutations remove one clause each of rule R20, or of the comparison in R13, of package coherence.
var routingMutations = []mutation{
	removeRule("R20 A view server answers no strict lookup", "protocol/coherence/server_lookup.go",
		"if isStrict || ", "if "),
	removeRule("R20 A view server answers no lookup of a marker", "protocol/coherence/server_lookup.go",
		" || vs.isMarkerKey(path.Key())", ""),
	removeRule("R20 A view server answers a lookup only within the staleness and the leases", "protocol/coherence/server_lookup.go",
		"!vs.canServePath(v, path, now)", "v.snapshot == nil"),
	removeRule("R20 A view server answers no lookup of a dirty path", "protocol/coherence/server_lookup.go",
		" || v.dirty.Contains(path)", ""),
	removeRule("R20 A view server reports no absence", "protocol/coherence/server_lookup.go",
		"found.Exists()", "true"),
	removeRule("R20 A view server treats another worker's page as a first listing", "protocol/coherence/page_hit.go",
		"pr.readOwnPage(&b, w, isRepeated,", "pr.readOwnPage(&b, w, isRepeated || !needsOwner,"),
	removeRule("R20 A view server answers no page with a dirty name", "protocol/coherence/page_hit.go",
		" || len(found.DirtyKeys)+len(found.DirtyPrefixes) > 0", ""),
	removeRule("R13 A cached page answers a first listing only if it equals the LIST", "protocol/coherence/page_comparison.go",
		"r.isLast() && bytes.Equal(r.entries, r.listed.Entries)", "bytes.Equal(nil, nil)"),
}
