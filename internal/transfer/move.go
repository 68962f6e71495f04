package transfer

import (
	"context"
	"crypto/rand"
	"errors"
	"math"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/loxbridge/ringcache/client"
	"github.com/loxbridge/ringcache/internal/clientrouter"
	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
)

const (
	pairParallelism = 32
	// maxCopyAttempts bounds the move of a source that other clients keep overwriting.
	maxCopyAttempts = 3
)

// Mover copies and moves objects within the store. Copy and Move check all pairs with CheckPairs before the first
// request, write commit markers last, and start no further request after a failure.
type Mover struct {
	Client *client.Client
	// RetryDelays are the delays before each repetition of a step that has failed transiently and is safe to repeat.
	RetryDelays []time.Duration
	// RequestTimeout, unless it is 0, bounds each step other than a copy and a deletion, which can copy to the trash.
	// Their durations grow with the object.
	RequestTimeout time.Duration
	// AllowUnconditionalDelete omits the check, before the first copy, that the workers will delete a source. On a store
	// without a conditional DELETE they do so only with --allow-unconditional-writes, and a write of a source between its
	// comparison and its deletion is lost.
	AllowUnconditionalDelete bool
	// SkipAbsentSources makes Copy leave out a source that does not exist, instead of failing.
	SkipAbsentSources bool
	// ListedMarkers has the version of each source that is a commit marker of a listed tree. The copy of another version
	// fails with object.ErrVersionChanged.
	ListedMarkers map[object.Path]object.Fingerprint
	// GetRetention, unless it is nil, returns the retention with which Move deletes a source that it has copied.
	GetRetention func(*Result) client.Retention
	// CheckClaim, unless it is nil, says that the caller of Move has claimed the destinations and found them absent. It must
	// succeed before each copy and after the last. A copy that would replace a file fails with ErrDestinationExists.
	CheckClaim func(context.Context) error
}

// Result is the state of one pair when Mover.Copy or Mover.Move has returned.
type Result struct {
	Pair
	// SourceInfo is the version that Move has copied.
	SourceInfo object.Info
	// CopyETag is zero unless the destination is known to have been written.
	CopyETag object.ETag
	// IsSourceDeleted is false after a successful Move if the source was overwritten after its copy, and so was kept.
	IsSourceDeleted bool
	// WasSourceAbsent is true if another client has removed the source between its copy and its deletion.
	WasSourceAbsent bool
	// copiedAt is the Last-Modified of the copy, or 0 if it is unknown.
	copiedAt int64
	// retention is that of the deletion of the source.
	retention client.Retention
	// err is the failure of the pair's last step.
	err error
}

// MayHaveChanged is false only if neither object of the pair has been changed.
func (r *Result) MayHaveChanged() bool {
	return !r.CopyETag.IsZero() || r.IsSourceDeleted || errors.Is(r.err, object.ErrInternal)
}

// Copy copies the version of each source that the store holds. It returns one result per pair, also with an error.
func (m *Mover) Copy(ctx context.Context, pairs []Pair) ([]*Result, error) {
	results := newResults(pairs)
	if err := CheckPairs(pairs); err != nil {
		return results, err
	}
	return results, runStages(groupForWriting(NewMarkerOrder(m.Client), results, (*Result).getDestination), func(result *Result) error {
		err := m.copyObject(ctx, result, func() (client.Version, error) {
			if listed, isListed := m.ListedMarkers[result.Source]; isListed {
				return copyListedMarker(ctx, m.Client, result.Pair, listed)
			}
			return m.Client.Copy(ctx, result.Destination, result.Source)
		})
		if m.SkipAbsentSources {
			return ignoreNotFound(err)
		}
		return err
	})
}

// Deletion is one path of Mover.Delete.
type Deletion struct {
	Path      object.Path
	Retention client.Retention
}

// Delete deletes any version of each path, commit markers first. It returns one result per path, also with an error.
func (m *Mover) Delete(ctx context.Context, deletions []Deletion) ([]*Result, error) {
	results := make([]*Result, len(deletions))
	for index, deletion := range deletions {
		results[index] = &Result{Pair: Pair{Source: deletion.Path}, retention: deletion.Retention}
	}
	return results, runDeletions(NewMarkerOrder(m.Client), results, func(result *Result) error {
		err := m.Client.DeleteWith(ctx, result.Source, client.DeleteOptions{Retention: result.retention})
		result.IsSourceDeleted = err == nil
		return err
	})
}

