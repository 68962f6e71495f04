package transfer

import (
	"context"
	"errors"
	"slices"

	"github.com/loxbridge/ringcache/client"
	"github.com/loxbridge/ringcache/internal/object"
)

// ErrDestinationExists is the failure of a move with Mover.CheckClaim whose destination another client has written.
var ErrDestinationExists = errors.New("another client has written the destination")

func (m *Mover) checkClaim(ctx context.Context) error {
	if m.CheckClaim == nil {
		return nil
	}
	return m.CheckClaim(ctx)
}

// copyIfAbsent copies under the condition that the destination is absent. On a store that has no such condition, a version
// that the copy replaces goes to the trash.
func (m *Mover) copyIfAbsent(ctx context.Context, pair Pair, options client.CopyOptions) (client.Version, error) {
	conditional := options
	conditional.IfAbsent = true
	version, err := m.Client.CopyIf(ctx, pair.Destination, pair.Source, conditional)
	if errors.Is(err, object.ErrNotImplemented) {
		options.Retention = object.RetainReplaced
		return m.Client.CopyIf(ctx, pair.Destination, pair.Source, options)
	}
	if errors.Is(err, object.ErrInternal) {
		if repeated, ok := m.replaceEqualCopy(ctx, pair, options); ok {
			return repeated, nil
		}
	}
	return version, err
}

// replaceEqualCopy follows a copy of unknown outcome. A destination with the source's ETag can also be another client's write
// with other tags, so it is copied again, which loses no bytes.
func (m *Mover) replaceEqualCopy(ctx context.Context, pair Pair, options client.CopyOptions) (_ client.Version, ok bool) {
	var current object.Fingerprint
	err := m.runIdempotent(ctx, func(ctx context.Context) (err error) {
		current, err = statCurrentVersion(ctx, m.Client, pair.Destination)
		return err
	})
	if err != nil || current.ETag != options.SourceETag || m.checkClaim(ctx) != nil {
		return client.Version{}, false
	}
	options.ReplacedETag = current.ETag
	version, err := m.Client.CopyIf(ctx, pair.Destination, pair.Source, options)
	return version, err == nil
}

// readCopyTime sets result.copiedAt after a multipart copy, whose response has no Last-Modified of the store. A failure only keeps
// RemoveCopies from removing that copy.
func (m *Mover) readCopyTime(ctx context.Context, result *Result) {
	ctx, cancel := m.limitRequest(ctx)
	defer cancel()
	if current, err := m.Client.Stat(ctx, result.Destination); err == nil && current.ETag == result.CopyETag {
		result.copiedAt = current.LastModified
	}
}

// RemoveCopies undoes a Move with CheckClaim that has failed before its last copy, so that it can be repeated. It leaves the
// destination kept, which existed before, and any copy of unknown outcome, which it cannot tell from another client's write.
//
// It removes nothing if that is the copy of a commit marker, which the store can still apply. Nor does it if the failure shows
// that another client writes the destinations or removes the sources: that can be a move without a claim, which relies on an
// equal copy. It stops with ErrDestinationExists at a copy that another client has replaced.
func (m *Mover) RemoveCopies(ctx context.Context, results []*Result, kept object.Path) error {
	order := NewMarkerOrder(m.Client)
	isUncopied := func(result *Result) bool { return result.CopyETag.IsZero() }
	needsCopies := func(result *Result) bool {
		isUnknownMarker := isUncopied(result) && result.MayHaveChanged() && order.GetStage(result.Destination) > 0
		return isUnknownMarker || errors.Is(result.err, ErrDestinationExists) || errors.Is(result.err, object.ErrNotFound)
	}
	if !slices.ContainsFunc(results, isUncopied) || slices.ContainsFunc(results, needsCopies) {
		return nil
	}
	var copies []*Result
	for _, result := range results {
		if !isUncopied(result) && result.Destination != kept {
			copies = append(copies, new(*result))
		}
	}
	return runStages(groupForDeleting(order, copies, (*Result).getDestination), func(result *Result) error {
		err := m.retry(ctx, isUnapplied, func() error { return m.removeCopy(ctx, result) })
		if errors.Is(err, object.ErrPreconditionFailed) {
			return ErrDestinationExists
		}
		return err
	})
}

// removeCopy returns object.ErrPreconditionFailed if the destination has another ETag or a later Last-Modified than the copy.
func (m *Mover) removeCopy(ctx context.Context, result *Result) error {
	var current object.Info
	err := m.runIdempotent(ctx, func(ctx context.Context) (err error) {
		if _, err = statCurrentVersion(ctx, m.Client, result.Source); err != nil {
			return err
		}
		current, err = m.headCurrentVersion(ctx, result.Destination)
		return ignoreNotFound(err)
	})
	if err != nil || !current.Exists() {
		return err
	}
	if current.ETag != result.CopyETag || current.LastModified > result.copiedAt {
		return object.ErrPreconditionFailed
	}
	if err := m.checkClaim(ctx); err != nil {
		return err
	}
	return ignoreNotFound(deleteIfMatch(ctx, m.Client, result.Destination, current.ETag, client.DeleteOptions{IfSameWrite: current}))
}
