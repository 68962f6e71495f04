package coherence

import (
	"github.com/tidwall/btree"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/protocol/peer"
	"github.com/loxbridge/ringcache/internal/ring"
)

// reportRequest asks a member what it has in Directories, which are few. Without any, it asks for the directories whose
// home the sender is in Epoch, which is settled.
type reportRequest struct {
	Directories []object.Path
	Epoch       uint64
	// AfterDirectory and AfterView are the ends of the previous pages.
	AfterDirectory object.Path
	AfterView      viewID
}

// reportReply includes the registrations and views whose own calls are unanswered (R10).
type reportReply struct {
	Directories []object.Path
	viewPage
}

var errEpochOutdated = object.ErrNotOwner.Withf("a later epoch is settled")

var reportMethod = peer.Method[reportRequest, reportReply]{Name: "report", IsBulk: true}

func (s *sharer) handleReport(from peer.Worker, request *reportRequest, reply func(*reportReply, error)) {
	var directories []object.Path
	var views []*ViewInfo
	size, hasMoreDirectories := 0, false
	addRegistration := func(r *registration) {
		hasMoreDirectories = size >= maxPartBytes
		if r.directory > request.AfterDirectory && !hasMoreDirectories {
			directories, size = append(directories, r.directory), size+len(r.directory)
		}
		for _, v := range r.views {
			views = append(views, &v.ViewInfo)
		}
	}
	sendReport := func() {
		report := &reportReply{directories, cutViewPage(views, request.AfterView)}
		report.HasMore = report.HasMore || hasMoreDirectories
		reply(report, nil)
	}
	if len(request.Directories) > 0 {
		for _, directory := range request.Directories {
			if r, ok := s.registrations.Get(directory); ok {
				addRegistration(r)
			}
		}
		sendReport()
		return
	}
	// The sender asks again for the later epoch. A slow member that answered every outdated request would never catch up.
	if settled := s.ownership.settled; settled != nil && request.Epoch < settled.Epoch {
		reply(nil, errEpochOutdated)
		return
	}
	// Without the epoch's ring, the report has every directory and every watch.
	rebuilt := s.ownership.findEpoch(request.Epoch)
	registrations := &s.registrations
	if rebuilt != nil {
		s.indexHomes(rebuilt.Ring)
		registrations = s.homes.getRegistrations(from.Incarnation)
	}
	for _, r := range registrations.Scan {
		addRegistration(r)
	}
	for incarnation, server := range s.servers.Scan {
		if rebuilt != nil && rebuilt.FindMember(incarnation) != nil {
			continue
		}
		for _, w := range server.watches {
			if w.closedAt == 0 && (rebuilt == nil || w.registration.home == from.Incarnation) {
				s.network.CountEvent("watch_reported")
				views = append(views, &w.ViewInfo)
			}
		}
	}
	sendReport()
}

// homeIndex has the registrations by their homes in one ring. After a removal, every member asks for its own.
type homeIndex struct {
	ring   *ring.Ring
	byHome map[ring.Incarnation]*btree.Map[object.Path, *registration]
}

func (h *homeIndex) add(r *registration) {
	if h.ring != nil {
		r.home = h.ring.GetOwner(r.hash).Incarnation
		h.getRegistrations(r.home).Set(r.directory, r)
	}
}

func (h *homeIndex) remove(r *registration) {
	if h.ring != nil {
		h.getRegistrations(r.home).Delete(r.directory)
	}
}

func (h *homeIndex) getRegistrations(home ring.Incarnation) *btree.Map[object.Path, *registration] {
	if h.byHome[home] == nil {
		h.byHome[home] = new(btree.Map[object.Path, *registration])
	}
	return h.byHome[home]
}

// indexHomes keeps an index for placement during the next staleness.
func (s *sharer) indexHomes(placement *ring.Ring) {
	if s.homes.ring == placement {
		return
	}
	s.homes = homeIndex{placement, map[ring.Incarnation]*btree.Map[object.Path, *registration]{}}
	for _, r := range s.registrations.Scan {
		s.homes.add(r)
	}
	s.network.AfterFunc(s.timing.Staleness, func() {
		if s.homes.ring == placement {
			s.homes = homeIndex{}
		}
	})
}
