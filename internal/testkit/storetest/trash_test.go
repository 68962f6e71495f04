package storetest_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/loxbridge/ringcache/client"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/storetest"
	"github.com/loxbridge/ringcache/internal/tools/dataset"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

var largeObjectSize = flag.Int64("trash-large-size", 0,
	"`bytes` of a further object that the trash tests delete and restore, such as 5500000000; it needs four times that on disk")

// trashFixture is a cluster on one kind of store.
type trashFixture struct {
	cluster       *localcluster.Cluster
	direct, cache storetest.Session
}

// startTrashFixture starts the emulator if external is nil.
func startTrashFixture(t *testing.T, external *localcluster.ExternalStore, workerArguments ...string) trashFixture {
	if external != nil {
		backend := storetest.Dial(t, external.Endpoint, external.AccessKeyID, external.Secret)
		for _, bucket := range []string{localcluster.DefaultBucket, localcluster.ControlBucket} {
			clustertest.RequireNoError(t, backend.CreateBucket(t.Context(), bucket))
		}
	}
	cluster := clustertest.Start(t, localcluster.Options{
		ExternalStore: external, WorkerCount: 2, WorkerArguments: workerArguments, EmulatorArguments: emulator.Settings{}.Arguments(),
	})
	dial := func(name, endpoint string) storetest.Session {
		return storetest.Session{T: t, Backend: storetest.Dial(t, endpoint, cluster.AccessKeyID, cluster.Secret), Bucket: localcluster.DefaultBucket, Name: name}
	}
	return trashFixture{cluster, dial("store", cluster.StoreEndpoint), dial("cache", cluster.Workers[0].S3Endpoint)}
}

func (f trashFixture) formatURL(key string) string { return "s3://" + string(f.direct.Path(key)) }

// checkTrash runs the cases that every store must pass.
func checkTrash(t *testing.T, external *localcluster.ExternalStore, workerArguments ...string) {
	retention := 8 * time.Second
	if *largeObjectSize > 0 {
		retention = time.Hour
	}
	shared := startTrashFixture(t, external, append(workerArguments, "--trash-retention="+retention.String(), "--no-trash=s3://sample/scratch/")...)
	cases := map[string]func(*testing.T, trashFixture){
		"commands": checkTrashCommands, "unusual keys": checkTrashOfUnusualKeys, "opt-outs": checkTrashOptOuts,
		"concurrent deletes": checkTrashOfConcurrentDeletes, "expiry": checkTrashExpiry, "listing": checkListingPassesTrash,
	}
	if *largeObjectSize > 0 {
		cases = map[string]func(*testing.T, trashFixture){"large object": checkTrashOfLargeObject}
	}
	var group sync.WaitGroup
	for name, check := range cases {
		group.Go(func() {
			t.Run(name, func(t *testing.T) {
				f := shared
				f.direct.T, f.cache.T = t, t
				check(t, f)
			})
		})
	}
	group.Wait()
}

func TestTrashOnEmulator(t *testing.T) { checkTrash(t, nil) }

// A page ends inside the trash, so the store must continue after a name that it does not have.
func checkListingPassesTrash(t *testing.T, f trashFixture) {
	visibleKeys := []string{"listed/.a", "listed/.ringcache-trash.a", "listed/.ringcache-trash0/a", "listed/z"}
	keys := slices.Clone(visibleKeys)
	for index := range object.StorePageSize + 10 {
		keys = append(keys, fmt.Sprintf("listed/%s/1/%x/%d", object.TrashDirectory, index%16, index))
	}
	var puts errgroup.Group
	puts.SetLimit(4)
	for _, key := range keys {
		puts.Go(func() error { return clustertest.PutObject(t, f.direct.Backend, f.direct.Path(key), "") })
	}
	clustertest.RequireNoError(t, puts.Wait())
	clustertest.RunCommand(t, f.cluster, "sync", f.formatURL("listed/"))
	f.cache.ExpectNames(f.cache.NewListRequest("listed/", ""), visibleKeys...)
}

