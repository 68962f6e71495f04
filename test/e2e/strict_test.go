package e2e

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/client"
	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/native/rpc"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/store"
	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/must"
	"github.com/loxbridge/ringcache/internal/testkit/storetest"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

const (
	strictKeyID, strictSecret = "strict", "the secret of the strict key"
	strictKeysFile            = `
[[key]]
id = "` + strictKeyID + `"
secret = "` + strictSecret + `"
read-write = ["*"]
strict = true
`
)

// strictInterface returns a session whose reads are strict.
type strictInterface func(f *fixture) storetest.Session

func (f *fixture) newSession(name string, backend object.Backend) storetest.Session {
	session := f.store
	session.Name, session.Backend = name, backend
	return session
}

func dialWithNoCacheHeader(endpoint string) strictInterface {
	return func(f *fixture) storetest.Session {
		backend := must.Get(store.New(f.ctx, store.Config{
			Endpoint: endpoint, Region: localcluster.Region, AccessKeyID: f.cluster.AccessKeyID, SecretAccessKey: f.cluster.Secret,
			IsUnlimited: true, IsSingleAttempt: true, IsStrict: true,
		}))
		f.T.Cleanup(backend.Close)
		return f.newSession("no-cache", backend)
	}
}

func TestStrictReads(t *testing.T) {
	cluster := startCluster(t, 3)
	gatewayWithStrictKey := "http://" + clustertest.StartGateway(t, cluster, "--keys-file", clustertest.WriteTemporaryFile(t, []byte(strictKeysFile)))
	strictGateway := "http://" + clustertest.StartGateway(t, cluster, "--strict")
	cases := []testCase{{"GoClient", checkStrictGoClient}, {"Commands", checkStrictCommands}, {"HeaderOfPut", checkNoCacheOfPutIsAnAttribute}}
	for name, dial := range map[string]strictInterface{
		"Native": func(f *fixture) storetest.Session {
			return f.newSession("strict", f.router.ForCaller(object.Caller{IsStrict: true}))
		},
		"WorkerHeader":  dialWithNoCacheHeader(cluster.Workers[0].S3Endpoint),
		"GatewayHeader": dialWithNoCacheHeader("http://" + clustertest.StartGateway(t, cluster)),
		"GatewayKey": func(f *fixture) storetest.Session {
			return f.newSession("strict key", storetest.Dial(f.T, gatewayWithStrictKey, strictKeyID, strictSecret))
		},
		"GatewayFlag": func(f *fixture) storetest.Session {
			return f.newSession("strict gateway", storetest.Dial(f.T, strictGateway, cluster.AccessKeyID, cluster.Secret))
		},
	} {
		cases = append(cases,
			testCase{name + "/DirectChanges", func(f *fixture) { checkStrictSeesDirectChanges(f, dial(f)) }},
			testCase{name + "/Attributes", func(f *fixture) { checkStrictSeesNewAttributes(f, dial(f)) }},
			testCase{name + "/EarlierRequest", func(f *fixture) { checkStrictIgnoresEarlierRequest(f, dial(f)) }},
			testCase{name + "/RangesAsOnTheStore", func(f *fixture) { checkStrictRangesMatchTheStore(f, dial(f)) }})
	}
	runConcurrently(t, cluster, cases...)
	runInOrder(t, cluster, testCase{"BlocksComeFromTheCache", checkStrictReadTakesOneHead}, testCase{"StoreOutage", checkStrictFailsWithoutTheStore})
}

