package rangesync

import (
	"math"
	"slices"
	"sort"
	"strings"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/protocol/coherence"
	"github.com/loxbridge/ringcache/internal/protocol/peer"
	"github.com/loxbridge/ringcache/internal/protocol/policy"
	"github.com/loxbridge/ringcache/internal/protocol/span"
)

// A client that walks a tree lists a directory and then its subdirectories in order. Before one of those asks the store,
// it asks the worker that has listed the parent. That worker opens one recursive view of the next subdirectories, with
// their names as split keys, and replies when it is open. So no directory straddles two views, and no small LIST
// conflicts with the view.
//
// Python's os.walk first checks the subdirectories from the last to the first, which on a mount lists them.

type walkRequest struct {
	Directory object.Path
}

type walkReply struct {
	IsWalk bool
}

// subtreeShape describes the subtree of a directory. Its siblings are expected to be alike.
type subtreeShape struct {
	// EntryCount is 0 if it is unknown.
	EntryCount int
	// SplitPoints are relative to the directory.
	SplitPoints []splitPoint
}

// oversizedShape ends the views of a walk, until a subdirectory reports its shape.
var oversizedShape = subtreeShape{EntryCount: math.MaxInt32}

// splitPoint is a key with the expected number of entries before it.
type splitPoint struct {
	Key    string
	Offset int
}

const (
	// splitPointsPerPage is the resolution of a subtreeShape.
	splitPointsPerPage = 8
	// maxDescendingCount is the visits in descending order after which they are left to exploration.
	maxDescendingCount = 32
)

// shapeReport tells the parent of Directory that a client walks that subtree.
type shapeReport struct {
	Directory object.Path
	Shape     subtreeShape
}

var (
	walkMethod  = peer.Method[walkRequest, walkReply]{Name: "walk", IsBackground: true}
	shapeMethod = peer.Method[shapeReport, peer.Empty]{Name: "shape"}
)

// walk is the progress of the clients through the subdirectories of one directory.
type walk struct {
	engine *coherence.Engine
	query  object.Query
	// shape is that of one subdirectory.
	shape subtreeShape
	// A listing of a subdirectory from first to reach continues the walk, which has passed visitCount of them.
	first, reach string
	visitCount   int
	// descendingCount is the length of the current run of visits in descending order.
	descendingCount int
	// isOpening is true while a view is being opened, for which waiters wait.
	isOpening bool
	waiters   []func()
}

// getParent returns the listing that shows directory, which is not the root of a bucket.
func getParent(directory object.Path) object.Query {
	return object.Query{Prefix: directory[:strings.LastIndexByte(string(directory[:len(directory)-1]), '/')+1], Delimiter: "/"}
}

// getKeyBeforeDirectory returns a start-after key just before the directory key. It becomes the bound of a view, and so
// part of a continuation token, which holds only keys of up to object.MaxKeyLength bytes.
func getKeyBeforeDirectory(key string) string {
	const lastRune = "\U0010ffff"
	before := strings.TrimSuffix(key, "/") + "."
	if len(before)+len(lastRune) > object.MaxKeyLength {
		return before
	}
	return before + lastRune
}

// PrepareListing implements coherence.Planner. A worker whose listings are not parts of walks rarely asks.
func (s *Syncer) PrepareListing(directory object.Path, done func(isWalk bool)) {
	now, parent := s.network.Now(), getParent(directory)
	if !s.isListed(parent) || s.nonWalkCount.Get(now, s.timing.Lead) > policy.MaxNonWalkCount {
		done(false)
		return
	}
	hash, deadline := parent.HashSection(""), now.Add(s.timing.MaxWait)
	walkMethod.CallOwner(s.network, hash, &walkRequest{directory}, deadline, func(reply *walkReply, err error) {
		isWalk := err == nil && reply.IsWalk
		if !isWalk {
			s.nonWalkCount.Add(1, s.network.Now(), s.timing.Lead)
		}
		done(isWalk)
	})
}

// isListed reports whether query has a view of its first page. This worker shares the query's directory.
func (s *Syncer) isListed(query object.Query) bool {
	for info := range s.engine.FindViews(query, span.OfPath(query.Prefix), false) {
		if info.Query == query {
			return true
		}
	}
	return false
}

