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

// procTable is the processTable that reads /proc.
type procTable struct {
	proc procfs.FS
	// receiverScans admits one search for a receiver at a time, so that those cannot starve the other searches of CPU time.
	receiverScans *semaphore.Weighted
}

// newProcessTable uses /proc only if it belongs to the mount's PID namespace, in which requests name their threads.
func newProcessTable() processTable {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return noProcesses{}
	}
	self, err := proc.Self()
	if err != nil {
		return noProcesses{}
	}
	if status, err := self.NewStatus(); err != nil || len(status.NSpids) != 1 {
		return noProcesses{}
	}
	return procTable{proc, semaphore.NewWeighted(1)}
}

func (t procTable) find(threadID uint32) process {
	if threadID == unknownPID {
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
		return process{status.TGID, processRunning}
	}
	return process{status.TGID, readExitState(threadID)}
}

func readExitState(threadID uint32) processState {
	// stat shows an exit code of 0 to a reader that may not follow this link.
	_, accessErr := os.Readlink(fmt.Sprintf("/proc/%d/cwd", threadID))
	stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", threadID))
	fields := bytes.Fields(stat[bytes.LastIndexByte(stat, ')')+1:])
	if accessErr != nil || err != nil || len(fields) <= exitCodeIndex {
		return processUnknown
	}
	exitCode, err := strconv.ParseUint(string(fields[exitCodeIndex]), 10, 32)
	switch {
	case err != nil:
		return processUnknown
	case syscall.WaitStatus(exitCode).Signaled():
		return processKilled
	}
	return processExiting
}

// isInheritableBy reports whether a process is recent enough to have inherited the open.
func (d openDescription) isInheritableBy(stat procfs.ProcStat) bool {
	return time.Duration(stat.Starttime+1)*procTick >= time.Duration(d.openedAt)
}

// runScan returns undetermined if scan outlasts timeout.
func runScan(timeout time.Duration, scan func() presence) presence {
	result := make(chan presence, 1)
	go func() { result <- scan() }()
	select {
	case value := <-result:
		return value
	case <-time.After(timeout):
		return undetermined
	}
}

func (t procTable) findOpeningProcesses(closer process, open openDescription, otherOpens []openDescription, isFull bool) openingProcesses {
	if open.accessMode == syscall.O_RDONLY { // A creation in this mode looks like every reader, and otherOpens has none of those.
		return openingProcesses{undetermined, undetermined, undetermined}
	}
	result := openingProcesses{opener: undetermined}
	findIn := func(openingProcess process, timeout time.Duration) presence {
		if openingProcess.id == closer.id && closer.state != processRunning {
			return absent
		}
		return runScan(timeout, func() presence { return t.findInProcess(openingProcess.id, open, otherOpens) })
	}
	if open.opener.state != processUnknown {
		result.opener = findIn(open.opener, scanTimeout)
	}
	result.closer = result.opener
	if !closer.isSame(open.opener) {
		result.closer = findIn(closer, closerScanTimeout)
	}
	result.anyProcess = max(result.opener, result.closer)
	if !isFull {
		result.anyProcess = max(result.anyProcess, undetermined)
		return result
	}
	findInHeirs := func() presence { return t.findInHeirs(open, otherOpens) }
	// A descriptor that moves to another number or process can escape one scan. The close that ends the move is blocked,
	// so the second scan finds it.
	for _, scan := range []func() presence{findInHeirs, func() presence { return t.findInReceivers(open, otherOpens) }, findInHeirs} {
		if result.anyProcess == absent {
			result.anyProcess = runScan(scanTimeout, scan)
		}
	}
	return result
}

func (t procTable) findInAncestry(caller process, open openDescription) presence {
	if caller.state != processRunning {
		return undetermined
	}
	return runScan(scanTimeout, func() presence {
		for id := caller.id; id != 0; {
			stat, err := t.readStat(id)
			if err != nil {
				return undetermined
			}
			if !open.isInheritableBy(stat) {
				break
			}
			if result := t.findInProcess(id, open, nil); result != absent {
				return result
			}
			id = stat.PPID
		}
		return absent
	})
}

