package trash

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/store"
	"github.com/loxbridge/ringcache/internal/system/recentmap"
	"github.com/loxbridge/ringcache/internal/testkit/emulatortest"
	"github.com/loxbridge/ringcache/internal/testkit/longtest"
	"github.com/loxbridge/ringcache/internal/tools/dataset"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
)

const absent = "NoSuchKey"

// inTrash selects the requests of a fault that write the default location.
func inTrash(kind emulator.FaultKind, operation string, count int64) emulator.Fault {
	return emulator.Fault{Kind: kind, Operations: []string{operation}, Prefix: testControl, Count: count}
}

func waitForNextSecond() {
	time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(1050 * time.Millisecond)))
}

func (f *fixture) cacheStoredVersion(path object.Path) {
	info, err := f.server.Store.Head(f.t.Context(), path)
	f.check(err)
	f.cached = &info.Fingerprint
}

func (f *fixture) uploadInParts(path object.Path, text string) error {
	ctx, upload, part := f.t.Context(), object.Upload{Path: path}, object.Part{Number: 1}
	upload.ID, _ = f.writer.CreateUpload(ctx, path, object.PutOptions{})
	part.ETag, _ = f.writer.UploadPart(ctx, upload, 1, newBody(text))
	_, err := f.writer.CompleteUpload(ctx, upload, []object.Part{part}, object.MutationOptions{Confirmer: object.LocalCaller})
	return err
}

func TestEveryMutationRetainsADirectWrite(t *testing.T) {
	ifMatch := func(etag object.ETag) object.WriteConditions { return object.WriteConditions{IfMatch: etag.Quoted()} }
	for name, mutate := range map[string]func(f *fixture, etag object.ETag) error{
		"deleted":         func(f *fixture, _ object.ETag) error { return f.delete(testPath, object.RetainDefault) },
		"overwritten put": func(f *fixture, _ object.ETag) error { return f.put(testPath, "new", object.RetainDefault) },
		"overwritten stream": func(f *fixture, _ object.ETag) error {
			return f.put(testPath, strings.Repeat("n", 3<<20), object.RetainDefault)
		},
		"overwritten upload": func(f *fixture, _ object.ETag) error { return f.uploadInParts(testPath, "new") },
		"overwritten copy": func(f *fixture, _ object.ETag) error {
			f.putDirectly(testBucket+"source", "new")
			_, err := f.writer.Copy(f.t.Context(), testPath, object.CopySource{Path: testBucket + "source"},
				object.CopyOptions{PutOptions: object.PutOptions{Confirmer: object.LocalCaller}})
			return err
		},
		"overwritten if-match": func(f *fixture, etag object.ETag) error {
			_, err := f.writer.Put(f.t.Context(), testPath, newBody("new"), object.PutOptions{Conditions: ifMatch(etag), Confirmer: object.LocalCaller})
			return err
		},
		"deleted if-match": func(f *fixture, etag object.ETag) error {
			return f.writer.Delete(f.t.Context(), testPath, object.MutationOptions{Conditions: ifMatch(etag), Confirmer: object.LocalCaller})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, reason := range []string{strings.Fields(name)[0], "missed"} {
				f := newWorker(t, emulatortest.Start(t), Config{})
				f.check(f.put(testPath, "served", object.RetainDefault))
				if reason == "missed" {
					f.cacheStoredVersion(testPath)
				}
				f.check(mutate(f, f.putDirectly(testPath, "missed")))
				if f.cached = nil; f.readStored(testPath) == "missed" {
					t.Error("the mutation was not applied")
				}
				f.expectCopies(reason + ":missed")
				if count := f.getMetric("copies_total", reason); count != 1 || !strings.Contains(f.log.String(), "path=s3://test/dir/key reason="+reason) {
					t.Errorf("the metric is %v, expected 1 and a line in the log %q", count, f.log.String())
				}
			}
		})
	}
}