// Move copies every source, and then deletes exactly the versions that it has copied, commit markers first. So a failure
// leaves one of the two trees complete. It returns one result per pair, also with an error. The error matches
// object.ErrVersionChanged if a source was overwritten before each attempt to copy it, or if a commit marker was
// written after its copy, which ends the deletions of the files that it may publish.
func (m *Mover) Move(ctx context.Context, pairs []Pair) ([]*Result, error) {
	results, order := newResults(pairs), NewMarkerOrder(m.Client)
	err := CheckPairs(pairs)
	if err == nil {
		err = m.checkSourcesAreMutable(ctx, pairs)
	}
	if err == nil && len(pairs) > 0 && !m.AllowUnconditionalDelete {
		err = m.checkDeletion(ctx, pairs[0].Source)
	}
	if err == nil {
		err = runStages(groupForWriting(order, results, (*Result).getDestination), func(result *Result) error {
			return m.copyCurrentVersion(ctx, result)
		})
	}
	if err == nil {
		err = m.checkClaim(ctx)
	}
	if err != nil {
		return results, err
	}
	lowestStage := math.MaxInt
	for _, pair := range pairs {
		lowestStage = min(lowestStage, order.GetStage(pair.Source))
	}
	watch := newMarkerWatch(m, order, pairs)
	err = runDeletions(order, results, func(result *Result) error {
		if err := watch.checkPublishers(ctx, result.Source); err != nil {
			return err
		}
		err := m.deleteCopiedVersion(ctx, result)
		if err == nil && !result.IsSourceDeleted && order.GetStage(result.Source) > lowestStage {
			return object.ErrVersionChanged.Withf("the commit marker was rewritten after its copy, so it and its files have not been deleted")
		}
		return err
	})
	if err == nil {
		err = watch.checkAll(ctx)
	}
	return results, err
}

// checkSourcesAreMutable keeps a move from leaving a copy whose source an immutable rule then retains.
func (m *Mover) checkSourcesAreMutable(ctx context.Context, pairs []Pair) error {
	sources := make([]object.Path, len(pairs))
	for index, pair := range pairs {
		sources[index] = pair.Source
	}
	if m.RequestTimeout != 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, m.RequestTimeout)
		defer cancel()
	}
	found, err := clientrouter.Get(m.Client).FindImmutablePath(ctx, sources...)
	if found != "" {
		return object.ErrAccessDenied.Withf("s3://%s is under an immutable rule, so nothing has been moved", found)
	}
	return err
}

func runDeletions(order MarkerOrder, results []*Result, step func(*Result) error) error {
	return runStages(groupForDeleting(order, results, (*Result).getSource), step)
}

func newResults(pairs []Pair) []*Result {
	results := make([]*Result, len(pairs))
	for index, pair := range pairs {
		results[index] = &Result{Pair: pair}
	}
	return results
}

func (r *Result) getSource() object.Path      { return r.Source }
func (r *Result) getDestination() object.Path { return r.Destination }

// PairError is the failure of one pair.
type PairError struct {
	Pair
	Err error
}

func (e *PairError) Error() string { return string(e.Source) + ": " + e.Err.Error() }
func (e *PairError) Unwrap() error { return e.Err }

// runStages does not cancel the steps in flight after a failure, which would leave their outcomes unknown.
func runStages(stages [][]*Result, step func(*Result) error) error {
	for _, stage := range stages {
		var group errgroup.Group
		var hasFailed atomic.Bool
		group.SetLimit(pairParallelism)
		for _, result := range stage {
			group.Go(func() error {
				if hasFailed.Load() {
					return nil
				}
				if result.err = step(result); result.err != nil {
					hasFailed.Store(true)
					return &PairError{result.Pair, result.err}
				}
				return nil
			})
		}
		if err := group.Wait(); err != nil {
			return err
		}
	}
	return nil
}

// checkDeletion deletes an absent key beside source, and returns the refusal of workers whose store ignores conditions on
// DELETE, which names --allow-unconditional-writes. Any other failure is left to the deletion of source.
func (m *Mover) checkDeletion(ctx context.Context, source object.Path) error {
	absent := source + object.Path(rand.Text())
	err := m.runIdempotent(ctx, func(ctx context.Context) error {
		err := m.Client.DeleteIf(ctx, absent, object.WriteConditions{IfMatch: `"0"`})
		if errors.Is(err, object.ErrNotImplemented) {
			return m.Client.Delete(ctx, absent)
		}
		return err
	})
	if errors.Is(err, object.ErrNotImplemented) {
		return err
	}
	return nil
}

func (m *Mover) copyObject(ctx context.Context, result *Result, send func() (client.Version, error)) error {
	return m.retry(ctx, isUnapplied, func() error {
		copied, err := send()
		if err == nil {
			result.CopyETag, result.copiedAt = copied.ETag, copied.LastModified
		}
		return err
	})
}

