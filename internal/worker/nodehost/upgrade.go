package nodehost

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/native/rpc"
	"github.com/loxbridge/ringcache/internal/ring"
)

const (
	// The members of a ring of an earlier format, which cannot share one with this release, are
	// asked memberQueryInterval apart, since the first answer usually ends the search.
	memberQueryInterval, memberQueryTimeout = 2 * time.Millisecond, time.Second
)

// checkFormat accepts a document of an earlier format once none of its members runs. Replacing it earlier would be
// safe, but would let the first worker of a rolling update stop the whole cluster.
func (d *DocumentStore) checkFormat(ctx context.Context, document ring.Document) error {
	if document.FormatVersion == ring.FormatVersion {
		return nil
	}
	if document.FormatVersion < 1 || document.FormatVersion > ring.FormatVersion {
		return fmt.Errorf("format_version is %d, expected %d", document.FormatVersion, ring.FormatVersion)
	}
	group, groupContext := errgroup.WithContext(ctx)
	for _, member := range document.Members {
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(groupContext, memberQueryTimeout)
			defer cancel()
			remote := native.NewRemote(member.Address, d.Dial)
			defer remote.Close()
			_, err := remote.GetRing(ctx)
			if mismatch, ok := errors.AsType[*rpc.VersionError](err); ok {
				return fmt.Errorf("worker %q at %s runs an earlier release (ring format %d and protocol version %d, expected %d and %d): "+
					"stop every worker, then start this release",
					member.ID, member.Address, document.FormatVersion, mismatch.Version, ring.FormatVersion, rpc.FormatVersion)
			}
			return nil
		})
		if clock.Sleep(groupContext, memberQueryInterval) != nil {
			break
		}
	}
	return group.Wait()
}
