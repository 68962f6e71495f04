package router_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/auth"
	"github.com/loxbridge/ringcache/internal/native/router"
	"github.com/loxbridge/ringcache/internal/native/rpc"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
	"github.com/loxbridge/ringcache/internal/testkit/longtest"
	"github.com/loxbridge/ringcache/internal/testkit/nativetest"
	"github.com/loxbridge/ringcache/internal/timeouts"
)

// startRefusingCluster returns a router whose first refusalCount calls get refusal, and the count of its calls.
func startRefusingCluster(t *testing.T, refusal error, refusalCount int32) (*router.Router, *atomic.Int32) {
	cluster := nativetest.Start(t, 1)
	storeObject(t, cluster, 1, 100)
	routes, callCount := dialCluster(t, cluster, router.Config{}), new(atomic.Int32)
	cluster.SetHook(func(context.Context, string, any) error {
		if callCount.Add(1) <= refusalCount {
			return refusal
		}
		return nil
	})
	return routes, callCount
}

func bindS3Caller(routes *router.Router) object.Backend {
	return routes.BindCaller(object.Caller{}, auth.NewUnrestrictedKey("s3", "secret"), nil)
}

func TestNativeReadOutlastsShortOverflow(t *testing.T) {
	t.Parallel()
	for _, refusal := range []error{object.ErrAdmissionRefused, object.ErrStoreQueueFull} {
		routes, _ := startRefusingCluster(t, refusal, 2)
		_, headErr := routes.Head(t.Context(), testPath)
		routes, _ = startRefusingCluster(t, refusal, 2)
		_, listErr := routes.List(t.Context(), testListing)
		check(t, errors.Join(headErr, listErr))

		routes, callCount := startRefusingCluster(t, refusal, 2)
		if err := putText(t.Context(), routes, ""); !errors.Is(err, object.ErrThrottled) || callCount.Load() != 1 {
			t.Errorf("Put returned %v after %d calls, expected ErrThrottled after 1", err, callCount.Load())
		}
	}
	routes, callCount := startRefusingCluster(t, object.ErrThrottled, 2)
	if _, err := routes.Head(t.Context(), testPath); !errors.Is(err, object.ErrThrottled) || callCount.Load() != 1 {
		t.Errorf("Head returned %v after %d calls, expected the store's ErrThrottled after 1", err, callCount.Load())
	}
}

func TestRefusedNativeReadFailsAtItsTimeout(t *testing.T) {
	longtest.Require(t)
	t.Parallel()
	for _, refusal := range []error{object.ErrAdmissionRefused, rpc.ErrOverloaded, rpc.ErrTakeover} {
		t.Run(refusal.Error(), func(t *testing.T) {
			t.Parallel()
			const maxCallCount = 30
			routes, callCount := startRefusingCluster(t, refusal, maxCallCount)
			startedAt := time.Now()
			_, err := routes.Head(t.Context(), testPath)
			if elapsed := time.Since(startedAt); !errors.Is(err, object.ErrThrottled) || elapsed < timeouts.RefusedRead {
				t.Errorf("Head returned %v after %v and %d calls, expected ErrThrottled after %v and at most %d calls",
					err, elapsed, callCount.Load(), timeouts.RefusedRead, maxCallCount)
			}
		})
	}
}

func TestKnownIssueShortOverflowFailsS3Read(t *testing.T) {
	t.Parallel()
	routes, _ := startRefusingCluster(t, object.ErrAdmissionRefused, 2)
	_, err := bindS3Caller(routes).Head(t.Context(), testPath)
	if err != nil && !errors.Is(err, object.ErrThrottled) {
		t.Fatalf("Head returned %v, expected nil or ErrThrottled", err)
	}
	knownissue.Check(t, err == nil, "an S3 read outlasts a short overflow of a worker's queue")
}

func TestKnownIssueShortOverflowFailsWrite(t *testing.T) {
	t.Parallel()
	routes, _ := startRefusingCluster(t, object.ErrAdmissionRefused, 2)
	err := routes.Delete(t.Context(), testPath, object.MutationOptions{Confirmer: object.LocalCaller})
	if err != nil && !errors.Is(err, object.ErrThrottled) {
		t.Fatalf("Delete returned %v, expected nil or ErrThrottled", err)
	}
	knownissue.Check(t, err == nil, "a write that admission has not started outlasts a short overflow of its queue")
}
