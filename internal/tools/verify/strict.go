package verify

import (
	"context"
	"math/rand/v2"

	"github.com/loxbridge/ringcache/internal/object"
)

// The strict operations.
const (
	OperationStrictStat Operation = "strict stat"
	OperationStrictGet  Operation = "strict get"
	OperationStrictList Operation = "strict list"
)

// readStrictly avoids the classes of keys that test the staleness bound, because it would reveal their direct writes.
func (c *client) readStrictly(ctx context.Context) Result {
	k := c.keys.pickKey(60, ClassHot, ClassHot, ClassWide)
	switch choice := rand.IntN(100); {
	case choice < 25:
		duration, err := c.readPages(ctx, object.ListRequest{
			Prefix: c.keys.getDirectory(k.class), Delimiter: pickElement("", "/"), MaxKeys: pickElement(3, 100, object.StorePageSize),
		})
		return Result{Operation: OperationStrictList, Class: k.class, Duration: duration, Err: err}
	case choice < 60:
		return Result{Operation: OperationStrictStat, Class: k.class, Err: c.stat(ctx, k)}
	}
	return Result{Operation: OperationStrictGet, Class: k.class, Err: c.get(ctx, k)}
}