func TestExemptions(t *testing.T) {
	const old, marker, versioned, excluded = testBucket + "old/", testBucket + "dir/", testBucket + "versioned/key", testBucket + "scratch/key"
	for _, test := range []struct {
		name string
		// prepare returns the path that is then destroyed.
		prepare func(f *fixture) object.Path
		// isCopied is the outcome by default, and isCopiedOnRequest that with a requested retention.
		isCopied, isCopiedOnRequest bool
	}{
		{"write through this worker", func(f *fixture) object.Path { f.check(f.put(testPath, "a", 0)); return testPath }, false, true},
		{"upload through this worker", func(f *fixture) object.Path { f.check(f.uploadInParts(testPath, "a")); return testPath }, false, true},
		{"write through another worker", func(f *fixture) object.Path {
			f.check(newWorker(f.t, f.server, Config{}).put(testPath, "a", 0))
			return testPath
		}, true, true},
		{"write whose sync failed", func(f *fixture) object.Path {
			f.onSync = func() error { f.onSync = nil; return object.ErrUnavailable }
			f.expectError(f.put(testPath, "a", 0), object.ErrInternal, "synced")
			return testPath
		}, true, true},
		{"direct write of the same bytes", func(f *fixture) object.Path {
			f.check(f.put(testPath, "a", 0))
			waitForNextSecond()
			f.putDirectly(testPath, "a")
			return testPath
		}, true, true},
		{"direct write of bytes that this worker has deleted", func(f *fixture) object.Path {
			f.check(errors.Join(f.put(testPath, "a", 0), f.delete(testPath, 0)))
			f.putDirectly(testPath, "a")
			return testPath
		}, true, true},
		{"old version", func(f *fixture) object.Path { return testBucket + object.Path(f.listStoredNames(old)[0]) }, false, true},
		{"empty directory marker", func(f *fixture) object.Path { f.putDirectly(marker, ""); return marker }, false, true},
		{"directory marker with bytes", func(f *fixture) object.Path { f.putDirectly(marker, "a"); return marker }, true, true},
		{"empty file", func(f *fixture) object.Path { f.putDirectly(testPath, ""); return testPath }, true, true},
		{"version with an ID", func(f *fixture) object.Path { f.putDirectly(versioned, "a"); return versioned }, false, false},
		{"excluded prefix", func(f *fixture) object.Path { f.putDirectly(excluded, "a"); return excluded }, false, false},
	} {
		for retention, isCopied := range map[object.Retention]bool{
			object.RetainDefault: test.isCopied, object.RetainClose: test.isCopiedOnRequest, object.RetainNothing: false,
		} {
			t.Run(test.name+" with "+retention.String(), func(t *testing.T) {
				t.Parallel()
				for _, isDelete := range []bool{false, true} {
					f := newWorker(t, emulatortest.Start(t, "prefix=old/,count=1,size=1KiB"), Config{Policy: Policy{ExcludedPrefixes: []object.Path{testBucket + "scratch/"}}})
					f.check(f.server.SetSettings(t.Context(), emulator.Settings{VersionedPrefixes: "test/versioned/"}))
					if path := test.prepare(f); isDelete {
						f.check(f.delete(path, retention))
					} else {
						f.check(f.put(path, "new", retention))
					}
					if entries := f.list(testBucket); (len(entries) == 1) != isCopied {
						t.Errorf("with isDelete %t the trash has %+v, expected a copy: %t", isDelete, entries, isCopied)
					}
				}
			})
		}
	}
}

func TestWriteThatTakesOverASecondIsExempt(t *testing.T) {
	f := newFixture(t)
	f.addFault(emulator.Fault{Kind: emulator.FaultHoldRequest, Operations: []string{"PutObject"}, Delay: 1100 * time.Millisecond, Count: 1})
	f.check(errors.Join(f.put(testPath, "a", object.RetainDefault), f.delete(testPath, object.RetainDefault)))
	f.expectCopies()
}

func TestDeleteRetainsAWriteThatIsNotSyncedYet(t *testing.T) {
	f := newFixture(t)
	f.onSync = func() error { f.onSync = nil; return f.delete(testPath, object.RetainDefault) }
	f.check(f.put(testPath, "a", object.RetainDefault))
	f.expectCopies("deleted:a")
}

// The store copies another version than the one named, and the named one then returns.
func TestCopyUnderAnIgnoredSourceConditionDoesNotCount(t *testing.T) {
	var f *fixture
	var wasCopied, wasRestored atomic.Bool
	f = newFixtureWithProxy(t, func(response http.ResponseWriter, request *http.Request, next http.Handler) {
		if request.Header.Get("X-Amz-Copy-Source") != "" && !wasCopied.Swap(true) {
			f.putDirectly(testPath, "second")
			etag := f.putDirectly(object.Path(request.URL.Path[1:]), "second")
			_, _ = io.WriteString(response, "<CopyObjectResult><ETag>"+etag.String()+"</ETag></CopyObjectResult>")
			return
		}
		if request.Method == http.MethodDelete && !wasRestored.Swap(true) {
			f.putDirectly(testPath, "first")
		}
		next.ServeHTTP(response, request)
	})
	f.putAndDelete(testPath, "first")
	f.expectCopies("deleted:first")
}

