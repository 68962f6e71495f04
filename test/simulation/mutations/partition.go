package main

// partitionMutations break the selection, storage or listing of entries where those take a faster path.
var partitionMutations = []mutation{
	removeRule("R7 A replica adds only the records of accepted names", "protocol/coherence/sharer_replica.go",
		"hasAllNames := slices.Equal(names, status.Granted)", "hasAllNames := true"),
	removeRule("R15 A record of an extension has the time of that extension", "protocol/coherence/sharer_records.go",
		"unsafe.SliceData(l.tail)))) + uint32(len(l.base))", "unsafe.SliceData(l.tail))))"),
	removeRule("R12 The copied runs of a page have no dirty name", "protocol/coherence/server_slice.go",
		"(span.Set{requested}).Subtract(dirty.GetOverlapping(requested))", "(span.Set{requested})"),
}
