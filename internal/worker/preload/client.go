package preload

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/native/router"
	"github.com/loxbridge/ringcache/internal/native/rpc"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/ring"
	"github.com/loxbridge/ringcache/internal/worker/prefixpolicy"
)

const (
	// A call that fails because a worker is down or busy is repeated, with a new ring, maxAttempts times.
	maxAttempts   = 60
	retryInterval = 500 * time.Millisecond
	// maxSelectionSize, in bytes of paths, keeps a call under the protocol's limits on size and elements.
	maxSelectionSize, selectionEntrySize = rpc.MaxRequestSize / 2, 20
)

func callMembers(
	ctx context.Context, members []ring.Member, call func(ctx context.Context, index int, address string) error,
) error {
	group, ctx := errgroup.WithContext(ctx)
	for index, member := range members {
		group.Go(func() error {
			if err := call(ctx, index, member.Address); err != nil {
				return fmt.Errorf("worker %s: %w", member.Address, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// errUnreachable is rpc.ErrDisconnected in a form that can be a result, and can cross the protocol.
var errUnreachable = &object.Error{Code: "WorkerUnreachable", Status: 503}

func toObjectError(err error) *object.Error {
	if errors.Is(err, rpc.ErrDisconnected) {
		return errUnreachable.Withf("%v", err)
	}
	return object.ToError(err)
}

func isRetryable(err error) bool {
	return errors.Is(err, rpc.ErrDisconnected) || errors.Is(err, errUnreachable) || errors.Is(err, rpc.ErrOverloaded) ||
		errors.Is(err, object.ErrNotOwner) || errors.Is(err, object.ErrThrottled) || errors.Is(err, native.ErrDraining)
}

// waitForNewRing gives the router retryInterval to refresh its ring.
func waitForNewRing(ctx context.Context, workers *router.Router) error {
	workers.RequestRefresh()
	return clock.Sleep(ctx, retryInterval)
}

func callWithRetries(ctx context.Context, workers *router.Router, call func(members []ring.Member) error) error {
	for attempt := 1; ; attempt++ {
		err := call(workers.Ring().Members)
		if !isRetryable(err) || attempt == maxAttempts {
			return err
		}
		if err := waitForNewRing(ctx, workers); err != nil {
			return err
		}
	}
}

// splitSelection returns parts that each fit in one call, and in one entry of the erasure log.
func splitSelection(selection Selection) (parts []Selection) {
	size, pathCount := maxSelectionSize, 0
	for index, path := range slices.Concat(selection.Prefixes, selection.Paths) {
		size += len(path) + selectionEntrySize
		if pathCount++; size > maxSelectionSize || pathCount > maxErasedPaths {
			parts, size, pathCount = append(parts, Selection{Zone: selection.Zone}), len(path), 1
		}
		if part := &parts[len(parts)-1]; index < len(selection.Prefixes) {
			part.Prefixes = append(part.Prefixes, path)
		} else {
			part.Paths = append(part.Paths, path)
		}
	}
	return parts
}

// GetUsage returns what the cluster caches under prefix, for the zone of workers. It needs read access, and makes no store request.
func GetUsage(ctx context.Context, workers *router.Router, prefix object.Path) (Usage, error) {
	results, err := collectUsage(ctx, workers, usageCall, func(current *ring.Ring) ([]ring.Member, any) {
		return current.Members, Selection{Prefixes: []object.Path{prefix}, Zone: workers.Zone()}
	})
	return sumResults(results), err
}

// collectUsage makes the call name to the members, and with the request, that plan returns for the current ring.
func collectUsage(
	ctx context.Context, workers *router.Router, name string, plan func(*ring.Ring) ([]ring.Member, any),
) (results []usageResult, err error) {
	err = callWithRetries(ctx, workers, func([]ring.Member) error {
		members, request := plan(workers.Ring())
		results = make([]usageResult, len(members))
		return callMembers(ctx, members, func(ctx context.Context, index int, address string) (err error) {
			results[index], err = native.CallMethod[usageResult](ctx, workers.GetRemote(address), name, request)
			return err
		})
	})
	return results, err
}

func callAnyWorker[Response any](ctx context.Context, workers *router.Router, name string, request any) (Response, error) {
	return callRandomMember(ctx, workers, name, request, native.CallMethod[Response])
}

// changePolicy repeats a lost call too, because its success fences the earlier attempts: see prefixpolicy.Store.UpdateForClient.
func changePolicy[Response any](ctx context.Context, workers *router.Router, name string, request any) (Response, error) {
	return callRandomMember(ctx, workers, name, request, native.CallFencingMutation[Response])
}

func callRandomMember[Response any](
	ctx context.Context, workers *router.Router, name string, request any, call func(context.Context, *native.Remote, string, any) (Response, error),
) (response Response, err error) {
	err = callWithRetries(ctx, workers, func(members []ring.Member) (err error) {
		response, err = call(ctx, workers.GetRemote(members[rand.N(len(members))].Address), name, request)
		return err
	})
	return response, err
}

// SetPinned pins or unpins prefixes on every worker. It needs a pin grant, and loads nothing.
func SetPinned(ctx context.Context, workers *router.Router, prefixes []object.Path, isPinned bool) error {
	if len(prefixes) > prefixpolicy.MaxPinCount {
		return object.ErrInvalidArgument.Withf("%d prefixes were given, the limit is %d", len(prefixes), prefixpolicy.MaxPinCount)
	}
	_, err := changePolicy[struct{}](ctx, workers, pinCall, pinRequest{prefixes, isPinned})
	return err
}

// ListPins returns the pinned prefixes that the caller may read.
func ListPins(ctx context.Context, workers *router.Router) ([]object.Path, error) {
	return callAnyWorker[[]object.Path](ctx, workers, listPinsCall, struct{}{})
}