// The source has the same fingerprint before the first copy and after it, and other bytes while the store reads it.
func TestUnconditionalCopyOfANewVersionIsRepeated(t *testing.T) {
	longtest.Require(t)
	var f *fixture
	var wasCopied atomic.Bool
	f = newFixtureWithProxy(t, func(response http.ResponseWriter, request *http.Request, next http.Handler) {
		if request.Header.Get("X-Amz-Copy-Source") == "" || wasCopied.Swap(true) {
			next.ServeHTTP(response, request)
			return
		}
		etag := f.putDirectly(object.Path(request.URL.Path[1:]), "other")
		_, _ = io.WriteString(response, "<CopyObjectResult><ETag>"+etag.String()+"</ETag></CopyObjectResult>")
	})
	f.config.Capabilities.IgnoresSourceConditions = true
	f.putAndDelete(testPath, "first")
	f.expectCopies("deleted:first")
}

func TestOverwriteOfAnExemptVersionTakesOneHead(t *testing.T) {
	f := newFixture(t)
	f.check(f.put(testPath, "a", object.RetainDefault))
	f.cacheStoredVersion(testPath)
	f.check(f.put(testPath, "b", object.RetainDefault))
	if stats := f.getStats(); stats.SumRequests() != 3 || len(stats.TrashRequests) > 0 {
		t.Errorf("the requests are %v and %v, expected two PUTs and a HEAD", stats.Requests, stats.TrashRequests)
	}
}

func TestQueuedWritersOfOneKeyMakeNoCopy(t *testing.T) {
	f := newFixture(t)
	f.onSync = func() error { time.Sleep(20 * time.Millisecond); return nil }
	var writers sync.WaitGroup
	for writerIndex := range 8 {
		writers.Go(func() {
			for index := range 5 {
				if err := f.put(testPath, strconv.Itoa(100*writerIndex+index), object.RetainDefault); err != nil {
					t.Error(err)
				}
			}
		})
	}
	writers.Wait()
	f.expectCopies()
}

func TestFailedCopyDestroysNothing(t *testing.T) {
	large := string(dataset.Generate(1, testPartSize+1))
	for _, test := range []struct {
		operation, content string
		status             int
		expected           error
	}{
		{"CopyObject", "a", 500, object.ErrUnavailable}, {"CopyObject", "a", 503, object.ErrThrottled}, {"CopyObject", "a", 403, ErrCopyFailed},
		{"CopyObject", "a", 412, ErrCopyFailed}, {"CopyObject", "a", 404, ErrCopyFailed}, {"CreateMultipartUpload", large, 403, ErrCopyFailed},
		{"UploadPartCopy", large, 500, object.ErrUnavailable}, {"CompleteMultipartUpload", large, 500, object.ErrUnavailable},
	} {
		t.Run(test.operation+strconv.Itoa(test.status), func(t *testing.T) {
			f, fault, remedy := newFixture(t), inTrash(emulator.FaultError, test.operation, 0), ""
			if fault.Status = test.status; errors.Is(test.expected, ErrCopyFailed) {
				remedy = "rm --permanent"
			}
			f.putDirectly(testPath, test.content)
			_, removeFault := f.addFault(fault)
			f.expectError(f.delete(testPath, object.RetainDefault), test.expected, remedy)
			f.expectError(f.put(testPath, "new", object.RetainDefault), test.expected, remedy)
			if uploads, _ := f.server.Store.ListUploads(t.Context(), testControl); f.readStored(testPath) != test.content || len(uploads) > 0 {
				t.Fatalf("the store has %.20q and the uploads %v, expected the old bytes and none", f.readStored(testPath), uploads)
			}
			removeFault()
			f.check(f.delete(testPath, object.RetainDefault))
			f.expectCopies("deleted:" + test.content)
		})
	}
}

