package worker

import "testing"

func TestGarbageFollowsTheCostOfCollections(t *testing.T) {
	const mebibyte, liveBytes = 1 << 20, 2 << 30
	var pacer gcPacer
	var allocatedBytes uint64
	for _, test := range []struct {
		name                        string
		intervalBytes, scannedBytes uint64
		metadataBytes               uint64
		intervalCount               int
		minPercent, maxPercent      int
	}{
		{"steady refreshes", mebibyte, 8 * mebibyte, 0, 1, 4, 10},
		{"the start of fast fetches", 1024 * mebibyte, 8 * mebibyte, 0, 1, 300, 400},
		{"steady refreshes again", mebibyte, 8 * mebibyte, 0, 40, 4, 10},
		{"a heap of pointers", mebibyte, liveBytes, 0, 1, 300, 400},
		{"a cold start", 1024 * mebibyte, 8 * mebibyte, liveBytes * 7 / 8, 1, 10, 15},
	} {
		for range test.intervalCount {
			allocatedBytes += test.intervalBytes
			pacer.selectPercent(allocatedBytes, liveBytes, test.scannedBytes, test.metadataBytes)
		}
		if pacer.percent < test.minPercent || pacer.percent > test.maxPercent {
			t.Errorf("after %s, GOGC is %d, expected %d to %d", test.name, pacer.percent, test.minPercent, test.maxPercent)
		}
	}
}
