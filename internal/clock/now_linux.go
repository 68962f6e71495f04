package clock

import (
	"syscall"
	"time"
	"unsafe"
)

const clockBoottime = 7

var systemClock = stepDetector{readBootTime: readBootTime, readWallTime: func() int64 { return time.Now().UnixNano() }}

// Now reads CLOCK_BOOTTIME. It costs one system call, so hot paths share one reading among a batch of requests.
func Now() Time { return systemClock.readTime() }

// GetStepCount returns how often the wall clock has stepped forward, up to the latest call of Now. Each step can mean
// that CLOCK_BOOTTIME has stood still.
func GetStepCount() uint64 { return systemClock.stepCount.Load() }

func readBootTime() Time {
	var reading syscall.Timespec
	if _, _, errno := syscall.RawSyscall(syscall.SYS_CLOCK_GETTIME, clockBoottime, uintptr(unsafe.Pointer(&reading)),
		0); errno != 0 {
		panic("clock: clock_gettime(CLOCK_BOOTTIME): " + errno.Error())
	}
	return Time(reading.Nano())
}