// checkStrictSeesDirectChanges ends with the cached interfaces, which may not go back.
func checkStrictSeesDirectChanges(f *fixture, strict storetest.Session) {
	f.addCachedFiles()
	f.expectVersion("d/new", absent)
	expected := map[string]object.ETag{}
	for _, key := range []string{"d/0", "d/1", "d/2", "d/new"} {
		expected[key] = f.store.Put(key, "direct "+key)
	}
	for _, key := range []string{"d/3", "d/4"} {
		f.store.Delete(key)
		expected[key] = absent
	}
	if actual := strict.Head("d/0").ETag; actual != expected["d/0"] {
		f.T.Errorf("a strict HEAD returns %q, expected %q", actual, expected["d/0"])
	}
	strict.ExpectContent("d/1", "direct d/1")
	strict.ExpectContent("d/new", "direct d/new")
	strict.ExpectAbsent("d/3")
	request := strict.NewListRequest("d/", "/")
	request.MaxKeys = 4
	listed := strict.List(request)
	for key, etag := range expected {
		if actual := findETag(listed, key); actual != etag {
			f.T.Errorf("a strict listing returns %q for %s, expected %q", actual, key, etag)
		}
		f.expectVersion(key, etag)
	}
}

// checkStrictSeesNewAttributes rewrites a file until its fingerprint stays, so that only the attributes differ.
func checkStrictSeesNewAttributes(f *fixture, strict storetest.Session) {
	const name = "x-amz-meta-revision"
	for revision, unchangedCount := 0, 0; unchangedCount < 4; revision++ {
		var before object.Info
		if revision > 0 {
			before = f.native.Head("file")
		}
		f.store.PutWithAttributes("file", "content", must.Get(object.NewAttributes(map[string]string{name: fmt.Sprint(revision)})))
		var after object.Info
		if unchangedCount%2 == 0 {
			after = strict.Head("file")
		} else {
			after = strict.ExpectContent("file", "content")
		}
		for _, info := range []object.Info{after, f.native.Head("file")} {
			if actual := info.Attributes.Get(name); actual != fmt.Sprint(revision) {
				f.T.Fatalf("the revision is %q, expected %d", actual, revision)
			}
		}
		if after.Fingerprint == before.Fingerprint {
			unchangedCount++
		}
	}
}

func checkStrictIgnoresEarlierRequest(f *fixture, strict storetest.Session) {
	for operation, getETag := range map[string]func() (object.ETag, error){
		"HeadObject": func() (object.ETag, error) {
			info, err := strict.Backend.Head(f.ctx, strict.Path("d/file"))
			return info.ETag, err
		},
		"ListObjectsV2": func() (object.ETag, error) {
			entries, err := strict.TryList(strict.NewListRequest("d/", "/"))
			return findETag(entries, "d/file"), err
		},
	} {
		f.store.Put("d/file", "before "+operation)
		held := f.holdResponse(operation)
		waitForEarlier := storetest.Start(getETag)
		held.Wait(1)
		expected := f.store.Put("d/file", "after "+operation)
		waitForLater := storetest.Start(getETag)
		time.Sleep(deliveryDelay)
		held.Remove()
		must.Get(waitForEarlier())
		if actual, err := waitForLater(); err != nil || actual != expected {
			f.T.Errorf("during an earlier %s, a strict request returns %q, %v; expected %q", operation, actual, err, expected)
		}
	}
}

// checkStrictRangesMatchTheStore reads a directly overwritten file in ranges without If-Match, in the patterns that can mix
// two versions in cached reads. Each runs on the store too.
func checkStrictRangesMatchTheStore(f *fixture, strict storetest.Session) {
	const previousSize, currentSize = 2 << 20, 3 << 20
	readRange := func(session storetest.Session, key string, offset, length int64) string {
		result, content, err := session.TryGet(key, object.GetOptions{Range: object.Range{IsSet: true, Offset: offset, Length: length}})
		return fmt.Sprintf("%s, size %d, %d bytes, %.8x, %v", result.ETag, result.Size, len(content), content, err)
	}
	for index, readFile := range []func(session storetest.Session, key string, discover func()) []string{
		func(session storetest.Session, key string, discover func()) []string {
			footer := readRange(session, key, previousSize-8, 8)
			discover()
			return []string{footer, fmt.Sprint(session.Head(key).Size), readRange(session, key, 0, 8)}
		},
		func(session storetest.Session, key string, discover func()) []string {
			listedSize := session.List(session.NewListRequest(key, "/"))[0].Size
			discover()
			return []string{fmt.Sprint(listedSize), readRange(session, key, 0, listedSize)}
		},
	} {
		key := fmt.Sprint("file", index)
		f.native.Put(key, generateContent(1, previousSize))
		f.native.List(f.native.NewListRequest(key, "/"))
		f.native.ExpectContent(key, generateContent(1, previousSize))
		f.store.Put(key, generateContent(2, currentSize))
		expected := readFile(f.store, key, func() {})
		if actual := readFile(strict, key, func() { f.syncPath(key) }); !slices.Equal(actual, expected) {
			f.T.Errorf("pattern %d gives %q, and on the store %q", index, actual, expected)
		}
	}
}

