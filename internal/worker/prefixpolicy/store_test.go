package prefixpolicy

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/text/encoding/unicode"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/timeouts"
)

// controlObject is a store with one object.
type controlObject struct {
	mutex sync.Mutex
	data  []byte
	etag  object.ETag
	// beforeWrite, if it is not nil, runs once. nextWriteError is returned once, by a write that is applied.
	beforeWrite    func()
	nextWriteError error
	writeCount     int
}

func (c *controlObject) ReadObject(_ context.Context, _ object.Path, knownETag object.ETag) ([]byte, object.ETag, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.data == nil {
		return nil, object.ETag{}, object.ErrNotFound
	} else if knownETag == c.etag {
		return nil, c.etag, object.ErrNotModified
	}
	return c.data, c.etag, nil
}

func (c *controlObject) WriteObject(_ context.Context, _ object.Path, data []byte, expectedETag object.ETag) (object.ETag, error) {
	if run := c.beforeWrite; run != nil {
		c.beforeWrite = nil
		run()
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if expectedETag != c.etag {
		return object.ETag{}, object.ErrPreconditionFailed
	}
	c.writeCount++
	err := c.nextWriteError
	c.data, c.etag, c.nextWriteError = data, object.ParseETag(fmt.Sprint(c.writeCount)), nil
	return c.etag, err
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func setPinned(t *testing.T, objects *controlObject, isPinned bool, prefixes ...object.Path) error {
	return NewStore(objects).Update(t.Context(), func(document *Document) error { return document.SetPinned(prefixes, isPinned) })
}

func expectPins(t *testing.T, objects *controlObject, expected ...object.Path) {
	t.Helper()
	reader := NewStore(objects)
	check(t, reader.Refresh(t.Context()))
	if pins := reader.GetLatest().GetPinnedPrefixes(); !slices.Equal(pins, expected) {
		t.Fatalf("the pins are %q, expected %q", pins, expected)
	}
}

func generatePrefixes(count int) (prefixes []object.Path) {
	for index := range count {
		prefixes = append(prefixes, object.Path(fmt.Sprintf("bucket/%05d/", index)))
	}
	return prefixes
}

func readFixture(t *testing.T, name string) string {
	content, err := os.ReadFile(filepath.Join("testdata", name))
	check(t, err)
	return string(content)
}

func importPins(t *testing.T, objects *controlObject, content string) error {
	path := filepath.Join(t.TempDir(), "pins.json")
	check(t, os.WriteFile(path, []byte(content), 0o600))
	err := NewStore(objects).ImportPinsFile(t.Context(), path)
	if _, statErr := os.Stat(path); (statErr == nil) != (err != nil) {
		t.Errorf("the import returned %v and the file gives %v, expected that only a success renames it", err, statErr)
	}
	return err
}

func TestWorkerThatMissedAnUnpinNeverRestoresThePin(t *testing.T) {
	objects := new(controlObject)
	check(t, setPinned(t, objects, true, "bucket/removed/"))
	absent := NewStore(objects)
	check(t, absent.Refresh(t.Context()))
	check(t, setPinned(t, objects, false, "bucket/removed/"))
	check(t, setPinned(t, objects, false, generatePrefixes(20_000)...))
	check(t, absent.Update(t.Context(), func(document *Document) error { return document.SetPinned([]object.Path{"bucket/new/"}, true) }))
	expectPins(t, objects, "bucket/new/")
	if len(objects.data) > 200 {
		t.Errorf("the document has %d bytes, expected no record of each removal", len(objects.data))
	}
}

func TestUpdateSurvivesARaceAndAnUnknownOutcome(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		objects := new(controlObject)
		objects.beforeWrite = func() { check(t, setPinned(t, objects, true, "bucket/a/")) }
		check(t, setPinned(t, objects, true, "bucket/b/"))
		objects.nextWriteError = object.ErrInternal
		check(t, setPinned(t, objects, true, "bucket/c/"))
		expectPins(t, objects, "bucket/a/", "bucket/b/", "bucket/c/")
		if objects.writeCount != 3 {
			t.Errorf("the store has applied %d writes, expected 3", objects.writeCount)
		}
	})
}

func TestPrefixKeepsEveryByte(t *testing.T) {
	objects, prefixes := new(controlObject), []object.Path{"bucket/", "bucket/%41 +?#\"\n", "bucket/../é", "bucket/\xff\x00"}
	check(t, setPinned(t, objects, true, prefixes...))
	expectPins(t, objects, prefixes...)
}

func TestPinBeyondTheLimitChangesNothing(t *testing.T) {
	objects, prefixes := new(controlObject), generatePrefixes(MaxPinCount)
	check(t, setPinned(t, objects, true, prefixes...))
	if err := setPinned(t, objects, true, "bucket/more/"); !errors.Is(err, object.ErrInvalidArgument) {
		t.Errorf("the pin returned %v, expected ErrInvalidArgument", err)
	}
	expectPins(t, objects, prefixes...)
}

