package transfer_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/client"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/store"
	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/longtest"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
	"github.com/loxbridge/ringcache/internal/transfer"
)

// fixture names objects by their keys under a prefix of the test's own.
type fixture struct {
	*testing.T
	cache   *client.Client
	control *emulator.Client
	prefix  object.Path
}

func newFixture(t *testing.T, cluster *localcluster.Cluster) *fixture {
	return &fixture{
		T: t, cache: clustertest.Dial(t, cluster), prefix: object.NewPath(cluster.Bucket, t.Name()+"/"),
		control: emulator.NewClient(cluster.StoreEndpoint, cluster.AccessKeyID, cluster.Secret),
	}
}

func (f *fixture) expectError(err, expected error) {
	f.Helper()
	if !errors.Is(err, expected) {
		f.Fatalf("the error is %v, expected %v", err, expected)
	}
}

func (f *fixture) putObject(key object.Path, content string, attributes object.Attributes) {
	f.Helper()
	_, err := f.cache.Put(f.Context(), f.prefix+key, []byte(content), client.PutOptions{Attributes: attributes})
	f.expectError(err, nil)
}

// expectObjects compares all objects with expected, whose elements are "KEY=CONTENT" in the order of keys.
func (f *fixture) expectObjects(expected ...string) {
	f.Helper()
	var objects []string
	for entry, err := range f.cache.List(f.Context(), f.prefix, client.ListOptions{}) {
		f.expectError(err, nil)
		path := object.NewPath(f.prefix.Bucket(), entry.Key)
		content, err := f.cache.ReadFile(f.Context(), path)
		f.expectError(err, nil)
		objects = append(objects, string(path[len(f.prefix):])+"="+string(content))
	}
	if !slices.Equal(objects, expected) {
		f.Fatalf("the objects are %q, expected %q", objects, expected)
	}
}

// newPairs takes alternating source and destination keys.
func (f *fixture) newPairs(keys ...object.Path) (pairs []transfer.Pair) {
	for pair := range slices.Chunk(keys, 2) {
		pairs = append(pairs, transfer.Pair{Source: f.prefix + pair[0], Destination: f.prefix + pair[1]})
	}
	return pairs
}

func (f *fixture) addFault(kind emulator.FaultKind, operation string, key object.Path, count int64) int64 {
	f.Helper()
	id, err := f.control.AddFault(f.Context(), emulator.Fault{
		Kind: kind, Operations: []string{operation}, Prefix: f.prefix + key, Count: count, Status: 403,
	})
	f.expectError(err, nil)
	return id
}

// moveAround runs interleave while the store holds the move's first request with operation on key.
func (f *fixture) moveAround(pairs []transfer.Pair, operation string, key object.Path, interleave func()) []*transfer.Result {
	f.Helper()
	id := f.addFault(emulator.FaultHoldRequest, operation, key, 1)
	var results []*transfer.Result
	done := make(chan error, 1)
	go func() {
		var err error
		results, err = (&transfer.Mover{Client: f.cache, AllowUnconditionalDelete: true}).Move(f.Context(), pairs)
		done <- err
	}()
	f.expectError(f.control.WaitForFault(f.Context(), id, 1), nil)
	interleave()
	f.expectError(f.control.RemoveFault(f.Context(), id), nil)
	f.expectError(<-done, nil)
	return results
}

