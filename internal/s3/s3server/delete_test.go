package s3server

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/s3/readguard"
)

// failingDeleteBackend returns the error of each key. If confirmsClient is true, it first makes the endpoint send status 200.
type failingDeleteBackend struct {
	object.Backend
	errorsByKey    map[string]error
	confirmsClient bool
}

func (b failingDeleteBackend) Delete(ctx context.Context, path object.Path, options object.MutationOptions) error {
	if b.confirmsClient {
		if err := object.ConfirmClient(ctx, options.Confirmer); err != nil {
			return err
		}
	}
	return b.errorsByKey[path.Key()]
}

func TestFailureOfTheCacheFailsDeleteObjects(t *testing.T) {
	const document = "<Delete><Object><Key>a</Key></Object><Object><Key>b</Key></Object></Delete>"
	for _, test := range []struct {
		first, second  error
		confirmsClient bool
		expected       []string
	}{
		{nil, object.ErrNotImplemented, false, []string{"status 501"}},
		{nil, object.ErrUnavailable, false, []string{"status 503"}},
		{nil, object.ErrUnavailable, true, []string{"<DeleteResult", "<Key>b</Key><Code>ServiceUnavailable<", "</DeleteResult>; error: unexpected EOF"}},
		{nil, object.ErrInternal, true, []string{"error: unexpected EOF"}},
		{nil, object.ErrAccessDenied, true, []string{"<Code>AccessDenied<", "error: <nil>"}},
		{object.ErrUnavailable, readguard.ErrObjectChanged, false, []string{"status 412"}},
		{object.ErrUnavailable, readguard.ErrObjectChanged, true, []string{"<DeleteResult", "<Code>ObjectChanged<", "error: unexpected EOF"}},
		{nil, readguard.ErrObjectChanged, true, []string{"<Key>b</Key><Code>ObjectChanged<", "</DeleteResult>; error: unexpected EOF"}},
		{nil, object.ErrTrashCopyFailed, false, []string{"status 403", "TrashCopyFailed"}},
		{nil, object.ErrTrashCopyFailed, true, []string{"<Key>b</Key><Code>TrashCopyFailed<", "</DeleteResult>; error: unexpected EOF"}},
		{object.ErrAccessDenied, object.ErrPreconditionFailed, false, []string{"<DeleteResult", "<Code>AccessDenied<", "<Code>PreconditionFailed<"}},
	} {
		backend := failingDeleteBackend{errorsByKey: map[string]error{"a": test.first, "b": test.second}, confirmsClient: test.confirmsClient}
		response := startServer(t, Config{Backend: backend}).sendRequest(adminKey, "POST /bucket?delete", document)
		expectText(t, fmt.Sprintf("DeleteObjects with %+v", test), response, test.expected...)
	}
}

// The router returns ErrUnavailable after 30 s of retries, so each call stands for that wait.
func TestKeysOfABatchWaitOnceForAnUnavailableOwner(t *testing.T) {
	var callCount atomic.Int64
	results := make([]error, 1000)
	_ = runForEachKey(results, func(int) error {
		callCount.Add(1)
		return object.ErrUnavailable
	})
	if count := callCount.Load(); count > deleteConcurrency {
		t.Errorf("%d keys were attempted, expected at most %d", count, deleteConcurrency)
	}
	if index := slices.IndexFunc(results, func(err error) bool { return !errors.Is(err, object.ErrUnavailable) }); index >= 0 {
		t.Errorf("key %d has the result %v, expected %s", index, results[index], object.ErrUnavailable.Code)
	}
}

func TestOneUnavailableKeyStopsNoOtherKey(t *testing.T) {
	results := make([]error, 1000)
	_ = runForEachKey(results, func(index int) error {
		if index == 0 {
			return object.ErrUnavailable
		}
		return nil
	})
	if err := errors.Join(results[1:]...); err != nil {
		t.Errorf("the other keys returned %v, expected no error", err)
	}
}
