package s3server

import (
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/loxbridge/ringcache/internal/auth"
	"github.com/loxbridge/ringcache/internal/object"
)

const expectedOwnerHeader, sourceOwnerHeader = "x-amz-expected-bucket-owner", "x-amz-source-expected-bucket-owner"

const (
	// ownerLifetime is how long the store's acceptance of an owner answers reads. From half of it on, one request renews it.
	ownerLifetime = 10 * time.Second
	// maxOwnerCount bounds the table, since a store that ignores the header accepts any text.
	maxOwnerCount, maxOwnerLength = 4096, 256
)

type bucketOwner struct{ bucket, owner string }

type ownerCheck struct {
	startedAt  time.Time
	isRenewing atomic.Bool
}

// ownerTable has the owners that the store has accepted. A hit has no store request that could carry the header.
type ownerTable struct {
	mutex  sync.RWMutex
	checks map[bucketOwner]*ownerCheck
}

// isAccepted returns false if the caller has to ask the store.
func (t *ownerTable) isAccepted(key bucketOwner, now time.Time) bool {
	t.mutex.RLock()
	check := t.checks[key]
	t.mutex.RUnlock()
	if check == nil {
		return false
	}
	age := now.Sub(check.startedAt)
	return age < ownerLifetime/2 || (age < ownerLifetime && check.isRenewing.Swap(true))
}

// record keeps the acceptance of a store request that started after startedAt, or removes an earlier one.
func (t *ownerTable) record(key bucketOwner, isAccepted bool, startedAt time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !isAccepted {
		delete(t.checks, key)
		return
	}
	if t.checks == nil || len(t.checks) >= maxOwnerCount {
		t.checks = map[bucketOwner]*ownerCheck{}
	}
	t.checks[bucketOwner{strings.Clone(key.bucket), strings.Clone(key.owner)}] = &ownerCheck{startedAt: startedAt}
}

// checkOwner has the store compare the owner of bucket with header, if the request has that. A write and a strict read always ask.
func (c *call) checkOwner(header, bucket string) error {
	key := bucketOwner{bucket, c.request.Headers.Get(header)}
	if key.owner == "" {
		return nil
	}
	if len(key.owner) > maxOwnerLength {
		return object.ErrInvalidArgument.Withf("%s has %d bytes, the limit is %d", header, len(key.owner), maxOwnerLength)
	}
	owners, now := &c.server.owners, c.exchange.ReceivedAt
	if operations[c.operation].access == auth.Read && !c.isStrict && owners.isAccepted(key, now) {
		return nil
	}
	_, err := c.queryStore(header, object.StoreQuery{Kind: object.QueryOwner, Path: object.NewPath(bucket, ""), Owner: key.owner})
	if err == nil || object.ToError(err).Status < object.ErrInternal.Status {
		owners.record(key, err == nil, now)
	}
	return err
}

// queryStore names the input that needs the query if the backend answers none.
func (c *call) queryStore(input string, query object.StoreQuery) (object.StoreAnswer, error) {
	if c.querier == nil {
		return object.StoreAnswer{}, object.ErrNotImplemented.Withf("%s is not implemented by this endpoint", input)
	}
	if err := query.Validate(); err != nil {
		return object.StoreAnswer{}, err
	}
	return c.querier.QueryStore(c.ctx, query)
}