func TestMover(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{WorkerCount: 1})
	run := func(name string, test func(*fixture, *transfer.Mover)) {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, cluster)
			test(f, &transfer.Mover{Client: f.cache})
		})
	}
	run("refuses to overwrite a source or a result", func(f *fixture, mover *transfer.Mover) {
		f.putObject("a", "1", "")
		f.putObject("b", "2", "")
		for _, pairs := range [][]transfer.Pair{f.newPairs("a", "c", "b", "c"), f.newPairs("a", "b", "b", "c"), f.newPairs("a", "a")} {
			_, err := mover.Move(f.Context(), pairs)
			f.expectError(err, object.ErrInvalidArgument)
			_, err = mover.Copy(f.Context(), pairs)
			f.expectError(err, object.ErrInvalidArgument)
		}
		f.expectObjects("a=1", "b=2")
	})
	run("writes no marker after a failed copy", func(f *fixture, mover *transfer.Mover) {
		f.putObject("a/_SUCCESS", "", "")
		f.putObject("a/part", "1", "")
		f.addFault(emulator.FaultError, "CopyObject", "b/part", 0)
		pairs := f.newPairs("a/_SUCCESS", "b/_SUCCESS", "a/part", "b/part")
		_, err := mover.Move(f.Context(), pairs)
		f.expectError(err, object.ErrAccessDenied)
		_, err = mover.Copy(f.Context(), pairs)
		f.expectError(err, object.ErrAccessDenied)
		f.expectObjects("a/_SUCCESS=", "a/part=1")
	})
	run("deletes no file before its marker", func(f *fixture, mover *transfer.Mover) {
		f.putObject("a/_SUCCESS", "", "")
		f.putObject("a/part", "1", "")
		f.addFault(emulator.FaultError, "DeleteObject", "a/_SUCCESS", 0)
		_, err := mover.Move(f.Context(), f.newPairs("a/part", "b/part", "a/_SUCCESS", "b/_SUCCESS"))
		f.expectError(err, object.ErrAccessDenied)
		f.expectObjects("a/_SUCCESS=", "a/part=1", "b/_SUCCESS=", "b/part=1")
	})
	run("deletes the version that it copies", func(f *fixture, _ *transfer.Mover) {
		f.putObject("a", "1", "")
		f.moveAround(f.newPairs("a", "b"), "CopyObject", "b", func() { f.putObject("a", "2", "") })
		f.expectObjects("b=2")
	})
	run("keeps a source that changes after its copy", func(f *fixture, _ *transfer.Mover) {
		for _, key := range []object.Path{"a/_SUCCESS", "a/bytes", "a/metadata"} {
			f.putObject(key, "1", "")
		}
		pairs := f.newPairs("a/_SUCCESS", "b/_SUCCESS", "a/bytes", "b/bytes", "a/metadata", "b/metadata")
		results := f.moveAround(pairs, "CopyObject", "b/_SUCCESS", func() {
			f.putObject("a/bytes", "2", "")
			f.putObject("a/metadata", "1", "x-amz-meta-label: new\r\n")
		})
		f.expectObjects("a/bytes=2", "a/metadata=1", "b/_SUCCESS=1", "b/bytes=1", "b/metadata=1")
		if !results[0].IsSourceDeleted || results[1].IsSourceDeleted || results[2].IsSourceDeleted {
			f.Fatalf("the results are %v, %v and %v, expected only the first source to be deleted", results[0], results[1], results[2])
		}
	})
	run("keeps the files of a marker that changes after its copy", func(f *fixture, mover *transfer.Mover) {
		f.putObject("a/_SUCCESS", "1", "")
		f.putObject("a/part", "1", "")
		id, done := f.addFault(emulator.FaultHoldRequest, "DeleteObject", "a/_SUCCESS", 1), make(chan error, 1)
		go func() {
			mover.AllowUnconditionalDelete = true
			_, err := mover.Move(f.Context(), f.newPairs("a/_SUCCESS", "b/_SUCCESS", "a/part", "b/part"))
			done <- err
		}()
		f.expectError(f.control.WaitForFault(f.Context(), id, 1), nil)
		f.putObject("a/_SUCCESS", "2", "")
		f.expectError(f.control.RemoveFault(f.Context(), id), nil)
		f.expectError(<-done, object.ErrVersionChanged)
		f.expectObjects("a/_SUCCESS=2", "a/part=1", "b/_SUCCESS=1", "b/part=1")
	})
	for name, fileCount := range map[string]int{"before the last deletions": 40, "during the last deletion": 1} {
		run("stops at a marker that is written again "+name, func(f *fixture, mover *transfer.Mover) {
			f.putObject("a/_SUCCESS", "", "")
			pairs := f.newPairs("a/_SUCCESS", "b/_SUCCESS")
			for index := range fileCount {
				key := object.Path(fmt.Sprintf("/day/part-%02d", index))
				f.putObject("a"+key, "", "")
				pairs = append(pairs, f.newPairs("a"+key, "b"+key)...)
			}
			id, done := f.addFault(emulator.FaultHoldRequest, "DeleteObject", "a/day/", 0), make(chan error, 1)
			go func() {
				_, err := mover.Move(f.Context(), pairs)
				done <- err
			}()
			heldCount := min(fileCount, 32)
			f.expectError(f.control.WaitForFault(f.Context(), id, int64(heldCount)), nil)
			f.putObject("a/_SUCCESS", "", "")
			f.expectError(f.control.RemoveFault(f.Context(), id), nil)
			f.expectError(<-done, object.ErrVersionChanged)
			for _, pair := range pairs[1+heldCount:] {
				_, err := f.cache.Stat(f.Context(), pair.Source)
				f.expectError(err, nil)
			}
		})
	}
	// With 60 markers, two checks cover all, and each check admits at most the 32 deletions in flight.
	for markerCount, fileCount := range map[int]int{4: 33, 5: 33, 60: 65} {
		run(fmt.Sprintf("fails if the first of %d markers is written again", markerCount), func(f *fixture, mover *transfer.Mover) {
			if markerCount > 5 {
				longtest.Require(f.T)
			}
			var pairs []transfer.Pair
			for index := range markerCount + fileCount {
				key := object.Path(fmt.Sprintf("/part-%02d", index))
				if index < markerCount {
					key = object.Path(fmt.Sprintf("/%d.done", index))
				}
				f.putObject("a"+key, "", "")
				pairs = append(pairs, f.newPairs("a"+key, "b"+key)...)
			}
			id, done := f.addFault(emulator.FaultHoldRequest, "DeleteObject", "a/part-", 0), make(chan error, 1)
			moveContext, endMove := context.WithCancel(f.Context())
			go func() {
				defer endMove()
				_, err := mover.Move(f.Context(), pairs)
				done <- err
			}()
			if err := f.control.WaitForFault(moveContext, id, 32); moveContext.Err() != nil {
				f.Fatalf("the move returned %v, expected the store to hold 32 deletions first", <-done)
			} else {
				f.expectError(err, nil)
			}
			f.putObject("a/0.done", "", "")
			f.expectError(f.control.RemoveFault(f.Context(), id), nil)
			f.expectError(<-done, object.ErrVersionChanged)
			_, err := f.cache.Stat(f.Context(), pairs[len(pairs)-1].Source)
			f.expectError(err, nil)
		})
	}
	for name, apply := range map[string]func(*transfer.Mover, context.Context, []transfer.Pair) ([]*transfer.Result, error){
		"copies": (*transfer.Mover).Copy, "moves": (*transfer.Mover).Move,
	} {
		run(name+" the attributes of the listed marker", func(f *fixture, mover *transfer.Mover) {
			f.putObject("a/_SUCCESS", "", "x-amz-meta-run: 1\r\n")
			listed, err := f.cache.Stat(f.Context(), f.prefix+"a/_SUCCESS")
			f.expectError(err, nil)
			mover.ListedMarkers = map[object.Path]object.Fingerprint{f.prefix + "a/_SUCCESS": listed}
			id, done := f.addFault(emulator.FaultHoldRequest, "CopyObject", "b/", 1), make(chan error, 1)
			go func() {
				_, err := apply(mover, f.Context(), f.newPairs("a/_SUCCESS", "b/_SUCCESS"))
				done <- err
			}()
			f.expectError(f.control.WaitForFault(f.Context(), id, 1), nil)
			f.putObject("a/_SUCCESS", "", "x-amz-meta-run: 2\r\n")
			f.expectError(f.control.RemoveFault(f.Context(), id), nil)
			f.expectError(<-done, nil)
			if info, err := f.cache.Head(f.Context(), f.prefix+"b/_SUCCESS"); err != nil || info.Attributes.Get("x-amz-meta-run") != "1" {
				f.Fatalf("the copy is %+v (%v), expected the marker of run 1", info, err)
			}
		})
	}
	run("does not repeat a delete that may still be applied", func(f *fixture, _ *transfer.Mover) {
		mover := &transfer.Mover{Client: f.cache, RetryDelays: []time.Duration{0}, AllowUnconditionalDelete: true}
		f.putObject("a", "1", "")
		f.putObject("c", "2", "")
		_, err := f.control.AddFault(f.Context(), emulator.Fault{
			Kind: emulator.FaultError, Operations: []string{"DeleteObject"}, Prefix: f.prefix + "a", Count: 2, // The worker repeats it once.
		})
		f.expectError(err, nil)
		_, err = mover.Move(f.Context(), f.newPairs("a", "b"))
		f.expectError(err, object.ErrInternal)
		f.addFault(emulator.FaultLoseResponse, "DeleteObject", "c", 1)
		_, err = mover.Move(f.Context(), f.newPairs("c", "d"))
		f.expectError(err, nil)
		f.expectObjects("a=1", "b=1", "d=2")
	})
	run("gives a multipart copy the store's attributes", func(f *fixture, mover *transfer.Mover) {
		direct, err := store.New(f.Context(), store.Config{
			Endpoint: cluster.StoreEndpoint, Region: localcluster.Region, AccessKeyID: cluster.AccessKeyID, SecretAccessKey: cluster.Secret,
		})
		f.expectError(err, nil)
		defer direct.Close()
		f.putObject("a", "1", "x-amz-meta-label: old\r\n")
		f.putObject("b", "1", "")
		_, err = f.cache.Head(f.Context(), f.prefix+"a")
		f.expectError(err, nil)
		_, err = direct.Copy(f.Context(), f.prefix+"a", object.CopySource{Path: f.prefix + "a"}, object.CopyOptions{
			ReplaceAttributes: true, PutOptions: object.PutOptions{Attributes: "x-amz-meta-label: new\r\n"},
		})
		f.expectError(err, nil)
		_, err = mover.Move(f.Context(), f.newPairs("a", "b"))
		f.expectError(err, nil)
		info, err := direct.Head(f.Context(), f.prefix+"b")
		if err != nil || info.ETag.Form != 2 || info.Attributes.Get("x-amz-meta-label") != "new" {
			f.Fatalf("the copy is %+v (%v), expected one part and the new label", info, err)
		}
	})
	for content, expected := range map[string]string{"1": "b=1", "2": "b=2", "deleted": "b=1"} {
		run("succeeds if the destination becomes "+content+" during a multipart copy", func(f *fixture, _ *transfer.Mover) {
			f.putObject("a", "1", "")
			f.putObject("b", "1", "")
			f.moveAround(f.newPairs("a", "b"), "UploadPartCopy", "b", func() {
				f.putObject("b", content, "")
				if content == "deleted" {
					f.expectError(f.cache.Delete(f.Context(), f.prefix+"b"), nil)
				}
			})
			f.expectObjects(expected)
		})
	}
	run("keeps an equal rewrite, which the store alone deletes", func(f *fixture, _ *transfer.Mover) { checkEqualRewrite(f, cluster) })
	run("deletes a file under a new marker, as the store does", func(f *fixture, _ *transfer.Mover) { checkRewrittenMarker(f, cluster) })
	run("known issue: deletes an equal direct rewrite", func(f *fixture, _ *transfer.Mover) { checkEqualDirectRewrite(f, cluster) })
	run("keeps an equal rewrite that precedes its delete", func(f *fixture, mover *transfer.Mover) {
		f.putObject("a", "1", "")
		mover.GetRetention = func(*transfer.Result) client.Retention {
			f.putObject("a", "1", "x-amz-meta-label: new\r\n")
			return client.RetainDefault
		}
		_, err := mover.Move(f.Context(), f.newPairs("a", "b"))
		f.expectError(err, nil)
		f.expectObjects("a=1", "b=1")
	})
	for name, deleteLog := range map[string]func(*fixture, *transfer.Mover, []transfer.Pair) error{
		"move": func(f *fixture, mover *transfer.Mover, pairs []transfer.Pair) error {
			_, err := mover.Move(f.Context(), pairs)
			return err
		},
		"deletion": func(f *fixture, mover *transfer.Mover, pairs []transfer.Pair) error {
			var deletions []transfer.Deletion
			for _, pair := range slices.Backward(pairs) {
				deletions = append(deletions, transfer.Deletion{Path: pair.Source})
			}
			_, err := mover.Delete(f.Context(), deletions)
			return err
		},
		"rm": func(f *fixture, _ *transfer.Mover, _ []transfer.Pair) error {
			batch := transfer.NewBatch(f.Context(), f.cache, 32, func(error) {})
			batch.Delete(f.prefix+"a/", transfer.DeleteOptions{IsRecursive: true})
			return batch.Wait()
		},
	} {
		run("leaves no gap in a log after a failed "+name, func(f *fixture, mover *transfer.Mover) {
			var pairs []transfer.Pair
			for version := range 5 {
				key := object.Path(fmt.Sprintf("/_delta_log/%020d.json", version))
				f.putObject("a"+key, "1", "")
				pairs = append(pairs, f.newPairs("a"+key, "b"+key)...)
				if version == 1 || version == 3 {
					f.addFault(emulator.FaultError, "DeleteObject", "a"+key, 0)
				}
			}
			if err := deleteLog(f, mover, pairs); err == nil {
				f.Fatal("the error is nil, expected that of the denied deletions")
			}
			for version, pair := range pairs {
				if _, err := f.cache.Stat(f.Context(), pair.Source); (err == nil) != (version > 0) {
					f.Errorf("Stat of commit %d returned %v, expected only commit 0 to be deleted", version, err)
				}
			}
		})
	}
	for name, content := range map[string]string{"a file": "1", "an empty file": ""} {
		run("keeps "+name+" that is moved back before the delete", func(f *fixture, mover *transfer.Mover) {
			f.putObject("a", content, "")
			f.moveAround(f.newPairs("a", "b"), "DeleteObject", "a", func() {
				_, err := mover.Move(f.Context(), f.newPairs("b", "a"))
				f.expectError(err, nil)
			})
			f.expectObjects("a=" + content)
		})
	}
}