// findWalk returns the walk of the parent of subdirectory, or nil if this worker has not listed that.
func (s *Syncer) findWalk(subdirectory object.Path) *walk {
	parent := getParent(subdirectory)
	if w := s.walks[parent.Prefix]; w != nil {
		return w
	}
	w := &walk{engine: s.engine, query: parent}
	if len(w.getNext("", 1)) == 0 {
		return nil
	}
	s.walks[parent.Prefix] = w
	s.network.AfterFunc(s.timing.Staleness, func() { delete(s.walks, parent.Prefix) })
	return w
}

// getNext returns up to count subdirectories that follow key.
func (w *walk) getNext(key string, count int) []string {
	return w.engine.FindListedPrefixes(w.query, key, count)
}

// extendReach lets the walk skip one subdirectory after key, so that parallel clients need not arrive in order.
func (w *walk) extendReach(key string) {
	w.reach = max(w.reach, key)
	for _, next := range w.getNext(w.reach, 2) {
		w.reach = next
	}
}

func (w *walk) recordVisit(key string) {
	if key >= w.first || !slices.Contains(w.getNext(key, 1), w.first) {
		w.descendingCount = 0
	}
	w.descendingCount++
	if key <= w.first || key > w.reach {
		w.first, w.reach, w.visitCount = key, key, 0
	}
	w.visitCount++
	w.extendReach(key)
}

func (s *Syncer) handleWalk(_ peer.Worker, request *walkRequest, reply func(*walkReply, error)) {
	w, key := s.findWalk(request.Directory), request.Directory.Key()
	if w == nil {
		reply(&walkReply{}, nil)
		return
	}
	if !w.isOpening {
		w.recordVisit(key)
	}
	finish := func() { reply(&walkReply{IsWalk: true}, nil) }
	switch firstKey := w.getNext("", 1); {
	case w.isOpening && key > w.first && key <= w.reach:
		w.waiters = append(w.waiters, finish)
	case w.isOpening || len(firstKey) == 0:
		reply(&walkReply{}, nil)
	case w.visitCount >= policy.MinSampleCount && w.shape.EntryCount <= s.getMaxViewEntries():
		s.openSubtrees(w, key, finish)
	case w.descendingCount == policy.MinSampleCount && w.shape.EntryCount == 0:
		s.openSubtrees(w, firstKey[0], finish)
	case w.visitCount == 1 && len(w.getNext(key, 1)) == 0 && key != firstKey[0] && w.query.Prefix.Key() != "":
		// The directory was listed when its siblings were, so its parent has not seen the walk enter it.
		s.PrepareListing(w.query.Prefix, func(bool) { finish() })
	default:
		isStarting := key == firstKey[0] || (w.visitCount > 1 && w.visitCount < policy.MinSampleCount)
		reply(&walkReply{IsWalk: isStarting || (w.descendingCount > 1 && w.descendingCount < maxDescendingCount)}, nil)
	}
}

func (s *Syncer) handleShape(_ peer.Worker, report *shapeReport, reply func(*peer.Empty, error)) {
	reply(&peer.Empty{}, nil)
	w, key := s.findWalk(report.Directory), report.Directory.Key()
	if w == nil || w.isOpening {
		return
	}
	w.recordVisit(key)
	w.shape, w.visitCount = report.Shape, max(w.visitCount, policy.MinSampleCount)
	if len(w.getNext("", 2)) == 1 {
		s.reportShape(w)
	}
}

func (s *Syncer) getMaxViewEntries() int { return policy.MaxViewPages * s.engine.GetPageSize() }

// getSplitPoints divides consecutive subdirectories into few parts, of under entryLimit entries if it can.
func (w *walk) getSplitPoints(subdirectories []string, entryLimit int) (points []splitPoint) {
	var selected, previous splitPoint
	visit := func(key string, offset int) {
		if offset-selected.Offset >= entryLimit && previous.Offset > selected.Offset {
			points, selected = append(points, previous), previous
		}
		previous = splitPoint{key, offset}
	}
	for index, key := range subdirectories {
		visit(getKeyBeforeDirectory(key), index*w.shape.EntryCount)
		for _, inner := range w.shape.SplitPoints {
			if len(key)+len(inner.Key) <= object.MaxKeyLength {
				visit(key+inner.Key, index*w.shape.EntryCount+inner.Offset)
			}
		}
	}
	visit("", len(subdirectories)*w.shape.EntryCount)
	return points
}