func TestUnreadableDocumentIsNotOverwritten(t *testing.T) {
	for content, cause := range map[string]string{
		`{"format_version":4,"rules":[]}`:                                         "format_version is 4, expected 3",
		`{"format_version":3,"rules":{"b/":{"quota_bytes":-1}}}`:                  "no negative size",
		`{"format_version":3,"rules":{"b/":{"quota_bytes":1,"reserve_bytes":2}}}`: "no reserve above the quota",
		`{"format_version":2,"rules":{"bucket/":{"staleness":"25h"}}}`:            "expected 0 to 24h",
		`{"format_version":2,"rules":{"bucket/":{"staleness":"1"}}}`:              "missing unit",
		`{"format_version":1,"rules":{"b/":{"quota":1}}}`:                         `unknown field "quota"`,
		`{"format_version":1,"rules":{"b/%zz":{"pin":true}}}`:                     "no valid prefix",
		`{"format_version":1,`:                                                    "unexpected end",
	} {
		objects := &controlObject{data: []byte(content), etag: object.ParseETag("first")}
		if err := setPinned(t, objects, true, "bucket/a/"); !strings.Contains(fmt.Sprint(err), cause) || objects.writeCount > 0 {
			t.Errorf("on %s, the pin returned %v after %d writes, expected %q and none", content, err, objects.writeCount, cause)
		}
	}
}

func TestDocumentSavedByAnEditorKeepsItsRules(t *testing.T) {
	const text = "\ufeff{\r\n\"format_version\": 1,\r\n\r\n\"rules\": {\"bucket/a/\": {\"pin\": true}}}\r\n"
	utf16Text, err := unicode.UTF16(unicode.LittleEndian, unicode.IgnoreBOM).NewEncoder().String(text)
	check(t, err)
	for _, content := range []string{text, utf16Text} {
		objects := &controlObject{data: []byte(content), etag: object.ParseETag("first")}
		check(t, setPinned(t, objects, true, "bucket/b/"))
		expectPins(t, objects, "bucket/a/", "bucket/b/")
	}
}

// silentStore lets each read time out.
type silentStore struct{ ControlObjects }

func (silentStore) ReadObject(ctx context.Context, _ object.Path, _ object.ETag) ([]byte, object.ETag, error) {
	return nil, object.ETag{}, cmp.Or(clock.Sleep(ctx, timeouts.ControlRequest), error(object.ErrUnavailable))
}

func TestConcurrentUpdatesFailWithinOneTimeoutOfASilentStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		policy, startedAt := NewStore(silentStore{}), time.Now()
		var group sync.WaitGroup
		for range 3 {
			group.Go(func() {
				if err := policy.Refresh(t.Context()); !errors.Is(err, object.ErrUnavailable) || time.Since(startedAt) > timeouts.Request {
					t.Errorf("Refresh returned %v after %v, expected ErrUnavailable within %v", err, time.Since(startedAt), timeouts.Request)
				}
			})
		}
		group.Wait()
	})
}

// The files were written by those releases.
func TestImportOfEveryWorkersFileInAnyOrder(t *testing.T) {
	const onlyHere = `[{"prefix":"b3RoZXIv","is_pinned":true,"revision":7,"origin":9}]` // other/
	for _, release := range []string{"without-writers", "0.1.0"} {
		outdated, current := readFixture(t, "pins-"+release+"-before-unpin.json"), readFixture(t, "pins-"+release+"-after-unpin.json")
		for _, files := range [][]string{{outdated, current, onlyHere, outdated}, {onlyHere, current, outdated}} {
			objects := new(controlObject)
			for _, content := range files {
				check(t, importPins(t, objects, content))
			}
			expectPins(t, objects, "other/", "sample/a b%/", "sample/kept/")
			writeCount := objects.writeCount
			if check(t, importPins(t, objects, current)); objects.writeCount != writeCount {
				t.Error("the import of a known file has written the document")
			}
		}
	}
}

func TestImportKeepsARemovalWhoseRecordWasForgotten(t *testing.T) {
	const forgetful = `[{"prefix":"Lw==","is_pinned":false,"revision":1799554495639627,"origin":12504121695476045318}]`
	outdated := readFixture(t, "pins-0.1.0-before-unpin.json")
	for _, files := range [][]string{{outdated, forgetful}, {forgetful, outdated}} {
		objects := new(controlObject)
		for _, content := range files {
			check(t, importPins(t, objects, content))
		}
		expectPins(t, objects)
	}
}

func TestLateImportUndoesNoCommand(t *testing.T) {
	objects, file := new(controlObject), readFixture(t, "pins-0.1.0-after-unpin.json")
	check(t, setPinned(t, objects, false, "sample/kept/"))
	check(t, setPinned(t, objects, true, "sample/removed/"))
	check(t, importPins(t, objects, file))
	expectPins(t, objects, "sample/a b%/", "sample/removed/")

	check(t, setPinned(t, objects, false, generatePrefixes(maxOverrideCount)...))
	if err := importPins(t, objects, file); !errors.Is(err, ErrImportClosed) {
		t.Errorf("the import returned %v, expected ErrImportClosed", err)
	}
	expectPins(t, objects, "sample/a b%/", "sample/removed/")
}

func TestDamagedPinsFileStays(t *testing.T) {
	objects := new(controlObject)
	if err := importPins(t, objects, `[{"prefix":`); err == nil || objects.writeCount > 0 {
		t.Errorf("the import returned %v after %d writes, expected an error and none", err, objects.writeCount)
	}
}

// The first call's client has given up while its write is in transit. The second call finds nothing to change.
func TestChangeWithoutEffectFencesAnEarlierWrite(t *testing.T) {
	objects := new(controlObject)
	setPinnedForClient := func(ctx context.Context, isPinned bool) error {
		return NewStore(objects).UpdateForClient(ctx, object.LocalCaller, func(d *Document) error { return d.SetPinned([]object.Path{"bucket/a/"}, isPinned) })
	}
	check(t, setPinnedForClient(t.Context(), true))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	objects.beforeWrite = func() {
		cancel()
		check(t, setPinnedForClient(t.Context(), true))
	}
	if err := setPinnedForClient(ctx, false); err == nil {
		t.Error("the abandoned call succeeded")
	}
	expectPins(t, objects, "bucket/a/")
}
