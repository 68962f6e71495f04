package nameclaim

import (
	"bytes"
	"context"
	"crypto/md5"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/store"
)

type storedObject struct {
	object.Fingerprint
	data []byte
}

// memoryStore is a store with conditional writes, whose clock is date.
type memoryStore struct {
	objects map[object.Path]storedObject
	date    int64
	// afterGet, unless it is nil, runs once between a GET and its response.
	afterGet func()
}

func (s *memoryStore) checkConditions(path object.Path, conditions object.WriteConditions) error {
	stored, exists := s.objects[path]
	if (conditions.IfNoneMatch != "" && exists) || (conditions.IfMatch != "" && conditions.IfMatch != stored.ETag.Quoted()) {
		return object.ErrPreconditionFailed
	}
	return nil
}

func (s *memoryStore) Put(_ context.Context, path object.Path, body object.Body, options object.PutOptions) (object.ETag, error) {
	if err := s.checkConditions(path, options.Conditions); err != nil {
		return object.ETag{}, err
	}
	data, err := io.ReadAll(body.Reader)
	etag := object.ParseETag(fmt.Sprintf("%x", md5.Sum(data)))
	s.objects[path] = storedObject{object.Fingerprint{ETag: etag, LastModified: s.date}, data}
	return etag, err
}

func (s *memoryStore) ObserveGet(_ context.Context, path object.Path, _ object.GetOptions) (object.GetResult, store.Timing, error) {
	stored, exists := s.objects[path]
	if !exists {
		return object.GetResult{}, store.Timing{}, object.ErrNotFound
	}
	if afterGet := s.afterGet; afterGet != nil {
		s.afterGet = nil
		afterGet()
	}
	return object.GetResult{Info: object.Info{Fingerprint: stored.Fingerprint}, Body: io.NopCloser(bytes.NewReader(stored.data))}, store.Timing{Date: s.date}, nil
}

func (s *memoryStore) Delete(_ context.Context, path object.Path, options object.MutationOptions) error {
	err := s.checkConditions(path, options.Conditions)
	if err == nil {
		delete(s.objects, path)
	}
	return err
}

func (s *memoryStore) List(context.Context, object.ListRequest) (object.ListPage, error) {
	page := object.ListPage{Date: s.date}
	for path, stored := range s.objects {
		page.Entries = page.Entries.Append(path.Key(), stored.Fingerprint)
	}
	return page, nil
}

func TestUnreleasedTokenIsReplacedOnlyByItsSender(t *testing.T) {
	claims := Claims{Store: &memoryStore{objects: map[object.Path]storedObject{}}, Control: "control/"}
	for index, step := range []struct {
		request  native.ClaimRequest
		expected bool
	}{
		{native.ClaimRequest{Token: "first"}, true},
		{native.ClaimRequest{Token: "other", UnreleasedTokens: []string{"unknown"}}, false},
		{native.ClaimRequest{Token: "second", UnreleasedTokens: []string{"unknown", "first"}}, true},
		{native.ClaimRequest{Token: "first", Action: native.ClaimRelease}, false},
		{native.ClaimRequest{Token: "second", Action: native.ClaimRenew}, true},
	} {
		if isHeld, err := claims.serveRequest(t.Context(), step.request); isHeld != step.expected || err != nil {
			t.Fatalf("step %d returned %t and %v, expected %t", index, isHeld, err, step.expected)
		}
	}
}

func TestOneTokenHasClaimUntilReleaseOrExpiry(t *testing.T) {
	backend := &memoryStore{objects: map[object.Path]storedObject{}}
	claims, expirySeconds := Claims{Store: backend, Control: "control/"}, int64(native.ClaimExpiry/time.Second)
	expectResult := func(token string, action native.ClaimAction, expected bool) {
		t.Helper()
		if isHeld, _ := claims.serveRequest(t.Context(), native.ClaimRequest{Directory: "b/d/", Token: token, Action: action}); isHeld != expected {
			t.Fatalf("action %d of the token %q returned %t, expected %t", action, token, isHeld, expected)
		}
	}
	expectSweep := func(expectedCount int) {
		t.Helper()
		if err := claims.deleteExpiredClaims(t.Context()); err != nil || len(backend.objects) != expectedCount {
			t.Fatalf("the sweep returned %v and left %d claims, expected %d", err, len(backend.objects), expectedCount)
		}
	}
	expectResult("", native.ClaimAcquire, false)
	expectResult("first", native.ClaimAcquire, true)
	expectResult("first", native.ClaimAcquire, true)
	expectResult("second", native.ClaimRelease, false)
	backend.date += expirySeconds
	expectResult("second", native.ClaimAcquire, false)
	expectSweep(1)

	backend.date++
	backend.afterGet = func() { expectResult("first", native.ClaimRenew, true) }
	expectResult("second", native.ClaimAcquire, false)

	backend.date += expirySeconds + 1
	expectResult("second", native.ClaimAcquire, true)
	expectResult("first", native.ClaimRenew, false)
	expectResult("second", native.ClaimRelease, false)
	expectResult("first", native.ClaimRenew, false)

	expectResult("third", native.ClaimAcquire, true)
	backend.date += expirySeconds + 1
	expectSweep(0)
}
