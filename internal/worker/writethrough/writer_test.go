package writethrough

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/store"
	"github.com/loxbridge/ringcache/internal/testkit/emulatortest"
	"github.com/loxbridge/ringcache/internal/tools/dataset"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
	"github.com/loxbridge/ringcache/internal/tools/emulator/storage"
)

const testPath object.Path = emulatortest.Bucket + "/key"

// fixture is a Writer over the emulator. It is also the Writer's Metadata.
type fixture struct {
	*Writer
	t      *testing.T
	server *emulatortest.Server

	admittedCount atomic.Int64

	mutex    sync.Mutex
	peeked   *object.Fingerprint
	stat     func(object.Path) (object.Fingerprint, error)
	peekErr  error
	syncErr  error
	removals []bool
}

func (f *fixture) Peek(context.Context, object.Path) (object.Fingerprint, bool, error) {
	if f.peeked == nil {
		return object.Fingerprint{}, false, f.peekErr
	}
	return *f.peeked, true, nil
}

func (f *fixture) GuessVersion(ctx context.Context, path object.Path) (object.Fingerprint, error) {
	if f.stat != nil {
		return f.stat(path)
	}
	info, err := f.config.Store.Head(ctx, path)
	if errors.Is(err, object.ErrNotFound) {
		return object.Fingerprint{}, nil
	}
	return info.Fingerprint, err
}

func (f *fixture) Sync(ctx context.Context, _ object.Path, isRemoval bool) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if ctx.Err() == nil {
		f.removals = append(f.removals, isRemoval)
	}
	return f.syncErr
}

func (f *fixture) admit(ctx context.Context, _ object.Path, run func(context.Context) (object.ETag, error)) (object.ETag, error) {
	f.admittedCount.Add(1)
	return run(ctx)
}

func newFixture(t *testing.T, server *emulatortest.Server) *fixture {
	client, err := store.New(t.Context(), store.Config{Endpoint: server.Endpoint, AccessKeyID: emulatortest.AccessKeyID, SecretAccessKey: emulatortest.SecretAccessKey})
	f := &fixture{t: t, server: server}
	if err == nil {
		f.Writer, err = New(Config{Store: client, Metadata: f, SpoolDirectory: t.TempDir(), SpoolMemoryLimit: 1 << 20, Admit: f.admit})
	}
	if err != nil {
		t.Fatal(err)
	}
	return f
}

// localStore is the emulator's storage without HTTP.
type localStore struct{ *storage.Storage }

func (s localStore) Inspect(ctx context.Context, path object.Path) (object.Details, error) {
	info, err := s.Head(ctx, path)
	return object.Details{Info: info}, err
}

func (localStore) GetMaxStreamCount() int { return 1 }

func (localStore) CheckConnectionShortage(string) bool { return false }

func newBody(data []byte) object.Body {
	return object.Body{Reader: bytes.NewReader(data), Size: int64(len(data))}
}

func (f *fixture) put(text string) error {
	_, err := f.Put(f.t.Context(), testPath, newBody([]byte(text)), object.PutOptions{Confirmer: object.LocalCaller})
	return err
}

func (f *fixture) putDirectly(text string) error {
	_, err := f.server.Store.Put(f.t.Context(), testPath, newBody([]byte(text)), object.PutOptions{})
	return err
}

func (f *fixture) delete(ifMatch string) error {
	return f.Delete(f.t.Context(), testPath, object.MutationOptions{Conditions: object.WriteConditions{IfMatch: ifMatch}, Confirmer: object.LocalCaller})
}

func (f *fixture) addFault(kind emulator.FaultKind, status int) int64 {
	id, err := f.server.AddFault(f.t.Context(), emulator.Fault{Kind: kind, Status: status, Count: 1})
	if err != nil {
		f.t.Fatal(err)
	}
	return id
}

func (f *fixture) readStored() string {
	result, err := f.server.Store.Get(f.t.Context(), testPath, object.GetOptions{})
	if err != nil {
		return object.ToError(err).Code
	}
	defer result.Body.Close()
	data, _ := io.ReadAll(result.Body)
	return string(data)
}

func (f *fixture) uploadInParts(text string) error {
	upload, part := object.Upload{Path: testPath}, object.Part{Number: 1}
	upload.ID, _ = f.server.Store.CreateUpload(f.t.Context(), testPath, object.PutOptions{})
	part.ETag, _ = f.UploadPart(f.t.Context(), upload, 1, newBody([]byte(text)))
	_, err := f.CompleteUpload(f.t.Context(), upload, []object.Part{part}, object.MutationOptions{Confirmer: object.LocalCaller})
	return err
}

