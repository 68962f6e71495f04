package coherence

import (
	"slices"

	"github.com/tidwall/btree"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/protocol/peer"
	"github.com/loxbridge/ringcache/internal/protocol/policy"
)

// home records the sharers and views of the directories that hash to this worker, and confirms their commit markers.
type home struct {
	*environment
	sharer *sharer
	rounds *roundRunner
	memory *memoryManager

	// directories may have more sharers and views than exist. For a directory of the rebuilt epoch, it never has fewer (R10).
	directories map[object.Path][]*memberRecord
	// unchecked has every record of directories, and removed ones until their next check. recordBytes is their memory.
	unchecked   expiryQueue[*memberRecord]
	recordBytes int64
	// due has the records about which their workers are asked next, in one call each.
	due []*memberRecord
	// queriesEarly means that the memory is full, and that those calls are about to start.
	queriesEarly bool

	// markers has a present version only for a directory that this worker has owned since it recorded that (R14).
	// idleMarkers has exactly the same records, and markerBytes is their memory.
	markers     btree.Map[object.Path, *markerRecord]
	idleMarkers expiryQueue[*markerRecord]
	markerBytes int64
	// markerDirectoryBytes is the memory of the registrations that the records hold. It counts a shared one for each record.
	markerDirectoryBytes int64
}

func (h *home) initialize(e *Engine) {
	*h = home{environment: e.environment, sharer: &e.sharer, rounds: &e.rounds, memory: &e.memory, directories: map[object.Path][]*memberRecord{}}
	h.unchecked = newExpiryQueue(h.network, h.getRetention(), h.checkRecord)
	h.idleMarkers = newExpiryQueue(h.network, h.config.MarkerRetention/2, h.expireMarkerRecord)
	confirmMethod.Handle(h.network, h.handleConfirm)
	registerMethod.Handle(h.network, h.handleRegister)
	publishMethod.Handle(h.network, h.handlePublish)
}

func (h *home) addStats(stats *Stats) {
	stats.DirectoryCount += len(h.directories)
	stats.EntryBytes += h.recordBytes + h.markerBytes
}

func (h *home) getRecordBytes() int64 { return h.recordBytes }

// memberRecord says that a worker shares a directory, and which views it holds there.
type memberRecord struct {
	directory  object.Path
	worker     peer.Worker
	views      []ViewInfo
	recordedAt clock.Time
	// isDue means that the record is in the home's due records, or that its worker is being asked.
	isRemoved, isDue bool
	// checkInterval is the number of checks from one question to the next, or 0 for one. skippedCount is those since the last.
	checkInterval, skippedCount uint8
}

// maxCheckInterval bounds how long a worker stays a target of rounds after it has stopped sharing a directory. In a large ring,
// every worker shares hundreds of directories for good (journal/peer-reports.md).
// With the expiry of a registration, it must fit in the 8 periods after which an unused cluster is idle.
const maxCheckInterval = 3

// anyDirectory is the directory of a record that makes its worker a sharer of all directories of the home (R11).
const anyDirectory object.Path = ""

// publishRequest publishes View, unless that is nil, and asks for the sharers of Directory (R3).
type publishRequest struct {
	Directory object.Path
	View      *ViewInfo
}

type publishReply struct {
	Sharers []peer.Worker
}

var publishMethod = peer.Method[publishRequest, publishReply]{Name: "publish"}

// waitUntilHome calls answer once this worker may answer from about directory (R10).
func (h *home) waitUntilHome(from peer.Worker, directory object.Path, answer func(error)) {
	h.waitForOwnership(hashDirectory(directory), h.ownership.ownsDirectory, h.network.NewDeadline(), func(_ clock.Time, err error) {
		if err == nil && h.network.Ring.FindMember(from.Incarnation) == nil {
			err = object.ErrNotOwner
		}
		answer(err)
	})
}

func (h *home) handleRegister(from peer.Worker, request *registerRequest, reply func(*viewPage, error)) {
	h.waitUntilHome(from, request.Directory, func(err error) {
		var views []*ViewInfo
		if err == nil {
			h.recordRegistration(request.Directory, from)
			for _, record := range h.directories[request.Directory] {
				for index := range record.views {
					views = append(views, &record.views[index])
				}
			}
		}
		reply(new(cutViewPage(views, request.AfterView)), err)
		h.memory.evictDirectories()
	})
}

func (h *home) handlePublish(from peer.Worker, request *publishRequest, reply func(*publishReply, error)) {
	h.waitUntilHome(from, request.Directory, func(err error) {
		if err != nil {
			reply(nil, err)
			return
		}
		if request.View != nil {
			h.recordPublished(request.View)
		}
		var sharers []peer.Worker
		for _, record := range slices.Concat(h.directories[request.Directory], h.directories[anyDirectory]) {
			if h.network.GetDepartureTime(record.worker) == 0 {
				sharers = append(sharers, record.worker)
			}
		}
		reply(&publishReply{sharers}, nil)
	})
}

// recordRegistration needs no memory per directory once that is full. A home cannot drop what its sharers keep, and they
// can have far more memory.
func (h *home) recordRegistration(directory object.Path, worker peer.Worker) {
	if h.memory.areDirectoriesAbovePercent(policy.MaxDirectoryMemoryPercent) {
		h.network.CountEvent("registration_merged")
		directory = anyDirectory
	}
	h.recordSharer(directory, worker)
}

