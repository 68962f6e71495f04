package trash

import (
	"errors"
	"testing"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/store"
	"github.com/loxbridge/ringcache/internal/testkit/emulatortest"
	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
)

// rewriteDirectly stores the content "a" at testPath with a new label, which keeps its ETag.
func (f *fixture) rewriteDirectly() {
	f.t.Helper()
	_, err := f.server.Store.Put(f.t.Context(), testPath, newBody("a"), object.PutOptions{Attributes: "x-amz-meta-label: new\r\n"})
	f.check(err)
}

// expectCopyOfRewrite requires a copy with the label of rewriteDirectly.
func (f *fixture) expectCopyOfRewrite() {
	f.t.Helper()
	for _, entry := range f.list(testPath) {
		if source, err := f.findCopy(f.t.Context(), testPath, entry.ID); err == nil && source.Attributes.Get("x-amz-meta-label") == "new" {
			return
		}
	}
	f.t.Errorf("the trash has %+v, expected a copy with the new label", f.list(testPath))
}

// runAround calls interleave while the store holds a request of mutate.
func (f *fixture) runAround(hold emulator.Fault, mutate func() error, interleave func()) {
	f.t.Helper()
	id, release := f.addFault(hold)
	result := make(chan error)
	go func() { result <- mutate() }()
	f.check(f.server.WaitForFault(f.t.Context(), id, 1))
	interleave()
	release()
	f.check(<-result)
}

func TestOverwriteCopiesADirectChangeOfMetadata(t *testing.T) {
	for name, wait := range map[string]func(){"at once": func() {}, "in a later second": waitForNextSecond} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.check(f.put(testPath, "a", object.RetainDefault))
			f.cacheStoredVersion(testPath)
			wait()
			f.rewriteDirectly()
			f.check(f.put(testPath, "b", object.RetainDefault))
			f.expectCopyOfRewrite()
		})
	}
}

func TestChangeOfMetadataDuringACopyIsCopied(t *testing.T) {
	t.Parallel()
	for _, ignoresConditions := range []bool{false, true} {
		f := newWorker(t, emulatortest.Start(t), Config{Capabilities: store.Capabilities{IgnoresDeleteConditions: ignoresConditions}})
		f.putDirectly(testPath, "a")
		f.runAround(inTrash(emulator.FaultHoldResponse, "CopyObject", 1), func() error { return f.delete(testPath, object.RetainDefault) }, f.rewriteDirectly)
		f.expectCopyOfRewrite()
	}
}

func TestChangeOfMetadataBeforeAResendIsCopied(t *testing.T) {
	f := newFixture(t)
	f.check(f.put(testPath, "a", object.RetainDefault))
	f.addFault(emulator.Fault{Kind: emulator.FaultError, Status: 503, Operations: []string{"PutObject"}, Count: 1})
	hold := emulator.Fault{Kind: emulator.FaultHoldResponse, Operations: []string{"HeadObject"}, Count: 1}
	f.runAround(hold, func() error { return f.put(testPath, "b", object.RetainDefault) }, f.rewriteDirectly)
	f.expectCopyOfRewrite()
}

func TestOverwriteCopiesAConcurrentDirectWrite(t *testing.T) {
	f := newFixture(t)
	f.putDirectly(testPath, "first")
	f.runAround(inTrash(emulator.FaultHoldResponse, "CopyObject", 1),
		func() error { return f.put(testPath, "new", object.RetainDefault) }, func() { f.putDirectly(testPath, "second") })
	f.expectCopies("overwritten:first", "overwritten:second")
}

func TestOldVersionThatTheOwnerHasMissedIsCopied(t *testing.T) {
	t.Parallel()
	f := newWorker(t, emulatortest.Start(t, "prefix=old/,count=1,size=1KiB"), Config{})
	f.cached = &object.Fingerprint{ETag: object.ParseETag("served"), LastModified: 1}
	f.check(f.put(testBucket+object.Path(f.listStoredNames(testBucket + "old/")[0]), "new", object.RetainDefault))
	if entries := f.list(testBucket); len(entries) != 1 || entries[0].Reason != "missed" {
		t.Errorf("the trash has %+v, expected one copy with the reason missed", entries)
	}
}

func TestFailedCopyRevealsItsFileOnlyAfterASync(t *testing.T) {
	f := newFixture(t)
	f.putDirectly(testPath, "a")
	f.check(f.server.SetSettings(t.Context(), emulator.Settings{ArchivedPrefixes: "test/"}))
	f.onSync = func() error { return errors.New("no owner") }
	f.expectError(f.delete(testPath, object.RetainDefault), object.ErrUnavailable, "synced")
}

// No condition of the store covers the attributes.
func TestKnownIssueChangeOfMetadataAfterTheLastHeadHasNoCopy(t *testing.T) {
	f := newFixture(t)
	f.check(f.put(testPath, "a", object.RetainDefault))
	hold := emulator.Fault{Kind: emulator.FaultHoldRequest, Operations: []string{"PutObject"}, Count: 1}
	f.runAround(hold, func() error { return f.put(testPath, "b", object.RetainDefault) }, f.rewriteDirectly)
	knownissue.Check(t, len(f.list(testPath)) > 0, "an overwrite copies every direct write that it destroys")
}