func TestStagesOrderMarkersAfterWhatTheyPublish(t *testing.T) {
	paths := []object.Path{
		"bucket/run/step-1/part", "bucket/run/step-1/_metadata", "bucket/run/step-1/_SUCCESS", "bucket/run/latest", "bucket/_SUCCESS",
	}
	var order transfer.MarkerOrder
	for index := 1; index < len(paths); index++ {
		if order.GetStage(paths[index-1]) >= order.GetStage(paths[index]) {
			t.Errorf("the stage of %q is not below that of %q", paths[index-1], paths[index])
		}
	}
}

func TestCustomMarkerIsWrittenLastAndDeletedFirst(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{WorkerCount: 1, WorkerArguments: []string{"--commit-markers=READY"}})
	f := newFixture(t, cluster)
	mover, pairs := &transfer.Mover{Client: f.cache}, f.newPairs("a/READY", "b/READY", "a/_SUCCESS", "b/_SUCCESS", "a/part", "b/part")
	for _, key := range []object.Path{"a/READY", "a/_SUCCESS", "a/part"} {
		f.putObject(key, "", "")
	}
	f.addFault(emulator.FaultError, "CopyObject", "b/_SUCCESS", 0)
	_, err := mover.Copy(t.Context(), pairs)
	f.expectError(err, object.ErrAccessDenied)
	f.addFault(emulator.FaultError, "DeleteObject", "a/READY", 0)
	batch := transfer.NewBatch(t.Context(), f.cache, 4, func(error) {})
	batch.Delete(f.prefix+"a/", transfer.DeleteOptions{IsRecursive: true})
	if batch.Wait() == nil {
		t.Error("the deletion succeeded, expected that of READY to fail")
	}
	f.expectObjects("a/READY=", "a/_SUCCESS=", "a/part=", "b/part=")
}