func (f *fixture) copyFrom(source object.CopySource) error {
	_, _ = f.server.Store.Put(f.t.Context(), "test/source", newBody([]byte("copied")), object.PutOptions{})
	_, err := f.Copy(f.t.Context(), testPath, source, object.CopyOptions{PutOptions: object.PutOptions{Confirmer: object.LocalCaller}})
	return err
}

func TestOutcomes(t *testing.T) {
	const absent = "NoSuchKey"
	stale := &object.Fingerprint{ETag: object.ParseETag("stale")}
	for _, test := range []struct {
		name, initial          string
		run                    func(*fixture) error
		err                    error
		stored                 string
		requestCount           int64
		isLastSyncAfterRemoval bool
	}{
		{"create", "", func(f *fixture) error { return f.put("a") }, nil, "a", 1, false},
		{"overwrite own write", "", func(f *fixture) error { return errors.Join(f.put("a"), f.put("b")) }, nil, "b", 2, false},
		{"overwrite unknown version", "old", func(f *fixture) error { return f.put("a") }, nil, "a", 3, false},
		{"overwrite peeked version", "old", func(f *fixture) error {
			info, _ := f.server.Store.Head(f.t.Context(), testPath)
			f.peeked = &info.Fingerprint
			return f.put("a")
		}, nil, "a", 1, false},
		{"peeked version was deleted", "", func(f *fixture) error { f.peeked = stale; return f.put("a") }, nil, "a", 2, false},
		{"throttled", "", func(f *fixture) error { f.addFault(emulator.FaultError, 503); return f.put("a") }, nil, "a", 2, false},
		{"lost response", "", func(f *fixture) error { f.addFault(emulator.FaultLoseResponse, 0); return f.put("a") }, object.ErrInternal, "a", 1, true},
		{"failed sync", "", func(f *fixture) error { f.syncErr = object.ErrUnavailable; return f.put("a") }, object.ErrInternal, "a", 1, false},
		{"late put is fenced", "", func(f *fixture) error {
			id := f.addFault(emulator.FaultApplyLate, 0)
			return errors.Join(f.put("late"), f.put("b"), f.server.RemoveFault(f.t.Context(), id))
		}, object.ErrInternal, "b", 2, false},
		{"client's condition", "old", func(f *fixture) error {
			_, err := f.Put(f.t.Context(), testPath, newBody(nil), object.PutOptions{Confirmer: object.LocalCaller, Conditions: object.WriteConditions{IfNoneMatch: "*"}})
			return err
		}, object.ErrPreconditionFailed, "old", 1, true},
		{"delete cached as absent", "old", func(f *fixture) error { f.peeked = new(object.Fingerprint); return f.delete("") }, nil, absent, 2, true},
		{"delete stale version", "old", func(f *fixture) error { f.peeked = stale; return f.delete("") }, nil, absent, 3, true},
		{"delete absent", "", func(f *fixture) error { return f.delete("") }, nil, absent, 2, true},
		{"delete any version of absent", "", func(f *fixture) error { return f.delete("*") }, object.ErrNotFound, absent, 2, true},
		{"delete in a missing bucket", "", func(f *fixture) error {
			return f.Delete(f.t.Context(), "missing/key", object.MutationOptions{Confirmer: object.LocalCaller})
		}, object.ErrNoSuchBucket, absent, 2, true},
		{"store ignores conditions", "old", func(f *fixture) error {
			f.config.Capabilities.IgnoresDeleteConditions, f.config.AllowsUnconditionalWrites = true, true
			return errors.Join(f.delete(`"x"`), f.delete(""))
		}, object.ErrNotImplemented, absent, 1, true},
		{"complete over unknown version", "old", func(f *fixture) error { return f.uploadInParts("a") }, nil, "a", 4, false},
		{"copy over unknown version", "old", func(f *fixture) error { return f.copyFrom(object.CopySource{Path: "test/source"}) }, nil, "copied", 3, false},
		{"copy of a missing source", "", func(f *fixture) error { return f.copyFrom(object.CopySource{Path: "test/missing"}) }, object.ErrNotFound, absent, 2, true},
		{"copy with a false source condition", "", func(f *fixture) error {
			return f.copyFrom(object.CopySource{Path: "test/source", Conditions: object.ReadConditions{IfMatch: `"x"`}})
		}, object.ErrPreconditionFailed, absent, 2, true},
	} {
		t.Run(test.name, func(t *testing.T) {
			f := newFixture(t, emulatortest.Start(t))
			if test.initial != "" {
				_ = f.putDirectly(test.initial)
			}
			if err := test.run(f); !errors.Is(err, test.err) || f.readStored() != test.stored {
				t.Errorf("error is %v and the store has %q, expected %v and %q", err, f.readStored(), test.err, test.stored)
			}
			if stats, _ := f.server.GetStats(t.Context()); stats.SumRequests() != test.requestCount {
				t.Errorf("store requests are %v, expected %d", stats.Requests, test.requestCount)
			}
			if len(f.removals) == 0 || f.removals[len(f.removals)-1] != test.isLastSyncAfterRemoval {
				t.Errorf("syncs have isRemoval %v, expected a last one with %t", f.removals, test.isLastSyncAfterRemoval)
			}
		})
	}
}

