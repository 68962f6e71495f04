package descriptors

import "testing"

func TestThresholdsLeaveRoomForClientsAndTheStore(t *testing.T) {
	const storeConnectionCount = 2048
	for limit, minClientCount := range map[int]int{8192: 4096, 20000: 15000, 65536: 57000} {
		client, transient := computeThresholds(limit)
		if client < minClientCount || transient <= client || limit-transient <= storeConnectionCount {
			t.Errorf("a limit of %d has the thresholds %d and %d, expected at least %d clients, and over %d descriptors above both",
				limit, client, transient, minClientCount, storeConnectionCount)
		}
	}
}
