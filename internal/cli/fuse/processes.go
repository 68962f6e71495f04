package fuse

import "github.com/loxbridge/ringcache/internal/clock"

// processTable supplies what FUSE omits from a FLUSH: whether the closer is dying, and whether a duplicate remains.
type processTable interface {
	// find returns the process of a thread that is waiting for the reply to a request.
	find(threadID uint32) process
	// findOpeningProcesses searches for the descriptors of open that remain after a close by closer. otherOpens are the other opens
	// of the path. The caller blocks every other FLUSH of the path meanwhile. Without isFull, only the opener and closer are searched.
	findOpeningProcesses(closer process, open openDescription, otherOpens []openDescription, isFull bool) openingProcesses
	// findInAncestry searches caller and its ancestors for a descriptor of open.
	findInAncestry(caller process, open openDescription) presence
}

type processState uint8

const (
	// processUnknown is the state of a process in another PID namespace, or of one that the mount may not inspect.
	processUnknown processState = iota
	processRunning
	processExiting
	// processKilled is an exit by a signal, which includes a crash.
	processKilled
)

// process is the sender of a request.
type process struct {
	id    int
	state processState
}

// isSame is false if either process is unknown.
func (p process) isSame(other process) bool { return p.id != unknownPID && p.id == other.id }

// openDescription identifies the descriptors of one open. Another open of the file in the same mode matches too.
type openDescription struct {
	opener      process
	openedAt    clock.Time
	inodeNumber uint64
	accessMode  uint64
	// device is that of the mount.
	device uint64
}

// presence is the result of a search for a descriptor. The result for several processes is the maximum.
type presence uint8

const (
	absent presence = iota
	// undetermined means that the search has failed or timed out, or that its match may belong to another open.
	undetermined
	present
)

// openingProcesses tells which processes have a descriptor of an open.
type openingProcesses struct{ opener, closer, anyProcess presence }

// noProcesses is the processTable of a mount that cannot see its callers.
type noProcesses struct{}

func (noProcesses) find(uint32) process { return process{} }

func (noProcesses) findOpeningProcesses(process, openDescription, []openDescription, bool) openingProcesses {
	return openingProcesses{undetermined, undetermined, undetermined}
}

func (noProcesses) findInAncestry(process, openDescription) presence { return undetermined }