func checkTrashCommands(t *testing.T, f trashFixture) {
	const key = "commands/model"
	run := func(arguments ...string) string {
		return clustertest.RunCommand(t, f.cluster, append([]string{"trash"}, arguments...)...)
	}
	attributes, _ := object.NewAttributes(map[string]string{"content-type": "text/csv", "x-amz-meta-owner": "ingest"})
	_, err := f.direct.Backend.Put(t.Context(), f.direct.Path(key), storetest.NewBody("first"),
		object.PutOptions{Attributes: attributes, Properties: object.Properties{Tags: "team=vision"}})
	f.direct.ExpectError("PUT", err, nil)
	f.cache.Put(key, "partial")
	var first struct{ Path, ID, Reason string }
	if err := json.Unmarshal([]byte(run("ls", "--json", f.formatURL("commands/"))), &first); err != nil || first.Path != f.formatURL(key) || first.Reason != "overwritten" {
		t.Fatalf("trash ls printed %+v (%v), expected the overwritten version", first, err)
	}
	clustertest.RequireContains(t, clustertest.RunFailingCommand(t, f.cluster, "trash", "restore", f.formatURL(key)), "--replace")
	f.cache.ExpectContent(key, "partial")

	run("restore", "--replace", f.formatURL(key))
	restored := f.cache.ExpectContent(key, "first").Attributes
	tags, err := f.direct.Backend.ListTags(t.Context(), f.direct.Path(key))
	if err != nil || object.EncodeTags(tags) != "team=vision" || restored.Get("content-type") != "text/csv" || restored.Get("x-amz-meta-owner") != "ingest" {
		t.Errorf("the restored object has %q and the tags %v (%v), expected the original's", restored, tags, err)
	}
	clustertest.RequireContains(t, run("ls", f.formatURL(key)), first.ID, " 5  overwritten", " 7  replaced", f.formatURL(key))
	workerConfig := clustertest.WriteTemporaryFile(t, []byte(`id = "worker-7"`))
	restore := clustertest.NewCommand(t, f.cluster, "trash", "restore", "--config", workerConfig, "--to", f.formatURL("commands/newest"), f.formatURL(key))
	restore.Env = append(restore.Env, "RINGCACHE_ID=worker-8")
	if output, err := restore.CombinedOutput(); err != nil {
		t.Fatalf("a restore with the settings of a worker failed: %v: %s", err, output)
	}
	f.cache.ExpectContent("commands/newest", "partial")
	run("restore", "--id", first.ID, "--to", f.formatURL("commands/oldest"), f.formatURL(key))
	f.cache.ExpectContent("commands/oldest", "first")
	run("restore", "--id", first.ID, "--to", f.formatURL("commands/directory/"), f.formatURL(key))
	f.cache.ExpectContent("commands/directory/model", "first")
	for _, hidden := range []string{"s3://" + localcluster.ControlBucket + "/stolen", f.formatURL(object.TrashDirectory + "/planted")} {
		clustertest.RequireContains(t, clustertest.RunFailingCommand(t, f.cluster, "trash", "restore", "--to", hidden, f.formatURL(key)), "AccessDenied")
	}

	clustertest.RequireContains(t, run("purge", f.formatURL("commands/")), "purged 2 objects (12 B)")
	clustertest.RequireContains(t, clustertest.RunFailingCommand(t, f.cluster, "trash", "restore", "--replace", f.formatURL(key)), "no copy")
}

func checkTrashOfUnusualKeys(t *testing.T, f trashFixture) {
	longSegments := strings.Repeat(strings.Repeat("s", 250)+"/", 4)
	for key, content := range map[string]string{
		"keys/empty": "", "keys/a b+%é&": "text", "keys/" + strings.Repeat("s", 255): "longest segment", "keys/" + longSegments + "file": "hashed name",
	} {
		f.direct.Put(key, content)
		f.cache.Delete(key)
		f.direct.ExpectAbsent(key)
		clustertest.RequireRetained(t, f.cluster, f.direct.Path(key), []byte(content))
	}
	// A file is replaced by a directory of its name, so one copy's name is a prefix of the other's.
	for _, key := range []string{"keys/name", "keys/name/file"} {
		f.direct.Put(key, key)
		f.cache.Delete(key)
	}
	for _, key := range []string{"keys/name", "keys/name/file"} {
		clustertest.RequireRetained(t, f.cluster, f.direct.Path(key), []byte(key))
	}
}

