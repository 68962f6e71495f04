package writethrough

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/readhistory"
	"github.com/loxbridge/ringcache/internal/testkit/emulatortest"
	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
)

func TestRewriteOfEqualBytesExplainsOnlyAttributes(t *testing.T) {
	f := newFixture(t, emulatortest.Start(t))
	checkLog := func(stage string, version object.Info, otherHash uint64, expected [3]bool) {
		versionHash := object.HashVersion(testPath, version.ETag)
		actual := [3]bool{
			f.replacements.handleQuery(t.Context(), readhistory.ReplacementQuery{Path: testPath, MaxAge: time.Minute, VersionHashes: []uint64{versionHash, versionHash}}),
			f.replacements.handleQuery(t.Context(), readhistory.ReplacementQuery{Path: testPath, MaxAge: time.Minute, VersionHashes: []uint64{versionHash, otherHash}}),
			f.replacements.wasWritten(readhistory.VersionQuery{Path: testPath, ETag: version.ETag.Quoted(), LastModified: version.LastModified}),
		}
		if actual != expected {
			t.Errorf("after %s, the log reports a change of attributes, one of bytes and the creation as %v, expected %v", stage, actual, expected)
		}
	}
	putTwice := func(text string, putFirst func(string) error) object.Info {
		writeErr := errors.Join(putFirst(text), f.put(text))
		version, err := f.server.Store.Head(t.Context(), testPath)
		if err := errors.Join(writeErr, err); err != nil {
			t.Fatal(err)
		}
		return version
	}
	direct := putTwice("direct", f.putDirectly)
	checkLog("the rewrite of a direct write", direct, 1, [3]bool{true, false, false})
	written := putTwice("through", f.put)
	checkLog("its replacement", direct, object.HashVersion(testPath, written.ETag), [3]bool{true, true, false})
	checkLog("the rewrite of that", written, 1, [3]bool{true, false, true})
}

func TestWriteExplainsNoLaterOmission(t *testing.T) {
	f, startedAt := newFixture(t, emulatortest.Start(t)), time.Now()
	etag, err := f.Put(t.Context(), testPath, newBody([]byte("content")), object.PutOptions{Confirmer: object.LocalCaller})
	time.Sleep(maxPendingWait + 100*time.Millisecond)
	for maxAge, expected := range map[time.Duration]bool{0: true, time.Since(startedAt): true, time.Millisecond: false} {
		if actual := f.replacements.wasWritten(readhistory.VersionQuery{Path: testPath, ETag: etag.Quoted(), MaxAge: maxAge}); actual != expected || err != nil {
			t.Errorf("the PUT returned %v, and wasWritten %t for MaxAge=%v, expected %t", err, actual, maxAge, expected)
		}
	}
}

func TestUnconditionalMutationsLogWhatTheyReplace(t *testing.T) {
	const sourcePath = testPath + "-source"
	f := newFixture(t, emulatortest.Start(t))
	f.config.AllowsUnconditionalWrites = true
	f.config.Capabilities.IgnoresCopyConditions, f.config.Capabilities.IgnoresDeleteConditions = true, true
	if _, err := f.Put(t.Context(), sourcePath, newBody([]byte("source")), object.PutOptions{Confirmer: object.LocalCaller}); err != nil {
		t.Fatal(err)
	}
	copyFrom := func(path object.Path) error {
		_, err := f.Copy(t.Context(), testPath, object.CopySource{Path: path}, object.CopyOptions{PutOptions: object.PutOptions{Confirmer: object.LocalCaller}, ReplaceAttributes: true})
		return err
	}
	for name, mutate := range map[string]func() error{
		"copy":      func() error { return copyFrom(sourcePath) },
		"self-copy": func() error { return copyFrom(testPath) },
		"delete":    func() error { return f.delete("") },
	} {
		etag, putErr := f.server.Store.Put(t.Context(), testPath, newBody([]byte(name)), object.PutOptions{})
		f.peeked = &object.Fingerprint{ETag: etag}
		if err := errors.Join(putErr, mutate()); err != nil {
			t.Fatal(err)
		}
		wasReplaced := f.replacements.handleQuery(t.Context(), readhistory.ReplacementQuery{Path: testPath, MaxAge: time.Minute, VersionHashes: []uint64{object.HashVersion(testPath, etag), 1}})
		wasWritten := f.replacements.wasWritten(readhistory.VersionQuery{Path: testPath, ETag: etag.Quoted()})
		if wasReplaced != (name != "self-copy") || wasWritten {
			t.Errorf("after a %s, the log has the direct write as replaced=%t and written=%t", name, wasReplaced, wasWritten)
		}
	}
}

// backdatingStore subtracts age from the Last-Modified of each HEAD.
type backdatingStore struct {
	Store
	age time.Duration
}

func (s backdatingStore) Head(ctx context.Context, path object.Path) (object.Info, error) {
	info, err := s.Store.Head(ctx, path)
	info.LastModified -= int64(s.age / time.Second)
	return info, err
}

