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
// Of several disks it describes the fastest, because a worker remains useful with one.
func (c *Cache) MeasureDiskDelay() time.Duration { return c.getLeastOfDisks((*disk).measureDelay) }

// GetDiskStallTime returns for how long every disk has had a read, write or step of a walk in progress, or 0.
func (c *Cache) GetDiskStallTime() time.Duration { return c.getLeastOfDisks((*disk).getStallTime) }

func (c *Cache) getLeastOfDisks(measure func(*disk) time.Duration) (least time.Duration) {
	for i, d := range c.disks {
		if value := measure(d); i == 0 || value < least {
			least = value
		}
	}
	return least
}

func (d *disk) measureDelay() time.Duration {
	delay := time.Duration(d.delays.total.Swap(0) / max(d.delays.count.Swap(0), 1))
	for _, slots := range [...]*diskSlots{&d.readers, &d.writers} {
		if age, _ := slots.getAges(); age >= diskQueueTimeout {
			delay = max(delay, age)
		}
	}
	return delay
}

func (d *disk) getStallTime() time.Duration {
	readAge, _ := d.readers.getAges()
	writeAge, _ := d.writers.getAges()
	maintenanceAge, _ := d.maintenance.getAges()
	return max(readAge, writeAge, maintenanceAge)
}
