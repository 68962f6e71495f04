package timeouts

import (
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
)

func TestTimeoutsAreInOrder(t *testing.T) {
	// s3ClientReadTimeout is the default of the AWS CLI and boto3.
	const s3ClientReadTimeout = time.Minute
	settlementTimeout := clock.AddDrift(StoreLease)
	for _, order := range []struct {
		requirement     string
		shorter, longer time.Duration
	}{
		{"a poll that has waited for an idle connection renews the lease", IdleStoreConnection + ControlRequest, StoreLease},
		{"a worker without the store leaves the ring before it fails its misses", settlementTimeout, StoreReconnect},
		{"the longest takeover includes a detection and the settlement timeout", UsualTakeover + settlementTimeout, LongestTakeover},
		{"a paused successor is removed before its verdict times out", UsualTakeover, SuccessorVerdict},
		{"a client has time for the owner after a relay and refusals", Relay + OverloadRetry + LongestTakeover, ClientRetry},
		{"a takeover does not start a keep-alive response", UsualTakeover + settlementTimeout, S3KeepAlive},
		{"an S3 client receives a byte before its read timeout", 2 * S3KeepAlive, s3ClientReadTimeout},
		{"a request can reconnect to the store after the longest takeover", LongestTakeover + StoreReconnect, Request},
		{"a sync reports its own error before the write gives it up", Request, WriteSync},
		{"an S3 client receives the error of a sync", WriteSync, s3ClientReadTimeout},
		{"a read reports the error of its metadata request", Request + LongestTakeover, NativeRead},
	} {
		if order.shorter >= order.longer {
			t.Errorf("%v is not shorter than %v, expected that %s", order.shorter, order.longer, order.requirement)
		}
	}
}
