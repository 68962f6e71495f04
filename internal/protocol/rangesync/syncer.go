// Package rangesync decides which ranges get a view before a client asks for it. It is a state machine without I/O, and
// affects only speed and cost.
//
// Owners report samples of their misses to the coordinator of the path's top-level prefix. It lists a few pages at the
// samples, and each page whose predicted misses cost more than its LIST pays for further ones. The samples are the split
// keys of that parallel listing, so the directory structure does not matter. A view that has proven its worth has its
// neighbors listed, which follows readers in either key order, and small views are merged when they are due.
package rangesync

import (
	"math/rand/v2"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/protocol/coherence"
	"github.com/loxbridge/ringcache/internal/protocol/peer"
	"github.com/loxbridge/ringcache/internal/protocol/policy"
	"github.com/loxbridge/ringcache/internal/store/scheduler"
)

// missReport goes from an owner to the coordinator of a query.
type missReport struct {
	object.Query
	// Samples are keys of the misses, and Cost is that of all misses.
	Samples []string
	Cost    float64
	// LatencyBoundCost is the part of Cost whose callers are latency-bound.
	LatencyBoundCost float64
	// IsScarce means that the sender's store requests for the prefix wait for longer than a LIST takes.
	IsScarce bool
	count    int
}

var (
	missMethod = peer.Method[missReport, peer.Empty]{Name: "misses"}
	viewMethod = peer.Method[coherence.ViewReport, coherence.ViewDecision]{Name: "demand", IsBackground: true}
)

// Methods lists this package's calls, for decoding.
var Methods = []peer.Descriptor{missMethod, viewMethod, progressMethod, walkMethod, shapeMethod}

// Syncer is the coherence.Planner of one worker, and the coordinator of some prefixes and listings.
type Syncer struct {
	network *peer.Network
	store   scheduler.Store
	engine  *coherence.Engine
	timing  policy.Timing
	random  *rand.Rand

	unsent       map[object.Query]*missReport
	unsentOrder  []*missReport
	coordinators map[object.Query]*coordinator
	scans        map[object.Query]*scan
	walks        map[object.Path]*walk
	// nonWalkCount is the recent calls of walkMethod that found no walk.
	nonWalkCount policy.DecayingSum
	pinKeeper
}

// New returns a Syncer that does nothing until Start.
func New(network *peer.Network, store scheduler.Store) *Syncer {
	return &Syncer{
		network: network, store: store, random: rand.New(rand.NewPCG(uint64(network.Self.Incarnation), 0)),
		unsent: map[object.Query]*missReport{}, coordinators: map[object.Query]*coordinator{}, scans: map[object.Query]*scan{},
		walks: map[object.Path]*walk{},
	}
}

// Start registers the calls of a Syncer that is the planner of engine.
func (s *Syncer) Start(engine *coherence.Engine) {
	s.engine, s.timing = engine, engine.GetTiming()
	missMethod.Handle(s.network, s.handleMisses)
	viewMethod.Handle(s.network, s.handleView)
	progressMethod.Handle(s.network, s.handleProgress)
	walkMethod.Handle(s.network, s.handleWalk)
	shapeMethod.Handle(s.network, s.handleShape)
}

// RecordMiss implements coherence.Planner.
func (s *Syncer) RecordMiss(path object.Path, kind coherence.MissKind) {
	query, cost := object.Query{Prefix: path.TopPrefix()}, s.engine.GetMissWeight(path, kind)
	if query.Prefix.Key() == "" {
		query.Delimiter = "/" // keys with a slash belong to other top-level prefixes
	}
	if kind == coherence.ListingMiss {
		cost *= policy.ListCost
	}
	if path.Key() == "" || cost == 0 {
		return
	}
	s.addSample(query, path.Key(), cost)
	if kind == coherence.LatencyBoundMiss {
		s.unsent[query].LatencyBoundCost += cost
	}
}

func (s *Syncer) addSample(query object.Query, key string, cost float64) {
	report := s.unsent[query]
	if report == nil {
		report = &missReport{Query: query}
		s.unsent[query], s.unsentOrder = report, append(s.unsentOrder, report)
		if len(s.unsentOrder) == 1 {
			interval := policy.GetReportInterval(len(s.network.Ring.Members))
			// Every worker reports to one coordinator, which the reports alone can overload.
			s.network.AfterFunc(max(min(s.network.ScaleTimeout(interval), s.timing.MaxWait/2), interval), s.sendReports)
		}
	}
	report.count++
	report.Cost += cost
	if len(report.Samples) < policy.ReportSampleCount {
		report.Samples = append(report.Samples, key)
	} else if index := s.random.IntN(report.count); index < policy.ReportSampleCount {
		report.Samples[index] = key
	}
}

func (s *Syncer) sendReports() {
	for _, report := range s.unsentOrder {
		estimate := s.store.GetEstimate(report.Prefix)
		report.IsScarce = estimate.IsScarce && estimate.QueueDelay > estimate.PageLatency
		missMethod.NotifyOwner(s.network, report.Prefix.Hash(), report)
	}
	clear(s.unsent)
	s.unsentOrder = nil
}

func (s *Syncer) handleMisses(_ peer.Worker, report *missReport, reply func(*peer.Empty, error)) {
	reply(&peer.Empty{}, nil)
	if s.network.Ring == nil {
		return
	}
	maxCount := policy.MaxCoordinatorPages * s.engine.GetPageSize() / len(s.network.Ring.Members)
	if s.coordinators[report.Query] != nil || report.Prefix.Key() == "" || len(s.coordinators) <= maxCount {
		s.getCoordinator(report.Query).addMisses(report)
		return
	}
	s.network.CountEvent("range_widened")
	for _, key := range report.Samples {
		s.addSample(object.Query{Prefix: report.GetPath("")}, key, report.Cost/float64(len(report.Samples)))
	}
}

// ReportView implements coherence.Planner.
func (s *Syncer) ReportView(report *coherence.ViewReport, apply func(*coherence.ViewDecision)) {
	viewMethod.CallOwner(s.network, report.Prefix.Hash(), report, s.network.Now().Add(report.RefreshDelay+s.timing.Lead), func(reply *coherence.ViewDecision, err error) {
		if err == nil {
			apply(reply)
		}
	})
}

func (s *Syncer) handleView(_ peer.Worker, report *coherence.ViewReport, reply func(*coherence.ViewDecision, error)) {
	if s.network.Ring == nil {
		reply(nil, object.ErrNotOwner)
		return
	}
	c := s.getCoordinator(report.Query)
	decide := func(isMerged bool) {
		reply(&coherence.ViewDecision{ListCost: c.getListCost(), IsMerged: isMerged}, nil)
	}
	if report.RefreshDelay > 0 {
		c.recordDueView(&dueView{report, decide})
		return
	}
	c.readAhead(report)
	decide(false)
}