// openSubtrees opens a view of the subdirectories from key on: one page while their size is unknown, and then a multiple
// of what the walk has passed.
func (s *Syncer) openSubtrees(w *walk, key string, done func()) {
	s.network.CountEvent("section_read_ahead")
	pageSize := s.engine.GetPageSize()
	plan := coherence.Plan{LastLimit: pageSize, ExpectedCount: pageSize}
	plan.Prefix, plan.Start = w.query.Prefix, getKeyBeforeDirectory(key)
	count := pageSize
	if w.shape.EntryCount > 0 {
		count = min(policy.MaxGrowthFactor*w.visitCount, s.getMaxViewEntries()/w.shape.EntryCount,
			policy.ListingViewPages*pageSize)
	}
	planned := append([]string{key}, w.getNext(key, count)...)
	if w.shape.EntryCount > 0 {
		if len(planned) > count {
			plan.End, planned = getKeyBeforeDirectory(planned[count]), planned[:count]
		}
		for _, point := range w.getSplitPoints(planned, pageSize) {
			plan.SplitKeys = append(plan.SplitKeys, point.Key)
		}
		plan.ExpectedCount = len(planned) * w.shape.EntryCount
		plan.InnerLimit, plan.LastLimit = policy.SubrangeLimitFactor*pageSize, policy.SubrangeLimitFactor*pageSize
	}
	w.isOpening, w.reach = true, planned[len(planned)-1]
	s.engine.Open(&coherence.OpenRequest{Plan: plan, IsListedNext: true}, func(reply *coherence.OpenReply, err error) {
		if err != nil {
			w.shape = oversizedShape
		} else if reply.EntryCount > 0 && reply.SampleKeys[0] > plan.Start { // An existing view can start earlier.
			s.recordSubtrees(w, planned, reply)
		}
		waiters := append(w.waiters, done)
		w.isOpening, w.waiters = false, nil
		for _, waiter := range waiters {
			waiter()
		}
	})
}

// recordSubtrees corrects the shape by the view of the planned subdirectories.
func (s *Syncer) recordSubtrees(w *walk, planned []string, reply *coherence.OpenReply) {
	if reply.End != "" {
		planned, w.reach = planned[:sort.SearchStrings(planned, reply.End)], reply.End
		w.extendReach(reply.End)
	}
	if len(planned) == 0 || strings.HasPrefix(reply.End, planned[0]) { // one subdirectory is too large for a view
		w.shape = oversizedShape
		return
	}
	w.visitCount += len(planned)
	measured := subtreeShape{EntryCount: max((reply.EntryCount+len(planned)-1)/len(planned), 1)}
	for _, point := range w.shape.SplitPoints {
		point.Offset = point.Offset * measured.EntryCount / w.shape.EntryCount
		measured.SplitPoints = append(measured.SplitPoints, point)
	}
	w.shape = measured
	if reply.End == "" {
		s.reportShape(w)
	}
}

func (s *Syncer) reportShape(w *walk) {
	subdirectories := w.getNext("", s.getMaxViewEntries())
	shape := subtreeShape{EntryCount: len(subdirectories) * w.shape.EntryCount}
	if w.query.Prefix.Key() == "" || shape.EntryCount > s.getMaxViewEntries() {
		return
	}
	for _, point := range w.getSplitPoints(subdirectories, s.engine.GetPageSize()/splitPointsPerPage) {
		shape.SplitPoints = append(shape.SplitPoints, splitPoint{point.Key[len(w.query.Prefix.Key()):], point.Offset})
	}
	shapeMethod.NotifyOwner(s.network, getParent(w.query.Prefix).HashSection(""), &shapeReport{w.query.Prefix, shape})
}