func TestGuessAdaptsToOverwrites(t *testing.T) {
	f := newFixture(t, emulatortest.Start(t, "prefix=d/,count=20,size=1KiB"))
	page, _ := f.server.Store.List(t.Context(), object.ListRequest{Prefix: "test/d/", MaxKeys: 20})
	// The first three writes of each kind follow the earlier guess.
	for _, test := range []struct {
		suffix           string
		expectedRequests int64
	}{{"", 3*3 + 17*2}, {"-new", 3*2 + 17*1}} {
		before, _ := f.server.GetStats(t.Context())
		for entry := range page.Entries.All() {
			if _, err := f.Put(t.Context(), object.NewPath("test", entry.Key+test.suffix), newBody(nil), object.PutOptions{Confirmer: object.LocalCaller}); err != nil {
				t.Fatal(err)
			}
		}
		if after, _ := f.server.GetStats(t.Context()); after.SumRequests()-before.SumRequests() != test.expectedRequests {
			t.Errorf("suffix %q: %d requests, expected %d", test.suffix, after.SumRequests()-before.SumRequests(), test.expectedRequests)
		}
	}
}

func TestOverwritesTakeTheirConditionFromTheOwner(t *testing.T) {
	for name, test := range map[string]struct {
		isStale          bool
		peekErr, statErr error
		expectedRequests int64
	}{
		"hit": {false, nil, nil, 1}, "stale hit": {true, nil, nil, 3},
		"unreachable owner": {false, nil, object.ErrUnavailable, 2}, "slow owner": {false, context.DeadlineExceeded, nil, 2},
	} {
		f := newFixture(t, emulatortest.Start(t, "prefix=d/,count=4,size=1KiB"))
		f.peekErr = test.peekErr
		page, _ := f.server.Store.List(t.Context(), object.ListRequest{Prefix: "test/d/", MaxKeys: 4})
		var requestCount int64 // of the fourth write, which is the first that asks the owner
		for entry := range page.Entries.All() {
			if test.isStale {
				entry.ETag = object.ParseETag(`"stale"`)
			}
			f.stat = func(object.Path) (object.Fingerprint, error) { return entry.Fingerprint, test.statErr }
			before, _ := f.server.GetStats(t.Context())
			if _, err := f.Put(t.Context(), object.NewPath("test", entry.Key), newBody(nil), object.PutOptions{Confirmer: object.LocalCaller}); err != nil {
				t.Fatalf("%s: %v", name, err)
			}
			after, _ := f.server.GetStats(t.Context())
			requestCount = after.SumRequests() - before.SumRequests()
		}
		if requestCount != test.expectedRequests {
			t.Errorf("%s: the write took %d requests, expected %d", name, requestCount, test.expectedRequests)
		}
	}
}

// A stat cannot tell a cached path from one that it has fetched, so without the peek these overwrites would keep the score up.
func TestOverwritesOfCachedPathsDoNotCostNewPathsAHead(t *testing.T) {
	f := newFixture(t, emulatortest.Start(t, "prefix=d/,count=10,size=1KiB"))
	page, _ := f.server.Store.List(t.Context(), object.ListRequest{Prefix: "test/d/", MaxKeys: 10})
	var entries []object.Entry
	for entry := range page.Entries.All() {
		entries = append(entries, *entry)
	}
	put := func(key string, peeked *object.Fingerprint) (requestCount int64) {
		f.peeked = peeked
		before, _ := f.server.GetStats(t.Context())
		if _, err := f.Put(t.Context(), object.NewPath("test", key), newBody(nil), object.PutOptions{Confirmer: object.LocalCaller}); err != nil {
			t.Fatal(err)
		}
		after, _ := f.server.GetStats(t.Context())
		return after.SumRequests() - before.SumRequests()
	}
	for _, entry := range entries[:5] {
		put(entry.Key, nil)
	}
	var requestCounts []int64
	for _, entry := range entries[5:] {
		put(entry.Key, &entry.Fingerprint)
		requestCounts = append(requestCounts, put(entry.Key+"-new", nil))
	}
	if expected := []int64{2, 2, 2, 1, 1}; !slices.Equal(requestCounts, expected) {
		t.Errorf("the writes of new paths took %v requests, expected %v", requestCounts, expected)
	}
}

