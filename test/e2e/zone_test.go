package e2e

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"errors"
	"io"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/native/router"
	"github.com/loxbridge/ringcache/internal/native/rpc"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/longtest"
	"github.com/loxbridge/ringcache/internal/testkit/storetest"
	"github.com/loxbridge/ringcache/internal/tools/dataset"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
	"github.com/loxbridge/ringcache/internal/worker/preload"
)

// ignoreSlowWorkersFlag also applies to the clients of dialInZone.
const ignoreSlowWorkersFlag = "--test-ignore-slow-workers"

func startZonedCluster(t *testing.T, workerCount int, workerArguments ...string) *localcluster.Cluster {
	t.Parallel()
	return clustertest.Start(t, localcluster.Options{
		WorkerCount: workerCount, ZoneCount: 3, WorkerArguments: workerArguments, EmulatorArguments: emulator.Settings{}.Arguments(),
	})
}

// dialInZone returns a native client in a zone, or in none if zoneIndex is negative, also as a session.
func (f *fixture) dialInZone(zoneIndex int) (*router.Router, storetest.Session) {
	config := router.Config{Dial: rpc.DialConfig{KeyID: f.cluster.AccessKeyID, Secret: f.cluster.Secret}}
	config.IgnoresSlowWorkers = slices.Contains(f.cluster.Workers[0].Arguments, ignoreSlowWorkersFlag)
	if zoneIndex >= 0 {
		config.Zone = localcluster.GetZoneName(zoneIndex)
	}
	routes, err := router.Dial(f.ctx, f.cluster.NativeAddresses(), config)
	f.check(err)
	f.T.Cleanup(routes.Close)
	session := f.native
	session.Backend = routes
	return routes, session
}

// traffic is what the store has served, and what the workers outside zone 0 have sent.
type traffic struct{ storeBytes, otherZoneBytes int64 }

func (f *fixture) measureTraffic(run func()) traffic {
	getTotals := func() (totals traffic) {
		for _, worker := range f.cluster.Workers {
			if worker.ZoneIndex != 0 && worker.IsRunning() {
				totals.otherZoneBytes += int64(clustertest.GetMetric(f.T, worker, "ringcache_native_sent_bytes_total"))
			}
		}
		totals.storeBytes = f.GetStats().BytesServed
		return totals
	}
	before := getTotals()
	run()
	after := getTotals()
	return traffic{after.storeBytes - before.storeBytes, after.otherZoneBytes - before.otherZoneBytes}
}

// expectZoneLocal checks that read takes no bytes from the store, and under 5% of byteCount from other zones.
func (f *fixture) expectZoneLocal(description string, byteCount int64, read func()) {
	f.T.Helper()
	if actual := f.measureTraffic(read); actual.storeBytes > 0 || actual.otherZoneBytes*20 >= byteCount {
		f.T.Errorf("%s of %d bytes caused %+v, expected no store bytes and under 5%% from other zones", description, byteCount, actual)
	}
}

// zoneData has objects of one block, of less than a run, and of several runs.
type zoneData struct {
	datasets  []*dataset.Dataset
	byteCount int64
}

func (f *fixture) addZoneData() (data zoneData) {
	for _, spec := range []string{"prefix=d/small/,count=60,size=100KB", "prefix=d/medium/,count=6,size=3MB", "prefix=d/large/,count=2,size=26MB"} {
		d := f.addDataset("%s", spec)
		data.datasets, data.byteCount = append(data.datasets, d), data.byteCount+d.Count*d.Fingerprint(0).Size
	}
	return data
}

func (z zoneData) read(session storetest.Session) {
	for _, d := range z.datasets {
		for index := range d.Count {
			expectObject(session, d, index)
		}
	}
}

func (f *fixture) getUsage(arguments ...string) (usage preload.Usage) {
	arguments = append([]string{"status", "--json", "s3://" + string(f.store.Path("d/"))}, arguments...)
	f.check(json.Unmarshal([]byte(clustertest.RunCommand(f.T, f.cluster, arguments...)), &usage))
	return usage
}

func (f *fixture) runOnData(arguments ...string) {
	clustertest.RunCommand(f.T, f.cluster, append(arguments, "s3://"+string(f.store.Path("d/")))...)
}