func (h *home) recordSharer(directory object.Path, worker peer.Worker) *memberRecord {
	records := h.directories[directory]
	index := slices.IndexFunc(records, func(record *memberRecord) bool { return record.worker.Incarnation == worker.Incarnation })
	if index < 0 {
		index, records = len(records), append(records, &memberRecord{directory: directory, worker: worker})
		h.directories[directory] = records
		h.unchecked.push(records[index])
		h.recordBytes += countDirectoryBytes(directory)
	}
	records[index].recordedAt, records[index].checkInterval = h.network.Now(), 0
	return records[index]
}

func (h *home) recordPublished(info *ViewInfo) {
	record := h.recordSharer(getDirectory(info.Prefix), info.Server)
	if !slices.ContainsFunc(record.views, func(other ViewInfo) bool { return other.Sequence == info.Sequence }) {
		record.views = append(record.views, *info)
	}
}

func (h *home) removeRecord(record *memberRecord) {
	record.isRemoved = true
	records := slices.DeleteFunc(h.directories[record.directory], func(other *memberRecord) bool {
		return other == record
	})
	h.directories[record.directory] = records
	if len(records) == 0 {
		delete(h.directories, record.directory)
	}
}

// checkRecord runs once per staleness for each record, and earlier when memory is full.
// It removes the record, or has its worker asked about it.
func (h *home) checkRecord(record *memberRecord) (isRemoved bool) {
	departedAt := h.network.GetDepartureTime(record.worker)
	switch {
	case record.isRemoved:
	case record.directory != anyDirectory && h.network.IsOwnedElsewhere(hashDirectory(record.directory)):
		h.removeRecord(record)
	case record.isDue:
	case departedAt == 0 && record.directory == anyDirectory:
		h.splitMergedRecord(record)
	case departedAt == 0 && record.skippedCount+1 < record.checkInterval:
		record.skippedCount++
	case departedAt == 0:
		record.isDue, record.skippedCount, h.due = true, 0, append(h.due, record)
		if len(h.due) == 1 {
			h.network.AfterFunc(h.timing.Lead, h.queryDueRecords)
		}
	case h.network.Now().Sub(departedAt) > h.getRetention(): // R9
		h.removeRecord(record)
	}
	if record.isRemoved {
		h.recordBytes -= countDirectoryBytes(record.directory)
	}
	return record.isRemoved
}

// splitMergedRecord replaces a record of anyDirectory by its worker's registrations at this home, if one message has them.
func (h *home) splitMergedRecord(record *memberRecord) {
	if h.ownership.settled == nil {
		return
	}
	record.isDue = true
	askedAt, request := h.network.Now(), &reportRequest{Epoch: h.ownership.settled.Epoch}
	reportMethod.Call(h.network, record.worker, request, h.network.NewDeadline(), func(report *reportReply, err error) {
		record.isDue = false
		if err != nil || report.HasMore || record.recordedAt > askedAt { // R2
			return
		}
		h.removeRecord(record)
		for _, shared := range report.Directories {
			h.recordRegistration(shared, record.worker)
		}
	})
}

// checkOldestRecord runs checkRecord early, and has the due records asked about soon, unless the home has few records.
func (h *home) checkOldestRecord() {
	if len(h.unchecked.items) <= h.config.PageSize {
		return
	}
	h.unchecked.items[0].value.checkInterval = 0
	h.unchecked.expireOldest()
	if !h.queriesEarly {
		h.queriesEarly = true
		h.network.AfterFunc(h.timing.Margin/16, func() {
			h.queriesEarly = false
			h.queryDueRecords()
		})
	}
}

// queryDueRecords asks one worker per event.
func (h *home) queryDueRecords() {
	if len(h.due) == 0 {
		return
	}
	worker, request := h.due[0].worker, reportRequest{}
	var records []*memberRecord
	h.due = slices.DeleteFunc(h.due, func(record *memberRecord) bool {
		isAsked := record.worker.Incarnation == worker.Incarnation && len(records) < policy.BatchSize
		if isAsked {
			records, request.Directories = append(records, record), append(request.Directories, record.directory)
		}
		return isAsked
	})
	askedAt, report := h.network.Now(), new(reportReply)
	h.collectReport(worker, request, report, func(err error) {
		for _, record := range records {
			record.isDue = false
		}
		if err == nil {
			h.reconcileRecords(records, report, askedAt)
		}
	})
	if len(h.due) > 0 {
		h.network.AfterFunc(0, h.queryDueRecords)
	}
}

// reconcileRecords replaces records by their worker's report, unless that can be older than a later registration or
// publication (R2).
func (h *home) reconcileRecords(records []*memberRecord, report *reportReply, askedAt clock.Time) {
	reported := map[object.Path][]ViewInfo{}
	for _, directory := range report.Directories {
		reported[directory] = nil
	}
	for _, info := range report.Views {
		directory := getDirectory(info.Prefix)
		reported[directory] = append(reported[directory], info)
	}
	for _, record := range records {
		switch views, isShared := reported[record.directory]; {
		case record.isRemoved:
		case record.recordedAt > askedAt:
		case isShared && len(views) > 0: // Each new sharer would watch a view that is gone.
			record.views, record.checkInterval = views, 0
		case isShared: // A directory with few sharers is cheap to check.
			limit := uint8(min(len(h.directories[record.directory]), maxCheckInterval))
			record.views, record.checkInterval = nil, min(max(2*record.checkInterval, 1), limit)
		default:
			h.network.CountEvent("sharer_forgotten")
			h.removeRecord(record)
		}
	}
}
