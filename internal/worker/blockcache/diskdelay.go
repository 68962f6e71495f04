package blockcache

import (
	"sync/atomic"
	"time"
)

// delayMeter sums the durations of disk reads, with their waits for a slot.
type delayMeter struct{ total, count atomic.Int64 }

func (m *delayMeter) recordSince(startedAt time.Time) {
	m.count.Add(1)
	m.total.Add(int64(time.Since(startedAt)))
}

// MeasureDiskDelay returns the mean duration of the disk reads that have ended since its last call, or 0. While a read or a
// write hangs, it returns at least that one's age. Shorter writes do not count: the kernel slows those of any busy disk.
func (c *Cache) MeasureDiskDelay() time.Duration {
	delay := time.Duration(c.diskDelays.total.Swap(0) / max(c.diskDelays.count.Swap(0), 1))
	for _, slots := range [...]*diskSlots{&c.diskReaders, &c.diskWriters} {
		if age, _ := slots.getAges(); age >= diskQueueTimeout {
			delay = max(delay, age)
		}
	}
	return delay
}

// GetDiskStallTime returns the age of the oldest read, write or walk of one segment that is in progress, or 0.
func (c *Cache) GetDiskStallTime() time.Duration {
	readAge, _ := c.diskReaders.getAges()
	writeAge, _ := c.diskWriters.getAges()
	maintenanceAge, _ := c.getLowestTier().maintenance.getAges()
	return max(readAge, writeAge, maintenanceAge)
}