func (m *Mover) copyCurrentVersion(ctx context.Context, result *Result) error {
	needsAbsence := m.CheckClaim != nil && !isDirectoryMarker(result.Destination)
	for range maxCopyAttempts {
		var replaced object.Fingerprint
		err := m.runIdempotent(ctx, func(ctx context.Context) (err error) {
			result.SourceInfo, err = m.headCurrentVersion(ctx, result.Source)
			if err != nil || isDirectoryMarker(result.Destination) {
				return err
			}
			// Another move may have copied the destination and be about to delete it. That move has synced it.
			replaced, err = m.Client.Stat(ctx, result.Destination)
			return ignoreNotFound(err)
		})
		if needsAbsence && replaced.Exists() {
			return ErrDestinationExists
		}
		options := client.CopyOptions{SourceETag: result.SourceInfo.ETag, ReplacedETag: replaced.ETag, KeptProperties: client.AllProperties}
		if listed, isListed := m.ListedMarkers[result.Source]; err == nil && isListed {
			if listed != result.SourceInfo.Fingerprint {
				return errMarkerRewritten
			}
			options.Attributes = result.SourceInfo.Attributes.WithoutStoreHeaders()
		}
		if err == nil {
			err = m.copyObject(ctx, result, func() (client.Version, error) {
				if err := m.checkClaim(ctx); err != nil {
					return client.Version{}, err
				}
				if needsAbsence {
					return m.copyIfAbsent(ctx, result.Pair, options)
				}
				return m.Client.CopyIf(ctx, result.Destination, result.Source, options)
			})
		}
		if err == nil && m.CheckClaim != nil && (result.copiedAt == 0 || !result.CopyETag.IsSinglePart()) {
			m.readCopyTime(ctx, result)
		}
		if !errors.Is(err, object.ErrPreconditionFailed) {
			return err
		}
	}
	return object.ErrVersionChanged.Withf("the source was overwritten before each of %d attempts to copy it", maxCopyAttempts)
}

// deleteCopiedVersion has the worker compare Last-Modified and the attributes, because the store compares only the ETag.
// It does not repeat a DELETE whose outcome is unknown, which could remove the same bytes if they have been moved back.
func (m *Mover) deleteCopiedVersion(ctx context.Context, result *Result) error {
	if m.GetRetention != nil {
		result.retention = m.GetRetention(result)
	}
	path, etag := result.Source, result.SourceInfo.ETag
	err := m.retry(ctx, isUnapplied, func() error {
		return deleteIfMatch(ctx, m.Client, path, etag, client.DeleteOptions{Retention: result.retention, IfSameWrite: result.SourceInfo})
	})
	confirm := func(ctx context.Context) error { return confirmOwnDeletion(ctx, m.Client, path, etag) }
	if errors.Is(err, object.ErrInternal) && m.runIdempotent(ctx, confirm) == nil {
		err = nil
	}
	if errors.Is(err, object.ErrPreconditionFailed) {
		return nil
	}
	result.WasSourceAbsent = errors.Is(err, object.ErrNotFound)
	err = ignoreNotFound(err)
	result.IsSourceDeleted = err == nil
	return err
}

func (m *Mover) headCurrentVersion(ctx context.Context, path object.Path) (object.Info, error) {
	if err := m.Client.Sync(ctx, path); err != nil {
		return object.Info{}, err
	}
	return m.Client.Head(ctx, path)
}

func ignoreNotFound(err error) error {
	if errors.Is(err, object.ErrNotFound) {
		return nil
	}
	return err
}

func isUnapplied(err error) bool {
	return errors.Is(err, object.ErrThrottled) || errors.Is(err, object.ErrUnavailable)
}

func (m *Mover) limitRequest(ctx context.Context) (context.Context, context.CancelFunc) {
	if m.RequestTimeout == 0 {
		return ctx, func() {}
	}
	return context.WithTimeout(ctx, m.RequestTimeout)
}

// runIdempotent runs step within RequestTimeout, and repeats it after an unknown outcome too.
func (m *Mover) runIdempotent(ctx context.Context, step func(context.Context) error) error {
	ctx, cancel := m.limitRequest(ctx)
	defer cancel()
	isTransient := func(err error) bool { return isUnapplied(err) || errors.Is(err, object.ErrInternal) }
	return m.retry(ctx, isTransient, func() error { return step(ctx) })
}

func (m *Mover) retry(ctx context.Context, canRetry func(error) bool, step func() error) error {
	err := step()
	for _, delay := range m.RetryDelays {
		if !canRetry(err) || clock.Sleep(ctx, delay) != nil {
			break
		}
		err = step()
	}
	return err
}