func TestArchivedObjectIsDeletedOnlyPermanently(t *testing.T) {
	f := newFixture(t)
	f.putDirectly(testPath, "a")
	f.check(f.server.SetSettings(t.Context(), emulator.Settings{ArchivedPrefixes: "test/"}))
	f.expectError(f.delete(testPath, object.RetainDefault), ErrCopyFailed, "--no-trash")
	f.check(f.delete(testPath, object.RetainNothing))
}

func TestLostResponseOfACopyIsRepeated(t *testing.T) {
	for operation, content := range map[string]string{"CopyObject": "a", "CompleteMultipartUpload": string(dataset.Generate(1, testPartSize+1))} {
		t.Run(operation, func(t *testing.T) {
			f := newFixture(t)
			f.addFault(inTrash(emulator.FaultLoseResponse, operation, 1))
			f.putAndDelete(testPath, content)
			f.expectCopies("deleted:" + content)
		})
	}
}

func TestVersionWrittenDuringACopyIsRetainedByADelete(t *testing.T) {
	for _, test := range []struct {
		name                    string
		hold                    emulator.FaultKind
		ignoredOperation        string
		ignoresDeleteConditions bool
		expected                []string
	}{
		{"before the copy", emulator.FaultHoldRequest, "", false, []string{"deleted:second"}},
		{"after the copy", emulator.FaultHoldResponse, "", false, []string{"deleted:first", "deleted:second"}},
		{"delete condition ignored", emulator.FaultHoldResponse, "DeleteObject", true, []string{"deleted:first", "deleted:second"}},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			f := newWorker(t, emulatortest.Start(t), Config{Capabilities: store.Capabilities{IgnoresDeleteConditions: test.ignoresDeleteConditions}})
			if test.ignoredOperation != "" {
				f.addFault(emulator.Fault{Kind: emulator.FaultIgnoreConditions, Operations: []string{test.ignoredOperation}})
			}
			f.putDirectly(testPath, "first")
			id, release := f.addFault(inTrash(test.hold, "CopyObject", 1))
			result := make(chan error)
			go func() { result <- f.delete(testPath, object.RetainDefault) }()
			f.check(f.server.WaitForFault(t.Context(), id, 1))
			f.putDirectly(testPath, "second")
			release()
			f.check(<-result)
			f.expectCopies(test.expected...)
		})
	}
}

func TestSlowCopyOutlivesItsRequests(t *testing.T) {
	f := newFixture(t)
	f.maxWait = 200 * time.Millisecond
	f.putDirectly(testPath, "a")
	id, release := f.addFault(inTrash(emulator.FaultHoldRequest, "CopyObject", 1))
	ctx, cancel := context.WithCancel(t.Context())
	go func() { _ = f.server.WaitForFault(ctx, id, 1); cancel() }()
	if err := f.writer.Delete(ctx, testPath, object.MutationOptions{Confirmer: object.LocalCaller}); err == nil {
		t.Fatal("the abandoned delete succeeded")
	}
	f.expectError(f.delete(testPath, object.RetainDefault), object.ErrTrashCopyPending, "repeat")
	release()
	f.tasks.Wait()
	if f.readStored(testPath) != "a" {
		t.Fatal("a delete was applied after its client had gone")
	}
	f.maxWait = defaultMaxWait
	f.check(f.delete(testPath, object.RetainDefault))
	if count := f.getStats().TrashRequests["CopyObject"]; count != 1 || f.readStored(testPath) != absent {
		t.Errorf("the store has %q after %d copies, expected nothing after 1", f.readStored(testPath), count)
	}
	f.expectCopies("deleted:a")
}

// Each repetition of a request must find its copy, or no copy that takes longer than maxWait would ever serve one.
func TestSlowCopyIsNotRestarted(t *testing.T) {
	for name, test := range map[string]struct {
		// interfere runs between the repetitions of a delete.
		interfere     func(f *fixture)
		expectedCount int
	}{
		"by an overwrite of its path": {func(f *fixture) {
			f.expectError(f.put(testPath, "new", object.RetainDefault), object.ErrTrashCopyPending, "repeat")
		}, 2},
		"by the copies of other paths": {func(f *fixture) {
			f.maxWait = defaultMaxWait
			for _, key := range []object.Path{"a", "b", "c"} {
				f.putAndDelete(testBucket+key, "a")
			}
		}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.endedCopies = recentmap.New[copyKey, *copyTask](1)
			f.putDirectly(testPath, "a")
			f.checkLocation(t.Context(), testControl)
			hold := inTrash(emulator.FaultHoldRequest, "CopyObject", 0)
			hold.Prefix, _ = getShard(testControl, native.GetTrashShard(testPath)).getDirectory(testPath)
			_, release := f.addFault(hold)
			for range 3 {
				f.maxWait = 200 * time.Millisecond
				f.expectError(f.delete(testPath, object.RetainDefault), object.ErrTrashCopyPending, "repeat")
				test.interfere(f)
			}
			release()
			f.tasks.Wait()
			if entries := f.list(testPath); len(entries) != test.expectedCount {
				t.Errorf("the trash has %+v, expected %d copies", entries, test.expectedCount)
			}
		})
	}
}

