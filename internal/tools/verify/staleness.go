package verify

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
)

// probesPerBound is the number of calls of probeStaleness that a client makes in one staleness bound.
const probesPerBound = 256

// openProbeView makes setupStatCount misses, of which about half pay for a LIST. setupStatInterval spreads them over
// several of a worker's reports to range sync.
const setupStatCount, setupStatInterval = 16, 20 * time.Millisecond

// prepareProbeKeys has the probe keys cached in a view of their own, and then makes the ClassUnlisted keys stale.
func (s *Session) prepareProbeKeys(ctx context.Context) error {
	// A HEAD or GET of a new key needs the store anyway, so range sync counts only a native stat as a miss.
	index := slices.IndexFunc(s.config.Targets, func(target Target) bool { return target.router != nil })
	if index < 0 {
		return nil
	}
	reader := &client{Session: s, target: s.config.Targets[index], name: "setup"}
	// A GET whose bytes are not cached serves a direct write at once.
	keys := s.keys.byClass[ClassUnlisted]
	if err := runInParallel(ctx, s, keys, reader.get); err != nil {
		return err
	}
	if err := reader.openProbeView(ctx); err != nil {
		return err
	}
	return s.writeKeysDirectly(ctx, keys)
}

// openProbeView makes range sync open a view that starts at the probe keys, before any other key has had a miss. Later
// views end at its start. A view that also had keys of other clients would be refreshed after their prefix syncs, and
// would return direct writes early under any staleness bound.
func (c *client) openProbeView(ctx context.Context) error {
	return forEachKey(func(k key) error {
		if err := c.retry(ctx, func(ctx context.Context) error { return c.stat(ctx, k) }); err != nil {
			return err
		}
		return clock.Sleep(ctx, setupStatInterval)
	}, c.keys.byClass[ClassListed][:setupStatCount]...)
}

// writeQuietKeys changes each key of class in the store about once per staleness bound.
func (s *Session) writeQuietKeys(ctx, running context.Context, class KeyClass) {
	writer, keys := &client{Session: s, target: s.direct, name: "store/" + string(class)}, s.keys.byClass[class]
	for ; running.Err() == nil; _ = clock.Sleep(running, s.config.StalenessBound/time.Duration(len(keys))) {
		// The checker has recorded the outcome.
		if k := pickElement(keys...); rand.IntN(3) == 0 {
			_ = writer.delete(ctx, k)
		} else {
			_ = writer.put(ctx, k, object.WriteConditions{})
		}
	}
}

// probeStaleness reads keys whose cached versions only the staleness bound ends.
func (c *client) probeStaleness(ctx context.Context) Result {
	k, directory := pickElement(c.keys.byClass[ClassUnlisted]...), c.keys.getDirectory(ClassListed)
	switch choice := rand.IntN(8); {
	case choice == 0 && c.target.mount != nil:
		return Result{Operation: OperationReadDirectory, Class: ClassListed, Err: c.readDirectory(ctx, key{path: directory})}
	case choice == 0:
		duration, err := c.readPages(ctx, object.ListRequest{Prefix: directory, Delimiter: "/", MaxKeys: object.StorePageSize})
		return Result{Operation: OperationList, Class: ClassListed, Duration: duration, Err: err}
	case choice < 4 && c.target.router != nil:
		return Result{Operation: OperationStat, Class: k.class, Err: c.stat(ctx, k)}
	}
	return Result{Operation: OperationGet, Class: k.class, Err: c.get(ctx, k)}
}
