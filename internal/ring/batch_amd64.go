package ring

import "golang.org/x/sys/cpu"

var hasVectorUnit = cpu.X86.HasAVX512F && cpu.X86.HasAVX512DQ

// findBestSeeds is findBestSeed for each of hashes, in a quarter of its time or less. It needs hasVectorUnit, and a seed.
//
//go:noescape
func findBestSeeds(hashes *[laneCount]uint64, seeds []uint64, indexes *[laneCount]uint32)
