package coherence

import (
	"slices"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/protocol/peer"
	"github.com/loxbridge/ringcache/internal/protocol/policy"
)

// home is the sharers and views of the directories that hash to this worker. It may have more than exist, never fewer.
type home struct {
	directories map[object.Path][]*memberRecord
	unchecked   expiryQueue[*memberRecord]
	// due has the records about which their workers are asked next, in one call each.
	due []*memberRecord
	// asksEarly means that the memory is full, and that those calls are about to start.
	asksEarly bool
}

// memberRecord says that a worker shares a directory, and which views it holds there.
type memberRecord struct {
	directory  object.Path
	worker     peer.Worker
	views      []ViewInfo
	recordedAt clock.Time
	// isDue means that the record is in the home's due records, or that its worker is being asked.
	isRemoved, isDue bool
}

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

// answerAsHome calls answer once this worker may answer from about directory (R10).
func (e *Engine) answerAsHome(from peer.Worker, directory object.Path, answer func(error)) {
	e.waitForOwnership(hashDirectory(directory), e.ownership.ownsDirectory, e.network.NewDeadline(), func(_ clock.Time, err error) {
		if err == nil && e.network.Ring.FindMember(from.Incarnation) == nil {
			err = object.ErrNotOwner
		}
		answer(err)
	})
}

func (e *Engine) handleRegister(from peer.Worker, request *registerRequest, reply func(*viewPage, error)) {
	e.answerAsHome(from, request.Directory, func(err error) {
		var views []*ViewInfo
		if err == nil {
			e.recordRegistration(request.Directory, from)
			for _, record := range e.home.directories[request.Directory] {
				for index := range record.views {
					views = append(views, &record.views[index])
				}
			}
		}
		reply(new(cutViewPage(views, request.AfterView)), err)
		e.evictDirectories()
	})
}

func (e *Engine) handlePublish(from peer.Worker, request *publishRequest, reply func(*publishReply, error)) {
	e.answerAsHome(from, request.Directory, func(err error) {
		if err != nil {
			reply(nil, err)
			return
		}
		if request.View != nil {
			e.recordPublished(request.View)
		}
		var sharers []peer.Worker
		for _, record := range slices.Concat(e.home.directories[request.Directory], e.home.directories[anyDirectory]) {
			if e.network.GetDepartureTime(record.worker) == 0 {
				sharers = append(sharers, record.worker)
			}
		}
		reply(&publishReply{sharers}, nil)
	})
}

// recordRegistration needs no memory per directory once that is full. A home cannot drop what its sharers keep, and they
// can have far more memory.
func (e *Engine) recordRegistration(directory object.Path, worker peer.Worker) {
	if e.directoryBytes*100 > e.config.MemoryLimit*policy.MaxDirectoryMemoryPercent {
		e.network.CountEvent("registration_merged")
		directory = anyDirectory
	}
	e.recordSharer(directory, worker)
}

func (e *Engine) recordSharer(directory object.Path, worker peer.Worker) *memberRecord {
	records := e.home.directories[directory]
	index := slices.IndexFunc(records, func(record *memberRecord) bool { return record.worker.Incarnation == worker.Incarnation })
	if index < 0 {
		index, records = len(records), append(records, &memberRecord{directory: directory, worker: worker})
		e.home.directories[directory] = records
		e.home.unchecked.push(records[index])
		e.directoryBytes += countDirectoryBytes(directory)
	}
	records[index].recordedAt = e.network.Now()
	return records[index]
}

func (e *Engine) recordPublished(info *ViewInfo) {
	record := e.recordSharer(getDirectory(info.Prefix), info.Holder)
	if !slices.ContainsFunc(record.views, func(other ViewInfo) bool { return other.Sequence == info.Sequence }) {
		record.views = append(record.views, *info)
	}
}

func (e *Engine) removeRecord(record *memberRecord) {
	record.isRemoved = true
	records := slices.DeleteFunc(e.home.directories[record.directory], func(other *memberRecord) bool {
		return other == record
	})
	e.home.directories[record.directory] = records
	if len(records) == 0 {
		delete(e.home.directories, record.directory)
	}
}

// checkRecord runs once per staleness for each record, and earlier when memory is full.
// It removes the record, or has its worker asked about it.
func (e *Engine) checkRecord(record *memberRecord) (isRemoved bool) {
	departedAt := e.network.GetDepartureTime(record.worker)
	switch {
	case record.isRemoved:
	case record.directory != anyDirectory && e.network.IsOwnedElsewhere(hashDirectory(record.directory)):
		e.removeRecord(record)
	case record.isDue:
	case departedAt == 0 && record.directory == anyDirectory:
		e.splitMergedRecord(record)
	case departedAt == 0:
		record.isDue, e.home.due = true, append(e.home.due, record)
		if len(e.home.due) == 1 {
			e.network.AfterFunc(e.timing.Lead, e.askAboutDueRecords)
		}
	case e.network.Now().Sub(departedAt) > e.getRetention(): // R9
		e.removeRecord(record)
	}
	if record.isRemoved {
		e.directoryBytes -= countDirectoryBytes(record.directory)
	}
	return record.isRemoved
}

