package clock

import "golang.org/x/sys/unix"

// Now reads CLOCK_MONOTONIC_RAW, which counts suspend on macOS.
func Now() Time {
	var reading unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_MONOTONIC_RAW, &reading); err != nil {
		panic("clock: clock_gettime(CLOCK_MONOTONIC_RAW): " + err.Error())
	}
	return Time(reading.Nano())
}

// GetStepCount returns 0: the wall clock of macOS is slewed against CLOCK_MONOTONIC_RAW, so their offset shows no step.
func GetStepCount() uint64 { return 0 }