func checkNoCacheOfPutIsAnAttribute(f *fixture) {
	f.workers[0].PutWithAttributes("file", "content", must.Get(object.NewAttributes(map[string]string{"cache-control": "no-cache"})))
	if actual := f.store.Head("file").Attributes.Get("cache-control"); actual != "no-cache" {
		f.T.Errorf("the stored Cache-Control is %q, expected no-cache", actual)
	}
}

func checkStrictGoClient(f *fixture) {
	cached := clustertest.Dial(f.T, f.cluster)
	configured := must.Get(client.Dial(f.ctx, client.Config{
		Endpoints: f.cluster.NativeAddresses(), AccessKeyID: f.cluster.AccessKeyID, SecretAccessKey: f.cluster.Secret, Strict: true,
	}))
	defer configured.Close()
	d := f.addCachedFiles()
	var paths []client.Path
	var reads []client.PathRange
	for _, key := range getKeys(d) {
		paths, reads = append(paths, f.store.Path(key)), append(reads, client.PathRange{Path: f.store.Path(key)})
	}
	size := int64(100)
	for _, strict := range []*client.Client{cached.Strict(), configured} {
		for name, getSize := range map[string]func(*client.Client) int64{
			"Stat":      func(c *client.Client) int64 { return must.Get(c.Stat(f.ctx, paths[0])).Size },
			"Open":      func(c *client.Client) int64 { return must.Get(c.Open(f.ctx, paths[0])).Version().Size },
			"ReadFile":  func(c *client.Client) int64 { return int64(len(must.Get(c.ReadFile(f.ctx, paths[0])))) },
			"StatBatch": func(c *client.Client) int64 { return must.Get(c.StatBatch(f.ctx, paths))[0].Size },
			"ReadBatch": func(c *client.Client) int64 { return int64(len(must.Get(c.ReadBatch(f.ctx, reads, 1<<20))[0].Data)) },
		} {
			storetest.WaitUntil(f.T, "the cached version is outdated", func() bool {
				must.Get(cached.ReadFile(f.ctx, paths[0]))
				size++
				f.store.Put(d.Key(0), strings.Repeat("x", int(size)))
				return getSize(cached) != size
			})
			if actual := getSize(strict); actual != size {
				f.T.Errorf("a strict %s returns %d bytes, expected %d", name, actual, size)
			}
		}
	}
}

func checkStrictCommands(f *fixture) {
	f.addCachedFiles()
	location := "s3://" + string(f.store.Path("d/"))
	for index, command := range []string{"cat", "stat", "ls"} {
		key := fmt.Sprint(index)
		etag := f.store.Put("d/"+key, "direct "+key)
		expected, arguments := map[string]string{"cat": "direct", "stat": etag.String(), "ls": etag.String()}[command], []string{command, location + key}
		if command == "ls" {
			arguments = []string{command, "--json", location}
		}
		if output := clustertest.RunCommand(f.T, f.cluster, arguments...); strings.Contains(output, expected) {
			f.T.Errorf("%s printed %q, expected the cached version", command, output)
		}
		if output := clustertest.RunCommand(f.T, f.cluster, append(arguments, "--strict")...); !strings.Contains(output, expected) {
			f.T.Errorf("%s --strict printed %q, expected %q", command, output, expected)
		}
	}
}

