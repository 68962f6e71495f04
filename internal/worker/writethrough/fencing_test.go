package writethrough

import (
	"context"
	"errors"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/store"
	"github.com/loxbridge/ringcache/internal/testkit/emulatortest"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
)

func TestLatePutOfAnyVersionIsFenced(t *testing.T) {
	f, options := newFixture(t, emulatortest.Start(t)), object.PutOptions{Conditions: object.WriteConditions{IfMatch: "*"}, Confirmer: object.LocalCaller}
	if _, err := f.Put(t.Context(), testPath, newBody(nil), options); !errors.Is(err, object.ErrNotFound) {
		t.Errorf("PUT of an absent key returned %v, expected ErrNotFound", err)
	}
	_ = f.put("old")
	id := f.addFault(emulator.FaultApplyLate, 0)
	_, lateErr := f.Put(t.Context(), testPath, newBody([]byte("late")), options)
	if err := errors.Join(f.put("new"), f.server.RemoveFault(t.Context(), id)); err != nil || !errors.Is(lateErr, object.ErrInternal) {
		t.Fatalf("the PUTs returned %v and %v, expected an unknown outcome and nil", lateErr, err)
	}
	if stored := f.readStored(); stored != "new" {
		t.Errorf("the store has %q, expected the acknowledged write", stored)
	}
}

func TestMutationsThatTheStoreCannotFenceNeedTheFlag(t *testing.T) {
	for capabilities, mutate := range map[store.Capabilities]func(*fixture) error{
		{IgnoresDeleteConditions: true}:   func(f *fixture) error { return f.delete("") },
		{IgnoresCopyConditions: true}:     func(f *fixture) error { return f.copyFrom(object.CopySource{Path: "test/source"}) },
		{IgnoresCompleteConditions: true}: func(f *fixture) error { return f.uploadInParts("new") },
		{IgnoresIfMatchOnAbsentKey: true}: func(f *fixture) error { return f.put("new") },
	} {
		f := newFixture(t, emulatortest.Start(t))
		f.config.Capabilities = capabilities
		if err := f.put("old"); err != nil {
			t.Fatalf("%+v: the creation of a key returned %v", capabilities, err)
		}
		if err := mutate(f); !errors.Is(err, object.ErrNotImplemented) || !strings.Contains(err.Error(), "--allow-unconditional-writes") || f.readStored() != "old" {
			t.Errorf("%+v: got %v and %q in the store, expected a refusal that names the flag", capabilities, err, f.readStored())
		}
		f.config.AllowsUnconditionalWrites = true
		if err := mutate(f); err != nil || f.readStored() == "old" {
			t.Errorf("%+v: got %v and %q in the store with the flag, expected a change", capabilities, err, f.readStored())
		}
	}
}

type countingConfirmer struct{ count int }

func (c *countingConfirmer) ConfirmClient() error {
	c.count++
	return nil
}

func TestEachConditionIsConfirmedOnce(t *testing.T) {
	f, confirmer := newFixture(t, emulatortest.Start(t)), new(countingConfirmer)
	_ = f.putDirectly("unknown to the writer")
	for range 4 {
		f.addFault(emulator.FaultError, 503)
	}
	if _, err := f.Put(t.Context(), testPath, newBody(nil), object.PutOptions{Confirmer: confirmer}); err != nil || confirmer.count != 2 {
		t.Errorf("PUT returned %v after %d confirmations, expected one for the guess and one for the HEAD's ETag", err, confirmer.count)
	}
}

func TestInterruptedUploadReportsAFalseConditionOfTheClient(t *testing.T) {
	f := newFixture(t, emulatortest.Start(t))
	_ = f.putDirectly("old")
	f.config.Store = resettingStore{localStore{f.server.Store}, false}
	_, err := f.Put(t.Context(), testPath, newBody(make([]byte, 2<<20)), object.PutOptions{Confirmer: object.LocalCaller, Conditions: object.WriteConditions{IfNoneMatch: "*"}})
	if !errors.Is(err, object.ErrPreconditionFailed) {
		t.Errorf("PUT returned %v, expected ErrPreconditionFailed", err)
	}
}

// racingStore overwrites the key directly before each upload.
type racingStore struct {
	Store
	uploadCount int
}

func (s *racingStore) Put(ctx context.Context, path object.Path, body object.Body, options object.PutOptions) (object.ETag, error) {
	s.uploadCount++
	_, _ = s.Store.Put(ctx, path, newBody([]byte(strconv.Itoa(s.uploadCount))), object.PutOptions{})
	return s.Store.Put(ctx, path, body, options)
}

func TestLargeUploadBesideAFasterWriterFailsEarly(t *testing.T) {
	f := newFixture(t, emulatortest.Start(t))
	racing := &racingStore{Store: localStore{f.server.Store}}
	f.config.Store = racing
	err := f.put(strings.Repeat("a", 2<<20))
	if !errors.Is(err, object.ErrUnavailable) || !strings.Contains(err.Error(), "another writer") || racing.uploadCount > 6 {
		t.Errorf("PUT returned %v after %d uploads, expected the cause after at most 6", err, racing.uploadCount)
	}
}

func TestWaitForThePathDoesNotCountTowardTheSendWindow(t *testing.T) {
	const waitDuration = 300 * time.Millisecond
	f := newFixture(t, emulatortest.Start(t))
	f.keys.lock(t.Context(), testPath, waitDuration)
	m := &mutation{path: testPath, deadline: clock.Now().Add(sendWindow)}
	f.lockPath(t.Context(), m)
	if remaining := m.deadline.Sub(clock.Now()); remaining < sendWindow-waitDuration*3/4 {
		t.Errorf("%v of the window remain after the wait, expected %v", remaining, sendWindow)
	}
}

func TestDeleteOfAnyVersionNeedsOnlyTheFlag(t *testing.T) {
	f := newFixture(t, emulatortest.Start(t))
	f.config.Capabilities.IgnoresDeleteConditions = true
	_ = f.putDirectly("old")
	if err := f.delete("*"); !errors.Is(err, object.ErrNotImplemented) || f.readStored() != "old" {
		t.Errorf("DELETE without the flag returned %v, expected ErrNotImplemented and no change", err)
	}
	f.config.AllowsUnconditionalWrites = true
	for _, expected := range []error{nil, object.ErrNotFound} {
		if err := f.delete("*"); !errors.Is(err, expected) || f.readStored() != object.ErrNotFound.Code {
			t.Errorf("DELETE returned %v and left %q, expected %v and no object", err, f.readStored(), expected)
		}
	}
}