func TestZoneLocalReads(t *testing.T) {
	longtest.Require(t)
	// A cold read of a small file whose metadata has expired takes one GET, whichever zone has its bytes.
	// Busy cores can make a worker slow, and the hedge of a read from that one fetches the block from the store again.
	runInOrder(t, startZonedCluster(t, 6, "--staleness-bound=10m", ignoreSlowWorkersFlag),
		testCase{"every kind of read", testEveryReadStaysInZone},
		testCase{"a cold small file takes one store request", testColdSmallFilesInZone},
		testCase{"an outdated copy is not served", testOutdatedZoneCopy},
		testCase{"preload, status and evict", testCommandsWithZoneCopies},
		testCase{"readers in lockstep use every worker", testReadersInLockstep},
		testCase{"ranges of a columnar file", testColumnRangesInZone},
		testCase{"pins", testPinsWithZoneCopies},
		testCase{"an unknown zone", func(f *fixture) {
			f.store.Put("a", "content")
			output, err := clustertest.NewCommand(f.T, f.cluster, "cat", "--zone=elsewhere", "s3://"+string(f.store.Path("a"))).CombinedOutput()
			f.check(err)
			clustertest.RequireContains(f.T.(*testing.T), string(output), "content", "elsewhere", "zone-0,zone-1,zone-2")
		}},
	)
}

func TestZoneCopiesOutlastTheirMetadata(t *testing.T) {
	longtest.Require(t)
	const stalenessBound = 2 * time.Second
	f := newFixture(t, startZonedCluster(t, 6, "--staleness-bound="+stalenessBound.String()))
	// Few files keep range sync from renewing them.
	datasets := []*dataset.Dataset{f.addDataset("prefix=small/,count=12,size=100KB"), f.addDataset("prefix=medium/,count=12,size=1500KB")}
	_, session := f.dialInZone(0)
	zoneData{datasets: datasets}.read(session)
	time.Sleep(stalenessBound)
	for _, d := range datasets {
		actual := f.measureTraffic(func() { zoneData{datasets: []*dataset.Dataset{d}}.read(session) })
		// The hedge of a slow read goes to a worker without the file.
		if byteCount := d.Count * d.Fingerprint(0).Size; 2*(actual.storeBytes+actual.otherZoneBytes) >= byteCount {
			t.Errorf("the read of %d expired bytes caused %+v, expected under half of them from outside the zone", byteCount, actual)
		}
	}
}

func testEveryReadStaysInZone(f *fixture) {
	data := f.addZoneData()
	routes, session := f.dialInZone(0)
	if cold := f.measureTraffic(func() { data.read(session) }); cold.storeBytes != data.byteCount || cold.otherZoneBytes*100 > data.byteCount {
		f.T.Errorf("the cold read caused %+v, expected %d store bytes and under 1%% of that from other zones", cold, data.byteCount)
	}
	for _, d := range data.datasets {
		size := d.Fingerprint(0).Size
		expectContent := func(index, offset int64, content []byte, err error) {
			f.check(err)
			seed, _ := dataset.SeedFromETag(d.Fingerprint(index).ETag)
			_, err = io.Copy(&dataset.Verifier{Seed: seed, Offset: offset}, bytes.NewReader(content))
			f.check(err)
		}
		forEachFile := func(description string, length int64, read func(index int64)) {
			f.expectZoneLocal(description+" of "+d.Key(0), d.Count*length, func() {
				for index := range d.Count {
					read(index)
				}
			})
		}
		forEachFile("Get", size, func(index int64) { expectObject(session, d, index) })
		forEachFile("an S3 GET", size, func(index int64) { expectObject(f.workers[index%2*3], d, index) })
		forEachFile("ReadInto", size/2, func(index int64) {
			buffer := make([]byte, size/2)
			_, _, err := routes.ReadInto(f.ctx, f.store.Path(d.Key(index)), buffer, size/2)
			expectContent(index, size/2, buffer, err)
		})
		var reads []native.PathRange
		for _, key := range getKeys(d) {
			reads = append(reads, native.PathRange{Path: f.store.Path(key)})
		}
		f.expectZoneLocal("ReadBatch of "+d.Key(0), d.Count*size, func() {
			for index, result := range routes.ReadBatch(f.ctx, reads, d.Count*size) {
				expectContent(int64(index), 0, result.Data, result.Err)
			}
		})
	}
	_, otherSession := f.dialInZone(1)
	if other := f.measureTraffic(func() { data.read(otherSession) }); other.storeBytes > 0 {
		f.T.Errorf("the store served %d bytes for a second zone, expected none", other.storeBytes)
	}
}