func (f *fixture) isStoredVersionLogged() bool {
	version, err := f.server.Store.Head(f.t.Context(), testPath)
	if err != nil {
		f.t.Fatal(err)
	}
	return f.replacements.wasWritten(readhistory.VersionQuery{
		Path: testPath, ETag: version.ETag.Quoted(), LastModified: version.LastModified,
	})
}

// rewriteDirectWrite stores an object directly, with a Last-Modified that is age old, and rewrites its bytes through the cache.
func (f *fixture) rewriteDirectWrite(age time.Duration) {
	f.config.Store = backdatingStore{f.config.Store, age}
	if err := errors.Join(f.putDirectly("content"), f.put("content")); err != nil {
		f.t.Fatal(err)
	}
}

// failPut sends a PUT of text whose outcome is unknown because of a fault of kind.
func (f *fixture) failPut(kind emulator.FaultKind, text string) {
	if _, err := f.server.AddFault(f.t.Context(), emulator.Fault{Kind: kind, Operations: []string{"PutObject"}, Count: 1}); err != nil {
		f.t.Fatal(err)
	}
	if err := f.put(text); !errors.Is(err, object.ErrInternal) {
		f.t.Fatalf("the PUT returned %v, expected an unknown outcome", err)
	}
}

// A version that was just restored has its old Last-Modified.
func TestRewriteOfARestoredVersionStaysADirectWrite(t *testing.T) {
	for _, age := range []time.Duration{0, 15 * time.Second, 35 * time.Second, time.Hour} {
		f := newFixture(t, emulatortest.Start(t))
		if f.rewriteDirectWrite(age); f.isStoredVersionLogged() {
			t.Errorf("wasWritten=true after the rewrite of a direct write of age %v", age)
		}
		if err := f.put("content"); err != nil || f.isStoredVersionLogged() {
			t.Errorf("the second rewrite of a direct write of age %v returned %v, expected wasWritten=false", age, err)
		}
	}
}

func TestUnappliedPutDoesNotHideADirectWrite(t *testing.T) {
	for _, failedText := range []string{"failed", "another size"} {
		f := newFixture(t, emulatortest.Start(t))
		if err := f.put("first"); err != nil {
			t.Fatal(err)
		}
		firstETag, _ := f.keys.getETag(testPath)
		f.failPut(emulator.FaultDropRequest, failedText)
		if err := errors.Join(f.putDirectly("direct"), f.put("direct")); err != nil {
			t.Fatal(err)
		}
		isReplaced := f.replacements.handleQuery(t.Context(), readhistory.ReplacementQuery{Path: testPath, MaxAge: time.Minute, VersionHashes: []uint64{object.HashVersion(testPath, firstETag), 1}})
		if isWritten := f.isStoredVersionLogged(); isReplaced || isWritten {
			t.Errorf("after a failed PUT of %q and a rewritten direct write, wasReplaced=%t and wasWritten=%t, expected false", failedText, isReplaced, isWritten)
		}
	}
}

// retryAppliedPut sends a PUT of text whose response is lost, and repeats it.
func (f *fixture) retryAppliedPut(text string) {
	f.failPut(emulator.FaultLoseResponse, text)
	if err := f.put(text); err != nil || f.readStored() != text {
		f.t.Fatalf("the retry of the PUT of %q returned %v, and the store has %q", text, err, f.readStored())
	}
}

func TestRetriedPutsDoNotHideALaterDirectWrite(t *testing.T) {
	f := newFixture(t, emulatortest.Start(t))
	f.retryAppliedPut("first")
	f.retryAppliedPut("second")
	f.failPut(emulator.FaultDropRequest, "third")
	if err := errors.Join(f.putDirectly("direct"), f.put("direct")); err != nil || f.isStoredVersionLogged() {
		t.Errorf("the rewrite of a direct write after another failed PUT returned %v, expected wasWritten=false", err)
	}
}

func TestKnownIssueRetryOfAnAppliedPutCountsAsDirect(t *testing.T) {
	t.Run("creation", func(t *testing.T) {
		f := newFixture(t, emulatortest.Start(t))
		f.retryAppliedPut("first")
		knownissue.Check(t, f.isStoredVersionLogged(), "the retry of an applied PUT is a write through the cache")
	})
	t.Run("overwrite", func(t *testing.T) {
		f := newFixture(t, emulatortest.Start(t))
		if err := f.put("first"); err != nil {
			t.Fatal(err)
		}
		firstETag, _ := f.keys.getETag(testPath)
		f.retryAppliedPut("second")
		isReplaced := f.replacements.handleQuery(t.Context(), readhistory.ReplacementQuery{Path: testPath, MaxAge: time.Minute, VersionHashes: []uint64{object.HashVersion(testPath, firstETag), 1}})
		knownissue.Check(t, isReplaced && f.isStoredVersionLogged(), "after the retry of an applied overwrite, the log has both versions")
	})
}