func TestPurgedCopyIsNotReused(t *testing.T) {
	f := newFixture(t)
	f.putDirectly(testPath, "a")
	f.addFault(emulator.Fault{Kind: emulator.FaultError, Operations: []string{"DeleteObject"}, Prefix: testPath, Count: 1})
	f.expectError(f.delete(testPath, object.RetainDefault), object.ErrInternal, "")
	_, err := f.readAllPages(f.purgePage, administrator, testBucket)
	f.check(errors.Join(err, f.delete(testPath, object.RetainDefault)))
	f.expectCopies("deleted:a")
}

func TestCopyAndRestoreKeepMetadataTagsAndKey(t *testing.T) {
	for name, test := range map[string]struct {
		size         int64
		capabilities store.Capabilities
	}{
		"copy": {size: 10}, "parts": {size: 2*testPartSize + 1},
		"put":       {10, store.Capabilities{IgnoresCopyConditions: true}},
		"large put": {testPartSize + 1, store.Capabilities{IgnoresCopyConditions: true, IgnoresCompleteConditions: true}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, ctx, content := newWorker(t, emulatortest.Start(t), Config{Capabilities: test.capabilities}), t.Context(), string(dataset.Generate(1, test.size))
			attributes, _ := object.NewAttributes(map[string]string{"content-type": "text/csv", "x-amz-meta-owner": "ingest"})
			properties := object.Properties{Tags: "team=a%20b", Encryption: object.Encryption{Algorithm: "aws:kms", KMSKeyID: "own-key"}}
			source := properties
			source.StorageClass = "STANDARD_IA"
			_, err := f.config.Store.Put(ctx, testPath, newBody(content), object.PutOptions{Attributes: attributes, Properties: source})
			f.check(errors.Join(err, f.delete(testPath, object.RetainDefault)))
			f.check(f.restoreTo(administrator, f.list(testPath)[0], testPath, object.ETag{}))
			for _, path := range []object.Path{object.NewPath(testControl.Bucket(), f.listStoredNames(testControl)[0]), testPath} {
				info, headErr := f.config.Store.Head(ctx, path)
				tags, err := f.config.Store.ListTags(ctx, path)
				f.check(errors.Join(headErr, err))
				actual, hasAttributes := info.Attributes.GetProperties(), true
				for name, value := range attributes.All() {
					hasAttributes = hasAttributes && info.Attributes.Get(name) == value
				}
				actual.Tags = object.EncodeTags(tags)
				if actual != properties || !hasAttributes || f.readStored(path) != content {
					t.Errorf("%s has %+v, %q and %d bytes, expected %+v and the source's", path, actual, info.Attributes, info.Size, properties)
				}
			}
		})
	}
}

// CopyObject drops a redirect unless the request names it. The emulator has none, so a proxy adds one.
func TestCopyNamesTheRedirect(t *testing.T) {
	const header = "X-Amz-Website-Redirect-Location"
	var sent atomic.Value
	f := newFixtureWithProxy(t, func(response http.ResponseWriter, request *http.Request, next http.Handler) {
		if request.Header.Get("X-Amz-Copy-Source") != "" {
			sent.Store(request.Header.Get(header))
		}
		response.Header().Set(header, "/target")
		next.ServeHTTP(response, request)
	})
	f.putDirectly(testPath, "a")
	if _ = f.delete(testPath, object.RetainDefault); sent.Load() != "/target" {
		t.Errorf("the copy has the redirect %q, expected /target", sent.Load())
	}
}