func checkTrashOptOuts(t *testing.T, f trashFixture) {
	f.direct.Put("scratch/excluded", "a")
	f.cache.Delete("scratch/excluded")
	f.direct.Put("permanent/file", "a")
	clustertest.RunCommand(t, f.cluster, "rm", "--permanent", f.formatURL("permanent/file"))
	for _, key := range []string{"scratch/excluded", "permanent/file"} {
		f.direct.ExpectAbsent(key)
		if entries := clustertest.ListTrash(t, f.cluster, f.direct.Path(key)); len(entries) > 0 {
			t.Errorf("the trash has %+v, expected no copy", entries)
		}
	}
}

func checkTrashOfConcurrentDeletes(t *testing.T, f trashFixture) {
	const fileCount = 48
	for index := range fileCount {
		f.direct.Put(fmt.Sprintf("many/%d/file", index), fmt.Sprint(index))
	}
	clustertest.RunCommand(t, f.cluster, "rm", "-r", f.formatURL("many/"))
	f.direct.ExpectNames(f.direct.NewListRequest("many/", ""))
	if entries := clustertest.ListTrash(t, f.cluster, f.direct.Path("many/")); len(entries) != fileCount {
		t.Errorf("the trash has %d copies, expected %d", len(entries), fileCount)
	}
}

func checkTrashExpiry(t *testing.T, f trashFixture) {
	f.direct.Put("expiry/file", "a")
	f.cache.Delete("expiry/file")
	entry := clustertest.RequireRetained(t, f.cluster, f.direct.Path("expiry/file"), []byte("a"))
	control := f.direct
	control.Bucket = localcluster.ControlBucket
	hasCopy := func() bool {
		return strings.Contains(strings.Join(storetest.GetNames(control.List(control.NewListRequest(object.TrashDirectory+"/", ""))), "\n"), entry.ID)
	}
	for deadline := entry.ExpiresAt.Add(time.Minute); hasCopy(); time.Sleep(200 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("the store still has the copy %+v", entry)
		}
	}
	if time.Now().Before(entry.ExpiresAt) {
		t.Errorf("the copy %+v was deleted before its expiry", entry)
	}
}

func checkTrashOfLargeObject(t *testing.T, f trashFixture) {
	const partSize = 100 << 20
	ctx, path, written := t.Context(), f.direct.Path("large/file"), sha256.New()
	upload := object.Upload{Path: path}
	var err error
	upload.ID, err = f.direct.Backend.CreateUpload(ctx, path, object.PutOptions{Properties: object.Properties{Tags: "size=large"}})
	clustertest.RequireNoError(t, err)
	var parts []object.Part
	for offset := int64(0); offset < *largeObjectSize; offset += partSize {
		data, part := dataset.Generate(uint64(offset), min(partSize, *largeObjectSize-offset)), object.Part{Number: len(parts) + 1}
		written.Write(data)
		part.ETag, err = f.direct.Backend.UploadPart(ctx, upload, part.Number, object.Body{Reader: bytes.NewReader(data), Size: int64(len(data))})
		clustertest.RequireNoError(t, err)
		parts = append(parts, part)
	}
	_, err = f.direct.Backend.CompleteUpload(ctx, upload, parts, object.MutationOptions{})
	clustertest.RequireNoError(t, err)

	c, startedAt := clustertest.Dial(t, f.cluster), time.Now()
	clustertest.RequireNoError(t, c.Delete(ctx, path))
	t.Logf("the delete took %v", time.Since(startedAt))
	f.direct.ExpectAbsent("large/file")
	_, err = c.RestoreFromTrash(ctx, path, client.RestoreOptions{})
	clustertest.RequireNoError(t, err)
	result, err := f.direct.Backend.Get(ctx, path, object.GetOptions{})
	clustertest.RequireNoError(t, err)
	defer result.Body.Close()
	restored := sha256.New()
	size, err := io.Copy(restored, result.Body)
	tags, tagsErr := f.direct.Backend.ListTags(ctx, path)
	if err != nil || !bytes.Equal(restored.Sum(nil), written.Sum(nil)) || object.EncodeTags(tags) != "size=large" {
		t.Errorf("the restored object has %d bytes (%v) and the tags %v (%v), expected the original's", size, err, tags, tagsErr)
	}
}