func TestLargeWritesSkipTheHeadAfterNewKeys(t *testing.T) {
	f := newFixture(t, emulatortest.Start(t))
	for index, expectedRequests := range []int64{2, 2, 2, 1} {
		before, _ := f.server.GetStats(t.Context())
		_, err := f.Put(t.Context(), object.NewPath("test", "d/"+strconv.Itoa(index)), newBody(make([]byte, costlyResendSize)), object.PutOptions{Confirmer: object.LocalCaller})
		if after, _ := f.server.GetStats(t.Context()); err != nil || after.SumRequests()-before.SumRequests() != expectedRequests {
			t.Errorf("write %d returned %v after %d requests, expected %d", index, err, after.SumRequests()-before.SumRequests(), expectedRequests)
		}
	}
}

// cancellingStore disconnects the client during the revalidation.
type cancellingStore struct {
	Store
	cancel func()
}

func (s cancellingStore) Inspect(ctx context.Context, path object.Path) (object.Details, error) {
	defer s.cancel()
	return s.Store.Inspect(ctx, path)
}

func TestNoResendAfterTheClientHasGone(t *testing.T) {
	f := newFixture(t, emulatortest.Start(t))
	_ = f.putDirectly("newer")
	ctx, cancel := context.WithCancel(t.Context())
	f.config.Store = cancellingStore{localStore{f.server.Store}, cancel}
	_, err := f.Put(ctx, testPath, newBody([]byte("older")), object.PutOptions{Confirmer: object.LocalCaller})
	if !errors.Is(err, object.ErrUnavailable) || f.readStored() != "newer" || len(f.removals) != 1 {
		t.Errorf("error is %v, the store has %q after %d syncs, expected ErrUnavailable, \"newer\" and 1", err, f.readStored(), len(f.removals))
	}
}

func TestCompleteIsNotResentAfterAConflict(t *testing.T) {
	machine := Machine{Kind: KindComplete}
	machine.Start()
	machine.HandleGuess(Version{}, false)
	if action := machine.HandleResponse(object.ErrConflict); action.Step != StepSync || !errors.Is(machine.HandleSync(nil).Err, object.ErrConflict) {
		t.Errorf("action is %+v, expected a sync and then the conflict", action)
	}
}

func TestSpooledBodiesAreResent(t *testing.T) {
	f := newFixture(t, emulatortest.Start(t))
	for _, size := range []int64{0, 1000, store.MaxSmallBodySize + 1, 3 << 20, costlyResendSize} {
		data := string(dataset.Generate(uint64(size), size))
		_ = f.putDirectly("old")
		if err := f.put(data); err != nil || f.readStored() != data {
			t.Errorf("PUT of %d bytes returned %v, and the store has %d bytes", size, err, len(f.readStored()))
		}
	}
	if small := f.config.SpoolMemoryLimit / smallSpoolShare; !f.spoolMemory.TryAcquire(f.config.SpoolMemoryLimit-small) || !f.smallSpoolMemory.TryAcquire(small) {
		t.Error("spool memory was not released")
	}
}

// resettingStore loses the response to a PUT whose condition is false, or to every PUT if isBroken.
type resettingStore struct {
	Store
	isBroken bool
}

func (s resettingStore) Put(
	ctx context.Context, path object.Path, body object.Body, options object.PutOptions,
) (etag object.ETag, err error) {
	if !s.isBroken {
		etag, err = s.Store.Put(ctx, path, body, options)
	}
	if s.isBroken || errors.Is(err, object.ErrPreconditionFailed) {
		return etag, object.ErrUnavailable.Withf("connection reset by peer")
	}
	return etag, err
}

func TestInterruptedUploadIsResentOnce(t *testing.T) {
	f, data := newFixture(t, emulatortest.Start(t)), strings.Repeat("a", 2<<20)
	_ = f.putDirectly("old")
	f.config.Store = resettingStore{localStore{f.server.Store}, true}
	if err := f.put(data); !errors.Is(err, object.ErrUnavailable) || f.readStored() != "old" {
		t.Errorf("PUT to a broken store returned %v, expected ErrUnavailable and no change", err)
	}
	f.config.Store = resettingStore{localStore{f.server.Store}, false}
	if err := f.put(data); err != nil || f.readStored() != data {
		t.Errorf("PUT with a wrong guess returned %v, and the store has %d bytes", err, len(f.readStored()))
	}
}

func TestContendedWritesSucceed(t *testing.T) {
	server := emulatortest.Start(t)
	workers := []*fixture{newFixture(t, server), newFixture(t, server), newFixture(t, server)}
	var group sync.WaitGroup
	for writerIndex := range 24 {
		group.Go(func() {
			f := workers[writerIndex%len(workers)]
			for i := range 5 {
				if err := errors.Join(f.put(strconv.Itoa(100*writerIndex+i)), f.delete("")); err != nil {
					t.Error(err)
				}
			}
		})
	}
	group.Wait()
	if count := len(workers[0].keys.locks); count > 0 {
		t.Errorf("%d path locks remain", count)
	}
}
