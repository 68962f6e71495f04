package alarm

import (
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/loxbridge/ringcache/internal/clock"
)

// kernelTimer is a timerfd on the clock of clock.Now. Its system calls cannot block, so they do not notify the Go scheduler.
type kernelTimer struct {
	file *os.File
	raw  syscall.RawConn
}

func newKernelTimer() *kernelTimer {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_BOOTTIME, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil
	}
	t := &kernelTimer{file: os.NewFile(uintptr(descriptor), "timer")}
	if t.file.SetDeadline(time.Time{}) != nil { // The runtime could not register the file.
		t.close()
		return nil
	}
	t.raw, _ = t.file.SyscallConn() // fails only for a nil file
	return t
}

// set replaces the time of the next expiry. It does nothing after close.
func (t *kernelTimer) set(dueAt clock.Time) {
	_ = t.raw.Control(func(descriptor uintptr) {
		setting := unix.ItimerSpec{Value: unix.NsecToTimespec(max(int64(dueAt), 1))} // 0 would stop the timer
		_, _, _ = syscall.RawSyscall6(unix.SYS_TIMERFD_SETTIME, descriptor, unix.TFD_TIMER_ABSTIME,
			uintptr(unsafe.Pointer(&setting)), 0, 0, 0) // fails only for an invalid setting
	})
}

// wait returns true after an expiry, and false after close.
func (t *kernelTimer) wait() bool {
	return t.raw.Read(func(descriptor uintptr) bool {
		var expiryCount uint64
		_, _, errno := syscall.RawSyscall(unix.SYS_READ, descriptor, uintptr(unsafe.Pointer(&expiryCount)), unsafe.Sizeof(expiryCount))
		return errno != syscall.EAGAIN
	}) == nil
}

func (t *kernelTimer) close() { t.file.Close() }
