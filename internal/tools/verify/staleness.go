package verify

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
)

// probesPerBound is the number of calls of probeStaleness that a client makes in one staleness bound.
const probesPerBound = 256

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
