package sidecar

import (
	"cmp"

	"golang.org/x/sync/errgroup"

	"github.com/loxbridge/ringcache/internal/clientrouter"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/readhistory"
	"github.com/loxbridge/ringcache/internal/transfer"
)

const checkParallelism = 32

var errUnreadVersion = object.ErrVersionChanged.Withf(
	"the last read of the file missed a direct write, so nothing has been deleted: read the file again first")

// recordResults ends the reads of the paths that a copy or a deletion has acted on in the store.
func (s *session) recordResults(results []*transfer.Result) {
	for _, result := range results {
		if result.IsSourceDeleted || !result.CopyETag.IsZero() {
			s.server.history.RecordWrite(result.Source, object.ETag{})
			s.server.history.RecordWrite(result.Destination, result.CopyETag)
		}
	}
}

// checkDeletions returns the deletion of each of paths, with retention unless that is the default. It returns a
// *transfer.PairError if the last read of one of them has missed the version in the store.
func (s *session) checkDeletions(paths []object.Path, retention object.Retention) ([]transfer.Deletion, error) {
	cluster, deletions := readhistory.Workers{Router: clientrouter.Get(s.cache)}, make([]transfer.Deletion, len(paths))
	group, ctx := errgroup.WithContext(s.ctx)
	group.SetLimit(checkParallelism)
	for index, path := range paths {
		group.Go(func() error {
			verdict, err := s.server.history.CheckDelete(ctx, cluster, path)
			if err == nil && verdict == readhistory.Refuse {
				err = errUnreadVersion
			}
			if err != nil {
				return &transfer.PairError{Pair: transfer.Pair{Source: path}, Err: err}
			}
			deletions[index] = transfer.Deletion{Path: path, Retention: cmp.Or(retention, verdict.GetRetention())}
			return nil
		})
	}
	return deletions, group.Wait()
}
