package fuse

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strconv"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/semaphore"

	"github.com/loxbridge/ringcache/internal/clock"
)

const (
	// scanTimeout bounds the search for descriptors. The kernel blocks reads of /proc/PID during that process's execve,
	// which may itself be waiting for a FLUSH.
	scanTimeout = time.Second
	// closerScanTimeout bounds the search of one process, which may be in execve.
	closerScanTimeout = 100 * time.Millisecond
	// maxScannedDescriptors bounds the search of the processes that cannot have inherited a descriptor.
	maxScannedDescriptors = 16384
	// receiverQueueTimeout bounds the wait for other such searches, after which a close goes without one.
	receiverQueueTimeout = 100 * time.Millisecond
	// procTick is the unit of the start time in /proc/PID/stat.
	procTick = 10 * time.Millisecond
	// exitCodeIndex is the position of exit_code among the fields of /proc/PID/stat that follow the command name.
	exitCodeIndex = 49
)

type processState uint8

const (
	// stateUnknown is the state of a process in another PID namespace, or of one that the mount may not inspect.
	stateUnknown processState = iota
	stateRunning
	stateExiting
	// stateKilled is an exit by a signal, which includes a crash.
	stateKilled
)

// process is the sender of a request.
type process struct {
	id    int
	state processState
}

// processTable supplies what FUSE omits from a FLUSH: whether the closer is dying, and whether a duplicate remains.
type processTable struct {
	proc procfs.FS
	// isAvailable is false unless /proc belongs to the mount's PID namespace, in which requests name their threads.
	isAvailable bool
	// receiverScans admits one search for a receiver at a time, so that those cannot starve the other searches of CPU time.
	receiverScans *semaphore.Weighted
}

func newProcessTable() processTable {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return processTable{}
	}
	self, err := proc.Self()
	if err != nil {
		return processTable{}
	}
	status, err := self.NewStatus()
	return processTable{proc, err == nil && len(status.NSpids) == 1, semaphore.NewWeighted(1)}
}

// find returns the process of a thread that is waiting for the reply to a request.
func (t processTable) find(threadID uint32) process {
	if !t.isAvailable || threadID == unknownPID {
		return process{}
	}
	thread, err := t.proc.Proc(int(threadID))
	if err != nil {
		return process{}
	}
	// Unlike stat, status can be read during execve. An exiting thread releases its memory before its descriptors.
	status, err := thread.NewStatus()
	switch {
	case err != nil:
		return process{}
	case status.VmSize > 0:
		return process{status.TGID, stateRunning}
	}
	return process{status.TGID, readExitState(threadID)}
}

func readExitState(threadID uint32) processState {
	// stat shows an exit code of 0 to a reader that may not follow this link.
	_, accessErr := os.Readlink(fmt.Sprintf("/proc/%d/cwd", threadID))
	stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", threadID))
	fields := bytes.Fields(stat[bytes.LastIndexByte(stat, ')')+1:])
	if accessErr != nil || err != nil || len(fields) <= exitCodeIndex {
		return stateUnknown
	}
	exitCode, err := strconv.ParseUint(string(fields[exitCodeIndex]), 10, 32)
	switch {
	case err != nil:
		return stateUnknown
	case syscall.WaitStatus(exitCode).Signaled():
		return stateKilled
	}
	return stateExiting
}

// openDescription identifies the descriptors of one open. Another open of the file in the same mode matches too.
type openDescription struct {
	opener      process
	openedAt    clock.Time
	inodeNumber uint64
	accessMode  uint64
	// device is that of the mount.
	device uint64
}

// isInheritableBy reports whether a process is recent enough to have inherited the open.
func (d openDescription) isInheritableBy(stat procfs.ProcStat) bool {
	return time.Duration(stat.Starttime+1)*procTick >= time.Duration(d.openedAt)
}

// isLastClose reports whether /proc shows that closer has closed the last descriptor of open. In doubt it returns false.
// The caller blocks every other FLUSH of the file meanwhile. Processes that started before open count only if isOnlyOpen,
// since their descriptor is otherwise more likely that of another open.
func (t processTable) isLastClose(closer process, open openDescription, isOnlyOpen bool) bool {
	if closer.state == stateUnknown || open.opener.state == stateUnknown {
		return false
	}
	// A descriptor that moves to another number or process can escape one scan. The close that ends the move is blocked,
	// so the second scan finds it.
	hasNoHolder := func() bool { return !t.mayHaveHolder(closer, open) }
	return runScan(scanTimeout, hasNoHolder) &&
		(!isOnlyOpen || !runScan(scanTimeout, func() bool { return t.hasReceiver(open) })) &&
		runScan(scanTimeout, hasNoHolder)
}

