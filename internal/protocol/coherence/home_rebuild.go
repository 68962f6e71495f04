package coherence

import (
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/protocol/peer"
)

// acquireDirectories makes this worker the home of the directories that the settled epoch places on it (R10).
func (h *home) acquireDirectories() {
	o := &h.ownership
	settled := o.settled
	if o.rebuilt != nil && o.lastGain <= o.rebuilt.Epoch {
		o.rebuilt = settled
		return
	}
	finish := peer.Join(len(settled.Members), func(err error) {
		if err == nil && (o.rebuilt == nil || o.rebuilt.Epoch < settled.Epoch) {
			h.network.CountEvent("home_rebuilt")
			o.rebuilt = settled
			h.network.NotifyChange()
		}
	})
	for _, member := range peer.GetWorkers(settled.Ring) {
		h.acquireReport(member, settled, finish)
	}
}

// acquireReport asks one member until it answers. It fails once the ring has changed, whose settlement starts again.
func (h *home) acquireReport(member peer.Worker, settled *epoch, done func(error)) {
	report := new(reportReply)
	h.collectReport(member, reportRequest{Epoch: settled.Epoch}, report, func(err error) {
		switch {
		case err == nil:
			h.recordReport(member, report, settled)
		case h.network.Ring == settled.Ring && !h.network.IsStopped():
			h.network.AfterFunc(h.timing.Margin, func() { h.acquireReport(member, settled, done) })
			return
		}
		done(err)
	})
}

func (h *home) recordReport(member peer.Worker, report *reportReply, settled *epoch) {
	isGained := func(directory object.Path) bool {
		hash := hashDirectory(directory)
		return settled.owns(hash) && !h.ownership.ownsDirectory(hash)
	}
	for _, directory := range report.Directories {
		if isGained(directory) {
			h.recordRegistration(directory, member)
		}
	}
	for i := range report.Views {
		if isGained(getDirectory(report.Views[i].Prefix)) {
			h.recordPublished(&report.Views[i])
		}
	}
}

// collectReport adds the pages of a member's report to collected, from the position of request on.
func (h *home) collectReport(member peer.Worker, request reportRequest, collected *reportReply, done func(error)) {
	reportMethod.Call(h.network, member, new(request), h.network.NewDeadline(), func(page *reportReply, err error) {
		if err == nil {
			collected.Directories = append(collected.Directories, page.Directories...)
			collected.Views = append(collected.Views, page.Views...)
		}
		if err != nil || !page.HasMore {
			done(err)
			return
		}
		request.AfterView = getLastID(collected.Views)
		if count := len(page.Directories); count > 0 {
			request.AfterDirectory = page.Directories[count-1]
		}
		h.collectReport(member, request, collected, done)
	})
}