func TestCustomMarkerFollowsTheDefaultMarkersOfTheCluster(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{WorkerCount: 1, WorkerArguments: []string{"--commit-markers=default,READY"}})
	f := newFixture(t, cluster)
	f.putObject("a/READY", "", "")
	for _, name := range []object.Path{"index.json", "_SUCCESS"} {
		f.putObject("a/"+name, "", "")
		f.addFault(emulator.FaultError, "CopyObject", "b/"+name, 0)
		_, err := (&transfer.Mover{Client: f.cache}).Copy(t.Context(), f.newPairs("a/READY", "b/READY", "a/"+name, "b/"+name))
		f.expectError(err, object.ErrAccessDenied)
	}
	f.expectObjects("a/READY=", "a/_SUCCESS=", "a/index.json=")
}

func TestSuccessMarkerFollowsPerFileMarker(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{WorkerCount: 1, WorkerArguments: []string{"--commit-markers=default,*.ok"}})
	f := newFixture(t, cluster)
	f.putObject("a/part.ok", "", "")
	f.putObject("a/_SUCCESS", "", "")
	f.addFault(emulator.FaultError, "CopyObject", "b/part.ok", 0)
	pairs := f.newPairs("a/part.ok", "b/part.ok", "a/_SUCCESS", "b/_SUCCESS")
	_, err := (&transfer.Mover{Client: f.cache}).Copy(t.Context(), pairs)
	f.expectError(err, object.ErrAccessDenied)
	_, err = f.cache.Stat(t.Context(), pairs[1].Destination)
	f.expectError(err, object.ErrNotFound)
}