// splitMergedRecord replaces a record of anyDirectory by its worker's registrations at this home, if one message has them.
func (e *Engine) splitMergedRecord(record *memberRecord) {
	if e.ownership.settled == nil {
		return
	}
	record.isDue = true
	askedAt, request := e.network.Now(), &reportRequest{Epoch: e.ownership.settled.Epoch}
	reportMethod.Call(e.network, record.worker, request, e.network.NewDeadline(), func(report *reportReply, err error) {
		record.isDue = false
		if err != nil || report.HasMore || record.recordedAt > askedAt { // R2
			return
		}
		e.removeRecord(record)
		for _, shared := range report.Directories {
			e.recordRegistration(shared, record.worker)
		}
	})
}

// checkOldestRecord runs checkRecord early, and has the due records asked about soon.
func (e *Engine) checkOldestRecord() {
	e.home.unchecked.expireOldest()
	if !e.home.asksEarly {
		e.home.asksEarly = true
		e.network.AfterFunc(e.timing.Margin/16, func() {
			e.home.asksEarly = false
			e.askAboutDueRecords()
		})
	}
}

// askAboutDueRecords asks one worker per event.
func (e *Engine) askAboutDueRecords() {
	if len(e.home.due) == 0 {
		return
	}
	worker, request := e.home.due[0].worker, reportRequest{}
	var records []*memberRecord
	e.home.due = slices.DeleteFunc(e.home.due, func(record *memberRecord) bool {
		isAsked := record.worker.Incarnation == worker.Incarnation && len(records) < policy.BatchSize
		if isAsked {
			records, request.Directories = append(records, record), append(request.Directories, record.directory)
		}
		return isAsked
	})
	askedAt, report := e.network.Now(), new(reportReply)
	e.collectReport(worker, request, report, func(err error) {
		for _, record := range records {
			record.isDue = false
		}
		if err == nil {
			e.reconcileRecords(records, report, askedAt)
		}
	})
	if len(e.home.due) > 0 {
		e.network.AfterFunc(0, e.askAboutDueRecords)
	}
}

// reconcileRecords replaces records by their worker's report, unless that can be older than a later registration or
// publication (R2).
func (e *Engine) reconcileRecords(records []*memberRecord, report *reportReply, askedAt clock.Time) {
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
		case isShared:
			record.views = views
		default:
			e.network.CountEvent("sharer_forgotten")
			e.removeRecord(record)
		}
	}
}

// acquireDirectories makes this worker the home of the directories that the settled epoch places on it (R10).
func (e *Engine) acquireDirectories() {
	o := &e.ownership
	settled := o.settled
	if o.rebuilt != nil && o.lastGain <= o.rebuilt.Epoch {
		o.rebuilt = settled
		return
	}
	finish := peer.Join(len(settled.Members), func(err error) {
		if err == nil && (o.rebuilt == nil || o.rebuilt.Epoch < settled.Epoch) {
			e.network.CountEvent("home_rebuilt")
			o.rebuilt = settled
			e.network.NotifyChange()
		}
	})
	for _, member := range peer.GetWorkers(settled.Ring) {
		e.acquireReport(member, settled, finish)
	}
}

// acquireReport asks one member until it answers. It fails once the ring has changed, whose settlement starts again.
func (e *Engine) acquireReport(member peer.Worker, settled *epoch, done func(error)) {
	report := new(reportReply)
	e.collectReport(member, reportRequest{Epoch: settled.Epoch}, report, func(err error) {
		switch {
		case err == nil:
			e.recordReport(member, report, settled)
		case e.network.Ring == settled.Ring && !e.network.IsStopped():
			e.network.AfterFunc(e.timing.Margin, func() { e.acquireReport(member, settled, done) })
			return
		}
		done(err)
	})
}

func (e *Engine) recordReport(member peer.Worker, report *reportReply, settled *epoch) {
	isGained := func(directory object.Path) bool {
		hash := hashDirectory(directory)
		return settled.owns(hash) && !e.ownership.ownsDirectory(hash)
	}
	for _, directory := range report.Directories {
		if isGained(directory) {
			e.recordRegistration(directory, member)
		}
	}
	for i := range report.Views {
		if isGained(getDirectory(report.Views[i].Prefix)) {
			e.recordPublished(&report.Views[i])
		}
	}
}