func TestDefaultLocationIsRateLimited(t *testing.T) {
	t.Parallel()
	const otherBucket = "other"
	f := newWorker(t, emulatortest.Start(t), Config{Policy: Policy{Locations: map[string]object.Path{otherBucket: otherBucket + "/"}}})
	f.check(f.server.Store.CreateBucket(t.Context(), otherBucket))
	f.checkLocation(t.Context(), testControl)
	f.SetMemberCount(1000 * maxControlRate) // The burst of one request is all that this test gets.
	for _, key := range []object.Path{"a", "b"} {
		f.putAndDelete(otherBucket+"/"+key, "a")
	}
	f.putAndDelete(testBucket+"first", "a")
	f.putDirectly(testPath, "a")
	f.expectError(f.delete(testPath, object.RetainDefault), object.ErrThrottled, "--trash")
	if f.readStored(testPath) != "a" || len(f.listStoredNames(testControl+object.TrashDirectory+"/1/")) != 1 || len(f.listStoredNames(otherBucket+"/")) != 2 {
		t.Errorf("the store has %q, and the locations %q and %q", f.readStored(testPath), f.listStoredNames(testControl), f.listStoredNames(otherBucket+"/"))
	}
}

func TestCopyBetweenRegionsIsRefused(t *testing.T) {
	var copyCount atomic.Int64
	f := newFixtureWithProxy(t, func(response http.ResponseWriter, request *http.Request, next http.Handler) {
		if request.Header.Get("X-Amz-Copy-Source") != "" {
			copyCount.Add(1)
		}
		if strings.HasPrefix(request.URL.Path, "/"+string(testControl)) && !strings.Contains(request.Header.Get("Authorization"), "/eu-west-1/") {
			_, _ = io.Copy(io.Discard, request.Body)
			response.Header().Set("X-Amz-Bucket-Region", "eu-west-1")
			response.WriteHeader(http.StatusMovedPermanently)
			return
		}
		next.ServeHTTP(response, request)
	})
	f.putDirectly(testPath, "a")
	f.expectError(f.delete(testPath, object.RetainDefault), ErrCopyFailed, "--trash test=LOCATION")
	if copyCount.Load() > 0 || f.readStored(testPath) != "a" {
		t.Errorf("the store has %q after %d copies, expected no change", f.readStored(testPath), copyCount.Load())
	}
}

func TestProbeWarnsOfALocationThatErasesNothing(t *testing.T) {
	f := newFixture(t)
	if f.checkLocation(t.Context(), testControl); f.log.String() != "" || len(f.listStoredNames(testControl)) > 0 {
		t.Fatalf("the probe of a good location logged %q and left %q", f.log.String(), f.listStoredNames(testControl))
	}
	f.check(f.server.SetSettings(t.Context(), emulator.Settings{VersionedPrefixes: emulator.PrefixList(testControl)}))
	f.checkLocation(t.Context(), testControl)
	f.addFault(emulator.Fault{Kind: emulator.FaultError, Status: http.StatusForbidden, Operations: []string{"DeleteObject"}})
	f.checkLocation(t.Context(), testControl)
	if log := f.log.String(); !strings.Contains(log, "noncurrent versions") || !strings.Contains(log, "will not expire") {
		t.Errorf("the log is %q, expected warnings of versioning and of a failed DELETE", log)
	}
}

func TestProbeDiagnosesOnlyPermanentErrors(t *testing.T) {
	t.Parallel()
	for operation, diagnosis := range map[string]string{"PutObject": "will fail", "DeleteObject": "Object Lock", "HeadObject": "as absent"} {
		for _, status := range []int{http.StatusForbidden, http.StatusInternalServerError, http.StatusServiceUnavailable} {
			if operation == "HeadObject" && status == http.StatusServiceUnavailable {
				continue // Its retries take 10 s.
			}
			t.Run(operation+" "+http.StatusText(status), func(t *testing.T) {
				f := newFixture(t)
				f.addFault(emulator.Fault{Kind: emulator.FaultError, Status: status, Operations: []string{operation}})
				f.checkLocation(t.Context(), testControl)
				log, isPermanent := f.log.String(), status == http.StatusForbidden
				if strings.Contains(log, diagnosis) != isPermanent || strings.Contains(log, "could not be checked") == isPermanent {
					t.Errorf("the log is %q, expected %q for status 403, and \"could not be checked\" for any other", log, diagnosis)
				}
			})
		}
	}
}