func TestStagesOfCustomMarkers(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{WorkerCount: 1, WorkerArguments: []string{"--commit-markers=default,*.ok,READY-*,all.ok,log/*.ok"}})
	order := transfer.NewMarkerOrder(clustertest.Dial(t, cluster))
	for _, last := range []object.Path{"READY-7", "all.ok", "log/7.ok"} {
		names := []object.Path{"part", "index.json", "part.ok", "_SUCCESS", last}
		for index := 1; index < len(names); index++ {
			if order.GetStage("bucket/run/"+names[index-1]) >= order.GetStage("bucket/run/"+names[index]) {
				t.Errorf("the stage of %q is not below that of %q", names[index-1], names[index])
			}
		}
	}
}

func TestMoveBackOnStoreThatKeepsETags(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{WorkerCount: 1, EmulatorArguments: emulator.Settings{KeepsETagOnCopy: true}.Arguments()})
	for _, size := range []int{0, 1, 9 << 20} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			f, content := newFixture(t, cluster), strings.Repeat("x", size)
			mover := &transfer.Mover{Client: f.cache}
			// A move onto equal bytes gives "a" the ETag of one part.
			f.putObject("a", content, "")
			f.putObject("first", content, "x-amz-meta-label: kept\r\n")
			results, err := mover.Move(f.Context(), f.newPairs("first", "a"))
			if err != nil || results[0].CopyETag.Form != 2 {
				t.Fatalf("the first move gave %+v and %v, expected an ETag of one part", results[0], err)
			}
			f.moveAround(f.newPairs("a", "b"), "DeleteObject", "a", func() {
				_, err := mover.Move(f.Context(), f.newPairs("b", "a"))
				f.expectError(err, nil)
			})
			info, err := f.cache.Head(f.Context(), f.prefix+"a")
			if err != nil || info.Attributes.Get("x-amz-meta-label") != "kept" {
				t.Fatalf("the file that was moved back is %+v (%v), expected it with its label", info, err)
			}
			f.expectObjects("a=" + content)
		})
	}
}