// keepsDuplicate reports whether closer has another descriptor of open. It returns false if /proc blocks.
func (t processTable) keepsDuplicate(closer process, open openDescription) bool {
	return closer.state == stateRunning && runScan(closerScanTimeout, func() bool { return t.mayHold(closer.id, open) })
}

// hasOpenerClosed reports whether /proc shows that the opener has no descriptor of open. In doubt it returns false.
func (t processTable) hasOpenerClosed(open openDescription) bool {
	return open.opener.state != stateUnknown && runScan(scanTimeout, func() bool { return !t.mayHold(open.opener.id, open) })
}

// mayHoldInAncestry reports whether caller or one of its ancestors has a descriptor of open. In doubt it returns true.
func (t processTable) mayHoldInAncestry(caller process, open openDescription) bool {
	return caller.state != stateRunning || !runScan(scanTimeout, func() bool {
		// An ancestor that started before open has not inherited it.
		for id := caller.id; id != 0; {
			ancestor, err := t.proc.Proc(id)
			if err != nil {
				return false
			}
			stat, err := ancestor.Stat()
			if err == nil && !open.isInheritableBy(stat) {
				break
			}
			if err != nil || t.mayHold(id, open) {
				return false
			}
			id = stat.PPID
		}
		return true
	})
}

// runScan returns false if scan outlasts timeout.
func runScan(timeout time.Duration, scan func() bool) bool {
	result := make(chan bool, 1)
	go func() { result <- scan() }()
	select {
	case value := <-result:
		return value
	case <-time.After(timeout):
		return false
	}
}

// mayHaveHolder searches the opener, the closer, and the processes that are recent enough to have inherited open.
func (t processTable) mayHaveHolder(closer process, open openDescription) bool {
	for _, id := range []int{open.opener.id, closer.id} {
		if (id != closer.id || closer.state == stateRunning) && t.mayHold(id, open) {
			return true
		}
	}
	candidates, err := t.proc.AllProcs()
	if err != nil {
		return true
	}
	for _, candidate := range candidates {
		stat, err := candidate.Stat()
		if err == nil && open.isInheritableBy(stat) && stat.VSize > 0 && t.mayHold(candidate.PID, open) {
			return true
		}
	}
	return false
}

// hasReceiver searches processes of any age, which can have received open through a socket. It starts with the IDs nearest
// to the opener's, and skips those that it may not inspect or that exceed maxScannedDescriptors.
func (t processTable) hasReceiver(open openDescription) bool {
	ctx, cancel := context.WithTimeout(context.Background(), receiverQueueTimeout)
	defer cancel()
	if t.receiverScans.Acquire(ctx, 1) != nil {
		return false
	}
	defer t.receiverScans.Release(1)
	candidates, _ := t.proc.AllProcs()
	getDistance := func(candidate procfs.Proc) int {
		return max(candidate.PID-open.opener.id, open.opener.id-candidate.PID)
	}
	slices.SortFunc(candidates, func(a, b procfs.Proc) int { return getDistance(a) - getDistance(b) })
	remainingCount := maxScannedDescriptors
	for _, candidate := range candidates {
		if count, err := candidate.FileDescriptorsLen(); err != nil || count == 0 || count > remainingCount {
			continue
		}
		descriptors, _ := candidate.FileDescriptors()
		remainingCount -= len(descriptors)
		isOnMount := func(descriptor uintptr) bool {
			device, err := readDeviceNumber(fmt.Sprintf("/proc/%d/fd/%d", candidate.PID, descriptor))
			return err == nil && device == open.device
		}
		if mayMatch(candidate, slices.DeleteFunc(descriptors, func(descriptor uintptr) bool { return !isOnMount(descriptor) }), open) {
			return true
		}
	}
	return false
}

func (t processTable) mayHold(processID int, open openDescription) bool {
	candidate, err := t.proc.Proc(processID)
	if err != nil {
		return !isGone(err)
	}
	descriptors, err := candidate.FileDescriptors()
	if err != nil {
		return !isGone(err)
	}
	return mayMatch(candidate, descriptors, open)
}

// mayMatch reports whether one of the descriptors of candidate belongs to open. In doubt it returns true.
func mayMatch(candidate procfs.Proc, descriptors []uintptr, open openDescription) bool {
	inodeNumber := strconv.FormatUint(open.inodeNumber, 10)
	for _, descriptor := range descriptors {
		info, err := candidate.FDInfo(fmt.Sprint(descriptor))
		if isGone(err) {
			continue
		}
		// Linux shows the inode number from 5.14.
		if err != nil || info.Ino == "" {
			return true
		}
		flags, _ := strconv.ParseUint(info.Flags, 8, 64)
		if info.Ino == inodeNumber && flags&syscall.O_ACCMODE == open.accessMode {
			return true
		}
	}
	return false
}

// isGone reports whether err means that a process has exited or a descriptor was closed.
func isGone(err error) bool { return errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ESRCH) }
