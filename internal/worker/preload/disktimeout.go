package preload

import (
	"context"
	"time"

	"github.com/loxbridge/ringcache/internal/auth"
	"github.com/loxbridge/ringcache/internal/object"
)

const (
	// diskTimeout bounds one disk operation, not a call: a walk of a large cache can take longer.
	diskTimeout       = 30 * time.Second
	diskCheckInterval = time.Second
)

// withDiskTimeout returns a handler that fails while a disk operation has run for over diskTimeout. Such an operation
// cannot be interrupted, so serve continues in the background, with a cancelled context, until the disk responds.
func withDiskTimeout[Request, Response any](
	s *Service, serve func(context.Context, *auth.Key, Request) (Response, error),
) func(context.Context, *auth.Key, Request) (Response, error) {
	return func(ctx context.Context, caller *auth.Key, request Request) (Response, error) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		var response, noResponse Response
		done := make(chan error, 1)
		s.background.Go(func() {
			var err error
			response, err = serve(ctx, caller, request)
			done <- err
		})
		// A pause of the process ages its operations too, so the stall must show in two consecutive checks.
		for wasStalled := false; ; {
			select {
			case err := <-done:
				return response, err
			case <-time.After(diskCheckInterval):
			}
			stallTime := s.getDiskStallTime()
			if wasStalled && stallTime >= diskTimeout {
				return noResponse, object.ErrUnavailable.Withf("an operation on the disk of a worker's --cache-dir or --data-dir has not ended "+
					"within %v; the call may still take effect when that disk responds", stallTime.Truncate(time.Second))
			}
			wasStalled = stallTime >= diskTimeout
		}
	}
}
