package writethrough

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/emulatortest"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
)

func TestRewriteOfEqualBytesExplainsOnlyAttributes(t *testing.T) {
	f := newFixture(t, emulatortest.Start(t))
	checkLog := func(stage string, version object.Info, otherHash uint64, expected [3]bool) {
		versionHash := object.HashVersion(testPath, version.ETag)
		actual := [3]bool{
			f.replacements.answerQuery(t.Context(), replacementQuery{testPath, time.Minute, []uint64{versionHash, versionHash}}),
			f.replacements.answerQuery(t.Context(), replacementQuery{testPath, time.Minute, []uint64{versionHash, otherHash}}),
			f.replacements.wasWritten(versionQuery{testPath, version.ETag.Quoted(), version.LastModified, 0, time.Second}),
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
	etag, err := f.Put(t.Context(), testPath, newBody([]byte("content")), object.PutOptions{})
	time.Sleep(maxPendingWait + 100*time.Millisecond)
	for maxAge, expected := range map[time.Duration]bool{0: true, time.Since(startedAt): true, time.Millisecond: false} {
		if actual := f.replacements.wasWritten(versionQuery{Path: testPath, ETag: etag.Quoted(), MaxAge: maxAge}); actual != expected || err != nil {
			t.Errorf("the PUT returned %v, and wasWritten %t for MaxAge=%v, expected %t", err, actual, maxAge, expected)
		}
	}
}

func TestUnconditionalMutationsLogWhatTheyReplace(t *testing.T) {
	const sourcePath = testPath + "-source"
	f := newFixture(t, emulatortest.Start(t))
	f.config.AllowsUnconditionalWrites = true
	f.config.Capabilities.IgnoresCopyConditions, f.config.Capabilities.IgnoresDeleteConditions = true, true
	if _, err := f.Put(t.Context(), sourcePath, newBody([]byte("source")), object.PutOptions{}); err != nil {
		t.Fatal(err)
	}
	copyFrom := func(path object.Path) error {
		_, err := f.Copy(t.Context(), testPath, object.CopySource{Path: path}, object.CopyOptions{ReplaceAttributes: true})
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
		wasReplaced := f.replacements.answerQuery(t.Context(), replacementQuery{testPath, time.Minute, []uint64{object.HashVersion(testPath, etag), 1}})
		wasWritten := f.replacements.wasWritten(versionQuery{Path: testPath, ETag: etag.Quoted()})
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
	return f.replacements.wasWritten(versionQuery{
		Path: testPath, ETag: version.ETag.Quoted(), LastModified: version.LastModified, StalenessBound: 30 * time.Second,
	})
}

func TestRewriteOfOldBytesIsAWriteThroughTheCache(t *testing.T) {
	for age, expected := range map[time.Duration]bool{0: false, 15 * time.Second: false, 35 * time.Second: true} {
		f := newFixture(t, emulatortest.Start(t))
		f.config.Store = backdatingStore{f.config.Store, age}
		if err := f.putDirectly("content"); err != nil {
			t.Fatal(err)
		}
		for index := range 2 {
			if err := f.put("content"); err != nil || f.isStoredVersionLogged() != expected {
				t.Errorf("rewrite %d of a direct write of age %v returned %v, expected wasWritten=%t", index, age, err, expected)
			}
		}
	}
}

func TestRetryOfAnAppliedPutIsAWriteThroughTheCache(t *testing.T) {
	f := newFixture(t, emulatortest.Start(t))
	failPut := func(kind emulator.FaultKind, text string) {
		if _, err := f.server.AddFault(t.Context(), emulator.Fault{Kind: kind, Operations: []string{"PutObject"}, Count: 1}); err != nil {
			t.Fatal(err)
		}
		if err := f.put(text); !errors.Is(err, object.ErrInternal) {
			t.Fatalf("the PUT returned %v, expected an unknown outcome", err)
		}
	}
	failPut(emulator.FaultLoseResponse, "first")
	if err := f.put("first"); err != nil || !f.isStoredVersionLogged() {
		t.Errorf("the retry of a creation returned %v, expected wasWritten=true", err)
	}
	firstETag, _ := f.keys.getETag(testPath)
	failPut(emulator.FaultLoseResponse, "second")
	if err := f.put("second"); err != nil || !f.isStoredVersionLogged() ||
		!f.replacements.answerQuery(t.Context(), replacementQuery{testPath, time.Minute, []uint64{object.HashVersion(testPath, firstETag), 1}}) {
		t.Errorf("the retry of an overwrite returned %v, expected both versions in the log", err)
	}
	failPut(emulator.FaultDropRequest, "third")
	if err := errors.Join(f.putDirectly("direct"), f.put("direct")); err != nil || f.isStoredVersionLogged() {
		t.Errorf("the rewrite of a direct write after another failed PUT returned %v, expected wasWritten=false", err)
	}
}
