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

// memoryBudget bounds the memory of one kind of buffer, in bytes.
type memoryBudget struct {
	// description names the buffers in an error.
	description string
	keySize     int64
	timeout     time.Duration
	total       *semaphore.Weighted
	// byKeyID has a *semaphore.Weighted for each authenticated access key.
	byKeyID sync.Map
}

func newMemoryBudget(description string, size, keySize int64) *memoryBudget {
	return &memoryBudget{description: description, keySize: keySize, timeout: defaultBudgetTimeout, total: semaphore.NewWeighted(size)}
}

// acquire returns object.ErrThrottled if size bytes do not become available to keyID within the timeout.
func (b *memoryBudget) acquire(ctx context.Context, keyID string, size int64) (release func(), _ error) {
	ctx, cancel := context.WithTimeout(ctx, b.timeout)
	defer cancel()
	value, _ := b.byKeyID.LoadOrStore(keyID, semaphore.NewWeighted(b.keySize))
	share := value.(*semaphore.Weighted)
	if share.Acquire(ctx, size) == nil {
		if b.total.Acquire(ctx, size) == nil {
			return func() { b.total.Release(size); share.Release(size) }, nil
		}
		share.Release(size)
	}
	return nil, object.ErrThrottled.Withf("other %s have held the memory for this one of %d bytes for %v", b.description, size, b.timeout)
}
