package s3server

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/loxbridge/ringcache/internal/object"
)

const (
	documentBudgetSize = 64 << 20
	// keyBudgetSize keeps the stalled requests of one access key from blocking the others.
	keyBudgetSize = documentBudgetSize / 4
	// defaultBudgetTimeout is below the read timeouts of common clients.
	defaultBudgetTimeout = 15 * time.Second
)

// documentBudget bounds the memory of XML request bodies, in bytes.
type documentBudget struct {
	timeout time.Duration
	total   *semaphore.Weighted
	// byKeyID has a *semaphore.Weighted for each authenticated access key.
	byKeyID sync.Map
}

func newDocumentBudget() *documentBudget {
	return &documentBudget{timeout: defaultBudgetTimeout, total: semaphore.NewWeighted(documentBudgetSize)}
}

// acquire returns object.ErrThrottled if size bytes do not become available to keyID within the timeout.
func (b *documentBudget) acquire(ctx context.Context, keyID string, size int64) (release func(), _ error) {
	ctx, cancel := context.WithTimeout(ctx, b.timeout)
	defer cancel()
	value, _ := b.byKeyID.LoadOrStore(keyID, semaphore.NewWeighted(keyBudgetSize))
	share := value.(*semaphore.Weighted)
	if share.Acquire(ctx, size) == nil {
		if b.total.Acquire(ctx, size) == nil {
			return func() { b.total.Release(size); share.Release(size) }, nil
		}
		share.Release(size)
	}
	return nil, object.ErrThrottled.Withf("other XML request bodies have held the memory for this one of %d bytes for %v", size, b.timeout)
}