func testColdSmallFilesInZone(f *fixture) {
	routes, _ := f.dialInZone(0)
	for _, size := range []string{"4KiB", "100KB", "3MB"} {
		// Few files keep range sync from listing them.
		d := f.addDataset("prefix=%s/,count=6,size=%s", size, size)
		before := f.GetStats().Requests
		for _, key := range getKeys(d) {
			_, err := routes.ReadAll(f.ctx, f.store.Path(key))
			f.check(err)
		}
		after := f.GetStats().Requests
		if count := after["GetObject"] + after["HeadObject"] - before["GetObject"] - before["HeadObject"]; count != d.Count {
			f.T.Errorf("%d files of %s took %d store requests, expected one each", d.Count, size, count)
		}
	}
}

func testOutdatedZoneCopy(f *fixture) {
	path := f.store.Path("a")
	var clients []*router.Router
	for zoneIndex := range 3 {
		routes, _ := f.dialInZone(zoneIndex)
		clients = append(clients, routes, routes.ForCaller(object.Caller{IsStrict: true}))
	}
	for step, size := range []int{100_000, 100_000, 2_000_000, 100_000, 10, 100_000} {
		content := bytes.Repeat([]byte{byte(step)}, size)
		f.store.Put("a", string(content))
		f.syncPath("a")
		for _, routes := range clients {
			buffer := make([]byte, 3_000_000)
			count, _, err := routes.ReadInto(f.ctx, path, buffer, 0)
			if err != nil || !bytes.Equal(buffer[:count], content) {
				f.T.Fatalf("%s read %d bytes that start with %d and error %v, expected %d of value %d", routes.Zone(), count, buffer[0], err, size, step)
			}
		}
	}
	f.store.Delete("a")
	f.syncPath("a")
	for _, routes := range clients {
		if _, err := routes.ReadAll(f.ctx, path); !errors.Is(err, object.ErrNotFound) {
			f.T.Errorf("%s read a deleted file with error %v, expected %v", routes.Zone(), err, object.ErrNotFound)
		}
	}
}

func testCommandsWithZoneCopies(f *fixture) {
	data := f.addZoneData()
	_, session := f.dialInZone(0)
	f.runOnData("preload", "--zone=zone-0")
	f.expectZoneLocal("a second preload", data.byteCount, func() { f.runOnData("preload", "--zone=zone-0") })
	f.expectZoneLocal("the read after a preload in the zone", data.byteCount, func() { data.read(session) })
	if usage := f.getUsage("--zone=zone-0"); usage.Bytes != data.byteCount || usage.CopyBytes > 0 {
		f.T.Errorf("the zone's status is %+v, expected %d bytes and no copy", usage, data.byteCount)
	}
	f.runOnData("evict", "--zone=zone-1")
	if usage := f.getUsage(); usage != (preload.Usage{}) {
		f.T.Errorf("the status after evict is %+v, expected zero", usage)
	}
	if actual := f.measureTraffic(func() { f.runOnData("preload") }); actual.storeBytes != data.byteCount {
		f.T.Errorf("a preload after evict fetched %d bytes, expected %d", actual.storeBytes, data.byteCount)
	}
	if actual := f.measureTraffic(func() { data.read(session) }); actual.storeBytes > 0 {
		f.T.Errorf("the store served %d bytes after a preload without a zone, expected none", actual.storeBytes)
	}
	if usage := f.getUsage(); usage.Bytes != data.byteCount || usage.CopyBytes == 0 {
		f.T.Errorf("the status is %+v, expected %d bytes and some copies", usage, data.byteCount)
	}
}

// Its readers have no zone, so that they have six workers. They share one run, which has one owner.
func testReadersInLockstep(f *fixture) {
	const readerCount = 48
	d := f.addDataset("prefix=d/,count=1,size=32MiB")
	expectObject(f.native, d, 0)
	getSentBytes := func() (sentBytes []float64) {
		for _, worker := range f.cluster.Workers {
			sentBytes = append(sentBytes, clustertest.GetMetric(f.T, worker, "ringcache_native_sent_bytes_total"))
		}
		return sentBytes
	}
	var readers []storetest.Session
	for range readerCount {
		_, session := f.dialInZone(-1)
		readers = append(readers, session)
	}
	readRun := func(index int64) {
		var group sync.WaitGroup
		for _, session := range readers {
			group.Go(func() {
				selected := object.Range{IsSet: true, Offset: index * native.RunSize, Length: native.RunSize}
				body, err := openStream(session, d.Key(0), object.GetOptions{Range: selected})
				if err != nil || body.finish(f.T) != nil {
					f.T.Errorf("the read of run %d failed: %v", index, err)
				}
			})
		}
		group.Wait()
	}
	readRun(1)
	before := getSentBytes()
	readRun(2)
	for index, sentBytes := range getSentBytes() {
		if share := (sentBytes - before[index]) / (readerCount * native.RunSize); share > 0.6 {
			f.T.Errorf("worker %d sent %.2f of the bytes of one run, expected at most 0.6", index, share)
		}
	}
}

