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
