package router_test

import (
	"context"
	"errors"
	"io"
	"math"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/auth"
	"github.com/loxbridge/ringcache/internal/native/router"
	"github.com/loxbridge/ringcache/internal/native/rpc"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/longtest"
	"github.com/loxbridge/ringcache/internal/testkit/nativetest"
	"github.com/loxbridge/ringcache/internal/testkit/storetest"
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

func TestS3ReadOutlastsShortOverflow(t *testing.T) {
	t.Parallel()
	routes, _ := startRefusingCluster(t, object.ErrAdmissionRefused, 2)
	_, err := bindS3Caller(routes).Head(t.Context(), testPath)
	check(t, err)
}

func TestRefusedS3RequestsLeaveRoomForHits(t *testing.T) {
	t.Parallel()
	const excessCount = 10
	routes, _ := startRefusingCluster(t, object.ErrAdmissionRefused, math.MaxInt32)
	for range 2 { // The second pass shows that the slots were released.
		ctx, cancel := context.WithCancel(t.Context())
		var throttledCount atomic.Int32
		var requests sync.WaitGroup
		for range router.MaxRefusedS3Requests + excessCount {
			requests.Go(func() {
				if _, err := bindS3Caller(routes).Head(ctx, testPath); errors.Is(err, object.ErrThrottled) {
					throttledCount.Add(1)
				}
			})
		}
		storetest.WaitUntil(t, "the excess has failed", func() bool { return throttledCount.Load() >= excessCount })
		cancel()
		requests.Wait()
		if count := throttledCount.Load(); count != excessCount {
			t.Fatalf("%d requests got ErrThrottled, expected %d", count, excessCount)
		}
	}
}

func TestWriteOutlastsShortOverflow(t *testing.T) {
	t.Parallel()
	routes, _ := startRefusingCluster(t, object.ErrAdmissionRefused, 2)
	check(t, routes.Delete(t.Context(), testPath, object.MutationOptions{Confirmer: object.LocalCaller}))

	for _, refusal := range []error{object.ErrAdmissionRefused, object.ErrStoreQueueFull, object.ErrThrottled} {
		for _, canSeek := range []bool{true, false} {
			const content = "new content"
			cluster := nativetest.Start(t, 3)
			routes := dialCluster(t, cluster, router.Config{})
			var callCount atomic.Int32
			cluster.GetOwner(testPath.Hash()).SetHook(func(_ context.Context, method string, _ any) error {
				if method != "Put" || callCount.Add(1) > 1 {
					return nil
				}
				return refusal // The body has been read, as it is before a worker's admission.
			})
			body := object.Body{Reader: strings.NewReader(content), Size: int64(len(content))}
			if !canSeek {
				body.Reader = io.MultiReader(body.Reader)
			}
			_, err := routes.Put(t.Context(), testPath, body, object.PutOptions{Confirmer: object.LocalCaller})
			if !canSeek || !object.IsRefusal(refusal) {
				if !errors.Is(err, object.ErrThrottled) || callCount.Load() != 1 {
					t.Errorf("Put returned %v after %d calls, expected %v after 1", err, callCount.Load(), refusal)
				}
				continue
			}
			stored, readErr := routes.ReadAll(t.Context(), testPath)
			if err = errors.Join(err, readErr); err != nil || string(stored) != content || callCount.Load() != 2 {
				t.Errorf("Put stored %q with error %v after %d calls to the owner, expected %q after 2", stored, err, callCount.Load(), content)
			}
		}
	}
}

func TestPartOutlastsShortOverflow(t *testing.T) {
	t.Parallel()
	for _, isS3 := range []bool{false, true} {
		routes, callCount := startRefusingCluster(t, object.ErrAdmissionRefused, 1)
		backend := object.Backend(routes)
		if isS3 {
			backend = bindS3Caller(routes)
		}
		// The repeated call finds no such upload.
		_, err := backend.UploadPart(t.Context(), object.Upload{Path: testPath, ID: "unknown"}, 1, object.Body{Reader: strings.NewReader("x"), Size: 1})
		if errors.Is(err, object.ErrThrottled) || callCount.Load() != 2 {
			t.Errorf("UploadPart returned %v after %d calls, expected another result than ErrThrottled after 2", err, callCount.Load())
		}
		if !routes.HasAllRefusalSlots() {
			t.Error("UploadPart has not released its refusal slot")
		}
	}
}
