package coherence

import (
	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/protocol/span"
)

// This file finds the files that have changed under an immutable rule. A response is compared with every earlier source that
// its round replaces, and the round corrects the change like any other. None of it affects safety.

// promisedVersion is what a source has had for a file under an immutable rule.
type promisedVersion struct {
	_       struct{} `cbor:",toarray"`
	Path    object.Path
	Version object.Fingerprint
}

// promiseReport collects the promised versions of one worker, as far as they fit a message.
type promiseReport struct {
	versions []promisedVersion
	size     int
}

func (p *promiseReport) add(path object.Path, version object.Fingerprint) {
	if p.size += markerFieldBytes + len(path); p.size <= maxPartBytes {
		p.versions = append(p.versions, promisedVersion{Path: path, Version: version})
	}
}

// IsPromised reports whether a store request for path that started at startedAt has read it under its present immutable rule.
// It may run concurrently with hits.
func (e *environment) IsPromised(path object.Path, startedAt clock.Time) bool {
	rule := e.findExtendingRule(path, startedAt)
	return rule != nil && rule.IsImmutable
}

// selectImmutable returns the part of names that is under immutable rules.
func (e *environment) selectImmutable(names span.Set) (immutable span.Set) {
	if e.rules == nil {
		return nil
	}
	for part, rule := range getRuleRanges(e.rules, names.GetBounds()) {
		if rule != nil && rule.IsImmutable {
			immutable.Add(part)
		}
	}
	return names.Intersect(immutable...)
}

// checkPromise reports path if current, which is from a later store request, differs from its promised version.
func (e *environment) checkPromise(path object.Path, promised, current object.Fingerprint) {
	if promised != current {
		e.network.CountEvent("immutable_file_changed")
		if e.OnImmutableChange != nil {
			e.OnImmutableChange(path.Clone(), promised, current)
		}
	}
}

// takePromises returns the promised versions in names of this worker's entries, and of its views but except. It returns
// each once.
func (rr *roundRunner) takePromises(names span.Set, except *view) []promisedVersion {
	var report promiseReport
	if immutable := rr.selectImmutable(names); len(immutable) > 0 {
		rr.owner.takePromises(immutable, &report)
		rr.viewServer.takePromises(immutable, except, &report)
	}
	return report.versions
}

// checkPromises follows findConflicts. A source without a conflict is older than the response of r, or equal to it.
func (rr *roundRunner) checkPromises(r *round) {
	for _, promised := range r.promises {
		if !r.names.Contains(promised.Path) || r.conflicts.Contains(promised.Path) {
			continue
		}
		current := r.response.findVersion(promised.Path)
		if mayBeOmitted := r.view != nil && rr.config.ListingsOmitKeys; current.Exists() || !mayBeOmitted {
			rr.checkPromise(promised.Path, promised.Version, current.Fingerprint)
		}
	}
}
