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

// RemoveCopies undoes a Move with CheckClaim that has failed before its last copy, so that it can be repeated. It leaves the
// destination kept, which existed before. It removes nothing if the failure shows that another client writes the destinations
// or removes the sources: that can be a move without a claim, which relies on an equal copy.
func (m *Mover) RemoveCopies(ctx context.Context, results []*Result, kept object.Path) error {
	isUncopied := func(result *Result) bool { return result.CopyETag.IsZero() }
	showsOtherClient := func(result *Result) bool {
		return errors.Is(result.err, ErrDestinationExists) || errors.Is(result.err, object.ErrNotFound)
	}
	if !slices.ContainsFunc(results, isUncopied) || slices.ContainsFunc(results, showsOtherClient) {
		return nil
	}
	var copies []*Result
	for _, result := range results {
		if result.MayHaveChanged() && result.Destination != kept {
			copied := *result
			if isUncopied(result) { // Its outcome is unknown, and only the source's ETag can identify it.
				copied.CopyETag = result.SourceInfo.ETag
			}
			copies = append(copies, &copied)
		}
	}
	return runStages(groupForDeleting(NewMarkerOrder(m.Client), copies, (*Result).getDestination), func(result *Result) error {
		return m.retry(ctx, isUnapplied, func() error {
			err := m.runIdempotent(ctx, func(ctx context.Context) error {
				_, err := statCurrentVersion(ctx, m.Client, result.Source)
				return err
			})
			if err == nil {
				err = m.checkClaim(ctx)
			}
			if err == nil {
				err = DeleteVersion(ctx, m.Client, result.Destination, result.CopyETag, object.RetainDefault)
			}
			if errors.Is(err, object.ErrPreconditionFailed) {
				return nil
			}
			return err
		})
	})
}
