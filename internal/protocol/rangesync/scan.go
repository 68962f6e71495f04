package rangesync

import (
	"sort"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/protocol/coherence"
	"github.com/loxbridge/ringcache/internal/protocol/peer"
	"github.com/loxbridge/ringcache/internal/protocol/policy"
	"github.com/loxbridge/ringcache/internal/protocol/readahead"
)

// progressReport tells the coordinator of a listing that a client has reached the section at Start.
type progressReport struct {
	object.Query
	Start string
	// IsStalled means that the client waits for the section's view.
	IsStalled bool
}

var progressMethod = peer.Method[progressReport, peer.Empty]{Name: "progress"}

// scan is the read-ahead of one listing. Its coordinator is the worker that receives the listing's first page.
type scan struct {
	planner    *readahead.Planner
	progressAt clock.Time
}

// RecordProgress implements coherence.Planner. The first section starts nothing, so one page costs one LIST.
func (s *Syncer) RecordProgress(query object.Query, start string, isStalled bool) {
	if start != "" {
		progressMethod.NotifyOwner(s.network, query.HashSection(""), &progressReport{query, start, isStalled})
	}
}

func (s *Syncer) handleProgress(_ peer.Worker, report *progressReport, reply func(*peer.Empty, error)) {
	reply(&peer.Empty{}, nil)
	current := s.scans[report.Query]
	if current == nil {
		if !report.IsStalled {
			return
		}
		config := readahead.Config{
			Lifetime: s.engine.GetReadAheadLifetime(), Lead: s.timing.Lead, SectionPages: policy.ListingViewPages,
		}
		current = &scan{planner: readahead.NewPlanner(config)}
		s.scans[report.Query] = current
		defer s.expireScan(report.Query, current)
	}
	current.progressAt = s.network.Now()
	current.planner.RecordProgress(report.Start, report.IsStalled, current.progressAt)
	s.advanceScan(report.Query, current)
}

func (s *Syncer) expireScan(query object.Query, current *scan) {
	if remaining := s.timing.Staleness - s.network.Now().Sub(current.progressAt); remaining > 0 {
		s.network.AfterFunc(remaining, func() { s.expireScan(query, current) })
	} else {
		delete(s.scans, query)
	}
}

func (s *Syncer) advanceScan(query object.Query, current *scan) {
	for _, task := range current.planner.PlanTasks(s.network.Now()) {
		s.network.CountEvent("section_read_ahead")
		limit := task.PageLimit * s.engine.GetPageSize()
		plan := coherence.Plan{
			Section: object.Section{Query: query, Start: task.Start, End: task.End}, LastLimit: limit, ExpectedCount: limit,
		}
		s.engine.Open(&coherence.OpenRequest{Plan: plan, IsListedNext: true}, func(reply *coherence.OpenReply, err error) {
			if err != nil || (task.Start != "" && !object.IsEarlierEnd(task.Start, reply.End)) {
				current.planner.RecordFailure(task)
				return
			}
			// An existing view can start before the task.
			sampleKeys := reply.SampleKeys[sort.SearchStrings(reply.SampleKeys, task.Start+"\x00"):]
			result := readahead.Result{
				End: reply.End, PageCount: s.engine.CountPages(reply.EntryCount), SampleKeys: sampleKeys, Age: reply.Age,
			}
			if stepCount := len(sampleKeys) - 1; stepCount > 0 {
				result.SampledPages = float64((reply.EntryCount-1)*stepCount) / float64((len(reply.SampleKeys)-1)*s.engine.GetPageSize())
			}
			current.planner.RecordResult(task, result, s.network.Now())
			if s.scans[query] == current {
				s.advanceScan(query, current)
			}
		})
	}
}