func checkStrictReadTakesOneHead(f *fixture) {
	d, strict := f.addDataset("prefix=big,count=1,size=20MiB"), dialWithNoCacheHeader(f.cluster.Workers[1].S3Endpoint)(f)
	expectObject(f.native, d, 0)
	before := f.GetStats()
	expectObject(strict, d, 0)
	after := f.GetStats()
	if headCount := after.Requests["HeadObject"] - before.Requests["HeadObject"]; headCount != 1 || after.BytesServed != before.BytesServed {
		f.T.Errorf("the read took %d HEADs and %d bytes from the store, expected 1 and 0", headCount, after.BytesServed-before.BytesServed)
	}
}

func checkStrictFailsWithoutTheStore(f *fixture) {
	f.addCachedFiles()
	strict := dialWithNoCacheHeader(f.cluster.Workers[1].S3Endpoint)(f)
	defer f.inject(emulator.Fault{Kind: emulator.FaultError, Status: 403}).Remove()
	f.workers[1].Head("d/0")
	_, err := strict.Backend.Head(f.ctx, strict.Path("d/0"))
	strict.ExpectError("HEAD", err, object.ErrAccessDenied)
	_, err = strict.TryList(strict.NewListRequest("d/", "/"))
	strict.ExpectError("LIST", err, object.ErrAccessDenied)
}

// The worker enforces a strict key on a client that sets no flag, also in the calls for the hits of a batch.
func TestStrictAccessKey(t *testing.T) {
	cluster := startCluster(t, 1, "--keys-file="+clustertest.WriteTemporaryFile(t, []byte(strictKeysFile)))
	ctx, direct := t.Context(), storetest.Session{T: t, Backend: storetest.Dial(t, cluster.StoreEndpoint, cluster.AccessKeyID, cluster.Secret), Bucket: cluster.Bucket}
	path, remote := direct.Path("d/file"), native.NewRemote(cluster.NativeAddresses()[0], rpc.DialConfig{KeyID: strictKeyID, Secret: strictSecret})
	defer remote.Close()
	endpoint := storetest.Dial(t, cluster.Workers[0].S3Endpoint, strictKeyID, strictSecret)
	getListedETag := func(page object.ListPage, err error) object.ETag {
		var entry object.Entry
		must.Get(page, err).Entries.DecodeFirst(&entry)
		return entry.ETag
	}
	request := direct.NewListRequest("d/", "/")
	for name, getETag := range map[string]func() object.ETag{
		"native stat": func() object.ETag { return must.Get(remote.Stat(ctx, native.StatRequest{Path: path})).ETag },
		"native list": func() object.ETag { return getListedETag(remote.List(ctx, request)) },
		"S3 HEAD":     func() object.ETag { return must.Get(endpoint.Head(ctx, path)).ETag },
		"S3 LIST":     func() object.ETag { return getListedETag(endpoint.List(ctx, request)) },
	} {
		for revision := range 3 {
			if expected, actual := direct.Put("d/file", fmt.Sprint(name, revision)), getETag(); actual != expected {
				t.Errorf("%s returns %q, expected %q", name, actual, expected)
			}
		}
	}
	must.Get(remote.Read(ctx, native.ReadRequest{StatRequest: native.StatRequest{Path: path}})).Data.Release()
	must.Get(0, remote.StatHits(ctx, []object.Path{path}, func(int, object.Fingerprint) { t.Error("a stat of a batch was a hit") }))
	must.Get(0, remote.ReadHits(ctx, []native.PathRange{{Path: path}}, false, func(int, object.Fingerprint, []byte) { t.Error("a read of a batch was a hit") }))
	c := must.Get(client.Dial(ctx, client.Config{Endpoints: cluster.NativeAddresses(), AccessKeyID: strictKeyID, SecretAccessKey: strictSecret}))
	defer c.Close()
	if !c.IsStrict() {
		t.Error("the client of a strict key is not strict")
	}
}
