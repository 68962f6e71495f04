package rawsocket

import (
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// eventSet is an edge-triggered epoll instance, for which a goroutine waits as it does for a socket. A thread that blocked in
// epoll_wait itself would keep the scheduler's monitor thread awake.
type eventSet struct {
	descriptor int
	file       *os.File
	raw        syscall.RawConn
	poll       func(uintptr) bool
	count      int
	polled     [maxEventCount]unix.EpollEvent
	events     [maxEventCount]event
}

func newEventSet() *eventSet {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil
	}
	_ = unix.SetNonblock(descriptor, true) // fails only for an invalid descriptor
	s := &eventSet{descriptor: descriptor, file: os.NewFile(uintptr(descriptor), "epoll")}
	if s.file.SetDeadline(time.Time{}) != nil { // The runtime could not register the file.
		s.close()
		return nil
	}
	s.raw, _ = s.file.SyscallConn() // fails only for a nil file
	s.poll = func(descriptor uintptr) bool {
		count, _, _ := syscall.RawSyscall6(unix.SYS_EPOLL_PWAIT, descriptor, uintptr(unsafe.Pointer(&s.polled)), maxEventCount, 0, 0, 0)
		s.count = int(count) // Without a timeout, the call cannot be interrupted.
		return s.count > 0
	}
	return s
}

func (s *eventSet) add(descriptor int) error {
	return unix.EpollCtl(s.descriptor, unix.EPOLL_CTL_ADD, descriptor,
		&unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLRDHUP | unix.EPOLLET, Fd: int32(descriptor)})
}

func (s *eventSet) remove(descriptor int) {
	_ = unix.EpollCtl(s.descriptor, unix.EPOLL_CTL_DEL, descriptor, nil) // cannot fail after add
}

// wait returns events that are valid until its next call, or nil after close.
func (s *eventSet) wait() []event {
	if s.raw.Read(s.poll) != nil {
		return nil
	}
	for index, polled := range s.polled[:s.count] {
		s.events[index] = event{int(polled.Fd), polled.Events != unix.EPOLLIN}
	}
	return s.events[:s.count]
}

func (s *eventSet) close() { s.file.Close() }
