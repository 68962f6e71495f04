package cpulimit

import (
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// readProcessorTimes returns the idle and the total seconds of the processors on which this thread may run. Time at a
// lowered priority counts as idle, because such work yields.
func readProcessorTimes() (idle, total float64) {
	var allowed unix.CPUSet
	files, err := procfs.NewDefaultFS()
	if err != nil || unix.SchedGetaffinity(0, &allowed) != nil {
		return 0, 0
	}
	stat, _ := files.Stat() // It has no processors after an error.
	for number, times := range stat.CPU {
		if allowed.IsSet(int(number)) {
			idle += times.Idle + times.Iowait + times.Nice
			total += times.User + times.System + times.IRQ + times.SoftIRQ + times.Steal
		}
	}
	return idle, total + idle
}