func testColumnRangesInZone(f *fixture) {
	const size, rangeLength, rangeCount = 40 << 20, 100_000, 20
	content := make([]byte, size)
	_, _ = rand.Read(content) // It never fails.
	f.store.Put("d/a.parquet", string(content))
	routes, _ := f.dialInZone(0)
	readRanges := func(firstOffset int64) {
		for offset, buffer := firstOffset, make([]byte, rangeLength); offset < size; offset += size / rangeCount {
			if _, _, err := routes.ReadInto(f.ctx, f.store.Path("d/a.parquet"), buffer, offset); err != nil || !bytes.Equal(buffer, content[offset:][:rangeLength]) {
				f.T.Fatalf("the read at offset %d returned other bytes, or error %v", offset, err)
			}
		}
	}
	// Otherwise the router would fetch the footer in the background, at a time that can fall into the second read.
	// It is read by another router, because one that has read the footer predicts differently.
	other, _ := f.dialInZone(0)
	_, _, err := other.ReadInto(f.ctx, f.store.Path("d/a.parquet"), make([]byte, 8), size-8)
	f.check(err)
	readRanges(5000)
	f.expectZoneLocal("a second read of the ranges", rangeCount*rangeLength, func() { readRanges(5000) })
	f.runOnData("preload")
	if actual := f.measureTraffic(func() { readRanges(1_500_000) }); actual.storeBytes > 0 {
		f.T.Errorf("the store served %d bytes of other ranges after a preload, expected none", actual.storeBytes)
	}
}

func testPinsWithZoneCopies(f *fixture) {
	data := f.addZoneData()
	_, session := f.dialInZone(0)
	f.runOnData("pin", "--no-preload")
	data.read(session)
	storetest.WaitUntil(f.T, "one copy of each block that the zone has read is pinned", func() bool { return f.getUsage().PinnedBytes == data.byteCount })
	f.expectZoneLocal("a read of pinned files", data.byteCount, func() { data.read(session) })
}

func TestZoneStaysWarmThroughRingChanges(t *testing.T) {
	longtest.Require(t)
	f := newFixture(t, startZonedCluster(t, 9, "--log-level=debug"))
	data := f.addZoneData()
	routes, session := f.dialInZone(0)
	data.read(session)
	expectNoFetch := func(description string) {
		f.T.Helper()
		if actual := f.measureTraffic(func() { data.read(session) }); actual.storeBytes > 0 {
			f.T.Errorf("the store served %d bytes after %s, expected none", actual.storeBytes, description)
		}
	}
	clustertest.RunCommand(t, f.cluster, "drain", f.cluster.Workers[0].Name)
	f.cluster.Workers[0].Kill()
	expectNoFetch("a drain in the zone")

	joiner, err := f.cluster.AddWorker()
	f.check(err)
	f.check(joiner.WaitUntilReady(f.ctx))
	storetest.WaitUntil(t, "the client knows the joiner", func() bool { routes.RequestRefresh(); return len(routes.Ring().Members) == 9 })
	for _, source := range f.cluster.Workers[1:9] { // This does not wait for their blocks.
		clustertest.WaitForLog(t, source.Process, `first announcement to a recipient of blocks" recipient=`+joiner.NativeAddress)
	}
	expectNoFetch("a join in the zone")

	for _, worker := range f.cluster.Workers {
		if worker.ZoneIndex == 1 {
			worker.Kill()
		}
	}
	startedAt := time.Now()
	f.expectZoneLocal("a read after the loss of another zone", data.byteCount, func() { data.read(session) })
	t.Logf("the read after the loss of another zone took %v", time.Since(startedAt))

	f.cluster.Workers[3].Pause()
	startedAt = time.Now()
	data.read(session)
	t.Logf("the read with a paused worker in the zone took %v", time.Since(startedAt))
}

func TestZoneFillFromStore(t *testing.T) {
	longtest.Require(t)
	// With two workers in the zone, the hedges of slow reads stay there.
	f := newFixture(t, startZonedCluster(t, 6, "--zone-fill-from-store"))
	d := f.addDataset("prefix=d/,count=1,size=160MiB")
	f.runOnData("preload")
	_, session := f.dialInZone(0)
	if actual := f.measureTraffic(func() { expectObject(session, d, 0) }); actual.otherZoneBytes > native.BlockSize || actual.storeBytes == 0 {
		t.Errorf("the read caused %+v, expected the zone's missing blocks from the store, and none from other zones", actual)
	}
}