func (t procTable) readStat(processID int) (procfs.ProcStat, error) {
	candidate, err := t.proc.Proc(processID)
	if err != nil {
		return procfs.ProcStat{}, err
	}
	return candidate.Stat()
}

// findInHeirs searches the opener, and the processes that are recent enough to have inherited open.
func (t procTable) findInHeirs(open openDescription, otherOpens []openDescription) (result presence) {
	candidates, err := t.proc.AllProcs()
	if err != nil {
		return undetermined
	}
	for _, candidate := range candidates {
		stat, err := candidate.Stat()
		if err == nil && stat.VSize > 0 && (candidate.PID == open.opener.id || open.isInheritableBy(stat)) {
			result = max(result, t.findInProcess(candidate.PID, open, otherOpens))
		}
		if result == present {
			break
		}
	}
	return result
}

// findInReceivers searches processes of any age, which can have received open through a socket. It starts with the IDs
// nearest to the opener's, and skips those that it may not inspect or that exceed maxScannedDescriptors. Beside otherOpens
// it finds nothing, since a descriptor of an older process then more likely belongs to one of those.
func (t procTable) findInReceivers(open openDescription, otherOpens []openDescription) presence {
	ctx, cancel := context.WithTimeout(context.Background(), receiverQueueTimeout)
	defer cancel()
	if len(otherOpens) > 0 || t.receiverScans.Acquire(ctx, 1) != nil {
		return absent
	}
	defer t.receiverScans.Release(1)
	candidates, _ := t.proc.AllProcs()
	getDistance := func(candidate procfs.Proc) int {
		return max(candidate.PID-open.opener.id, open.opener.id-candidate.PID)
	}
	slices.SortFunc(candidates, func(a, b procfs.Proc) int { return getDistance(a) - getDistance(b) })
	remainingCount := maxScannedDescriptors
	for _, candidate := range candidates {
		count, err := candidate.FileDescriptorsLen()
		if err != nil || count == 0 || count > remainingCount {
			continue
		}
		remainingCount -= count
		if matchDescriptors(candidate, open) == present {
			return present
		}
	}
	return absent
}

// findInProcess returns undetermined for a match if the process can have one of otherOpens, which /proc shows alike.
func (t procTable) findInProcess(processID int, open openDescription, otherOpens []openDescription) presence {
	candidate, err := t.proc.Proc(processID)
	if err != nil {
		return toPresence(err)
	}
	result := matchDescriptors(candidate, open)
	mayHaveOther := func(other openDescription) bool {
		if other.inodeNumber != open.inodeNumber || other.accessMode != open.accessMode {
			return false
		}
		stat, err := candidate.Stat()
		return err != nil || other.opener.id == processID || other.isInheritableBy(stat)
	}
	if result == present && slices.ContainsFunc(otherOpens, mayHaveOther) {
		return undetermined
	}
	return result
}

// matchDescriptors searches candidate for a descriptor with the device, the inode and the access mode of open.
func matchDescriptors(candidate procfs.Proc, open openDescription) presence {
	descriptors, err := candidate.FileDescriptors()
	result := toPresence(err)
	for _, descriptor := range descriptors {
		device, err := readDeviceNumber(fmt.Sprintf("/proc/%d/fd/%d", candidate.PID, descriptor))
		if err != nil || device != open.device {
			result = max(result, toPresence(err))
			continue
		}
		info, err := candidate.FDInfo(fmt.Sprint(descriptor))
		if err != nil {
			result = max(result, toPresence(err))
			continue
		}
		flags, _ := strconv.ParseUint(info.Flags, 8, 64)
		switch {
		case info.Ino == "": // Linux shows the inode number from 5.14.
			result = undetermined
		case info.Ino == strconv.FormatUint(open.inodeNumber, 10) && flags&syscall.O_ACCMODE == open.accessMode:
			return present
		}
	}
	return result
}

// toPresence returns the result of a search that has found nothing and ended with err, which may be nil.
func toPresence(err error) presence {
	// The process has exited, or the descriptor was closed.
	if err == nil || errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ESRCH) {
		return absent
	}
	return undetermined
}
