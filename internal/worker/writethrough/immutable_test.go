package writethrough

import (
	"bytes"
	"context"
	"errors"
	"io"
	"sync/atomic"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/emulatortest"
	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
)

// newFixtureWithRule has the content "old" at testPath, and returns the function that makes every path immutable.
func newFixtureWithRule(t *testing.T) (f *fixture, setRule func()) {
	var isImmutable atomic.Bool
	f = newFixture(t, emulatortest.Start(t))
	f.config.IsImmutable = func(context.Context, object.Path) (bool, error) { return isImmutable.Load(), nil }
	f.check(f.put("old"))
	return f, func() { isImmutable.Store(true) }
}

// callbackReader is an empty reader that calls itself.
type callbackReader func()

func (r callbackReader) Read([]byte) (int, error) {
	r()
	return 0, io.EOF
}

// putAround streams streamedData, and calls interleave in its middle.
func (f *fixture) putAround(interleave func()) error {
	half := len(streamedData) / 2
	reader := io.MultiReader(bytes.NewReader(streamedData[:half]), callbackReader(interleave), bytes.NewReader(streamedData[half:]))
	_, err := f.Put(f.t.Context(), testPath, object.Body{Reader: reader, Size: int64(len(streamedData))}, object.PutOptions{Confirmer: object.LocalCaller})
	return err
}

func TestRuleStopsAMutationInProgress(t *testing.T) {
	for name, mutate := range map[string]func(*fixture, func()) error{
		"stream": func(f *fixture, setRule func()) error {
			return f.putAround(func() {
				setRule()
				if err := f.WaitForWrites(f.t.Context(), testPath); err != nil { // It must not wait for the stream's client.
					f.t.Error(err)
				}
			})
		},
		"put after a rejection": func(f *fixture, setRule func()) error {
			f.peeked, f.config.Store = new(object.Fingerprint), &interleavingStore{f.config.Store, setRule}
			return f.put("new")
		},
		"delete": func(f *fixture, setRule func()) error {
			f.peeked, f.config.Store = new(object.Fingerprint), &interleavingStore{f.config.Store, setRule}
			return f.delete("")
		},
	} {
		t.Run(name, func(t *testing.T) {
			f, setRule := newFixtureWithRule(t)
			if err := mutate(f, setRule); !isImmutableRefusal(err) || f.readStored() != "old" {
				t.Errorf("the mutation returned %v and left %.20q, expected ErrImmutable and no change", err, f.readStored())
			}
		})
	}
}

func TestImmutableRefusalRevealsItsFileOnlyAfterASync(t *testing.T) {
	f, setRule := newFixtureWithRule(t)
	setRule()
	f.syncErr = object.ErrUnavailable
	if err := f.delete(""); !errors.Is(err, object.ErrUnavailable) {
		t.Errorf("DELETE returned %v, expected ErrUnavailable", err)
	}
}

func TestPausedPutKeepsTheClientsConditions(t *testing.T) {
	f := newFixture(t, emulatortest.Start(t))
	f.check(f.putDirectly("unknown to the writer"))
	f.check(f.putAround(func() { time.Sleep(chunkTimeout + 200*time.Millisecond) }))
	if f.readStored() != string(streamedData) {
		t.Errorf("the store has %d bytes, expected %d", len(f.readStored()), len(streamedData))
	}
}

func TestRuleWaitsForASentRequest(t *testing.T) {
	f, setRule := newFixtureWithRule(t)
	id, written := f.addFault(emulator.FaultHoldRequest, 0), make(chan error, 1)
	go func() { written <- f.put("new") }()
	f.check(f.server.WaitForFault(t.Context(), id, 1))
	setRule()
	f.check(f.WaitForWrites(t.Context(), testPath+"/other"))
	timer := time.AfterFunc(200*time.Millisecond, func() { _ = f.server.RemoveFault(t.Context(), id) })
	defer timer.Stop()
	if f.check(f.WaitForWrites(t.Context(), testPath)); f.readStored() != "new" {
		t.Errorf("the store has %q after the wait, expected the write that was sent before the rule", f.readStored())
	}
	f.check(<-written)
}

// Nothing but a rewrite of the user's file could fence that request.
func TestKnownIssueLateOverwriteFollowsARule(t *testing.T) {
	f, setRule := newFixtureWithRule(t)
	apply := f.failLate("PutObject", func() error { return f.put("late") })
	setRule()
	err := f.WaitForWrites(t.Context(), testPath)
	apply()
	knownissue.Check(t, err != nil || f.readStored() == "old", "no write through the cache replaces a file after its immutable rule")
}
