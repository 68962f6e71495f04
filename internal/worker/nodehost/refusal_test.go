package nodehost

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/protocol/membership"
	"github.com/loxbridge/ringcache/internal/protocol/node"
	"github.com/loxbridge/ringcache/internal/ring"
	"github.com/loxbridge/ringcache/internal/store"
	"github.com/loxbridge/ringcache/internal/store/scheduler"
	"github.com/loxbridge/ringcache/internal/worker/admission"
)

// controlBackend stores the objects of one worker's control prefix, and ignores conditions.
type controlBackend struct {
	object.Backend
	objects sync.Map
}

func (b *controlBackend) Get(_ context.Context, path object.Path, _ object.GetOptions) (result object.GetResult, err error) {
	data, ok := b.objects.Load(path)
	if !ok {
		return result, object.ErrNotFound
	}
	result.Body = io.NopCloser(bytes.NewReader(data.([]byte)))
	return result, nil
}

func (b *controlBackend) Put(_ context.Context, path object.Path, body object.Body, _ object.PutOptions) (object.ETag, error) {
	data, err := io.ReadAll(body.Reader)
	b.objects.Store(path, data)
	return object.ETag{}, err
}

func getEmptyEstimate(object.Path) scheduler.Estimate { return scheduler.Estimate{} }

// startExcess returns a controller whose queue has just overflowed with the reads of caller in "bucket/".
func startExcess(t *testing.T, caller object.Caller) *admission.Controller {
	const maxWaiting = 200
	controller := admission.New(admission.Config{
		MaxWaiting: maxWaiting, OnExcess: func(string, object.Path) {}, IsRingSettled: func() bool { return true },
		GetStoreEstimate: getEmptyEstimate, GetCPUDelay: func() time.Duration { return time.Second },
	})
	controller.RecordFullMemory()
	for !controller.MayHaveExcess() {
		go func() { // The call ends with the test.
			_, _ = admission.Run(t.Context(), controller, caller, admission.KindRead, "bucket/key", func(ctx context.Context) (struct{}, error) {
				return <-ctx.Done(), nil
			})
		}()
		time.Sleep(5 * time.Millisecond)
	}
	return controller
}

func TestOnlyTheMissesOfAnExcessAreRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		busy, other, logger := object.Caller{KeyID: "busy"}, object.Caller{KeyID: "other"}, slog.New(slog.DiscardHandler)
		documents, err := OpenDocumentStore(t.Context(), new(controlBackend), "bucket/control/", logger)
		if err != nil {
			t.Fatal(err)
		}
		r := New(Config{
			Node: node.Config{
				Membership:     membership.Config{Self: ring.Member{ID: "worker", Address: "worker:1", Weight: 1}, IsStoreNew: func() bool { return true }},
				StalenessBound: time.Hour, Markers: new(object.Markers), RequestTimeout: time.Minute, MemoryLimit: 1 << 20, StorePageSize: 1000,
			},
			Observe: func(context.Context, *store.RequestHandle, object.Path, *scheduler.ObserveHint) (scheduler.ObserveResult, error) {
				return scheduler.ObserveResult{}, nil
			},
			Document: documents, GetEstimate: getEmptyEstimate, Admission: startExcess(t, busy), OnRing: func(*ring.Ring) {}, Logger: logger,
		})
		defer r.Close()
		r.Start()
		synctest.Wait()
		if _, _, _, err := r.Lookup(t.Context(), other, "bucket/cached", nil); err != nil {
			t.Fatal(err)
		}
		synctest.Wait()
		expectResult := func(path object.Path, caller object.Caller, expected error) {
			if err := r.RefuseMiss(path, caller, 0); !errors.Is(err, expected) {
				t.Errorf("RefuseMiss of %s by %+v returned %v, expected %v", path, caller, err, expected)
			}
		}
		expectResult("bucket/uncached", busy, admission.ErrRefused)
		expectResult("bucket/uncached", other, nil)
		expectResult("bucket/cached", busy, nil)
		expectResult("bucket/cached", object.Caller{KeyID: busy.KeyID, IsStrict: true}, admission.ErrRefused)
	})
}