func TestMarkersOfOneDirectoryAreWrittenInOrder(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{WorkerCount: 1})
	for name, copyTree := range map[string]func(*fixture, []transfer.Pair) error{
		"copy": func(f *fixture, pairs []transfer.Pair) error {
			_, err := (&transfer.Mover{Client: f.cache}).Copy(f.Context(), pairs)
			return err
		},
		"move": func(f *fixture, pairs []transfer.Pair) error {
			_, err := (&transfer.Mover{Client: f.cache}).Move(f.Context(), pairs)
			return err
		},
		"batch": func(f *fixture, _ []transfer.Pair) error {
			batch := transfer.NewBatch(f.Context(), f.cache, 32, func(error) {})
			batch.Copy([]string{"s3://" + string(f.prefix) + "a/"}, "s3://"+string(f.prefix)+"b/", transfer.CopyOptions{IsRecursive: true})
			return batch.Wait()
		},
	} {
		for commitCount, keyFormat := range map[int]string{
			5: "/_delta_log/%020d.json", 11: "/%04x.done", 12: "/metadata/v%d.metadata.json", 40: "/_delta_log/%020d.json",
		} {
			t.Run(fmt.Sprint(name, "-", commitCount), func(t *testing.T) {
				t.Parallel()
				f := newFixture(t, cluster)
				var pairs []transfer.Pair
				for version := range commitCount {
					key := object.Path(fmt.Sprintf(keyFormat, version))
					f.putObject("a"+key, "", "")
					pairs = append(pairs, f.newPairs("a"+key, "b"+key)...)
				}
				f.addFault(emulator.FaultError, "CopyObject", pairs[2].Destination[len(f.prefix):], 0)
				reversed := slices.Clone(pairs)
				slices.Reverse(reversed)
				if copyTree(f, reversed) == nil {
					t.Fatal("the transfer succeeded, expected the copy of commit 2 to fail")
				}
				var copied []int
				for version, pair := range pairs {
					if _, err := f.cache.Stat(t.Context(), pair.Destination); err == nil {
						copied = append(copied, version)
					}
				}
				if !slices.Equal(copied, []int{0, 1}) {
					t.Fatalf("the commits %v were copied, expected only those before commit 2", copied)
				}
			})
		}
	}
}
