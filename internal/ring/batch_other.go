//go:build !amd64

package ring

const hasVectorUnit = false

func findBestSeeds(*[laneCount]uint64, []uint64, *[laneCount]uint32) {}
