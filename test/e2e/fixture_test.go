// Package e2e checks the five promises on clusters of real processes. Each case forces its interleaving with the
// emulator's faults. A new ring serves only after one store lease, so cases share a cluster, each in its own bucket.
package e2e

import (
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"github.com/loxbridge/ringcache/internal/native/router"
	"github.com/loxbridge/ringcache/internal/native/rpc"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/storetest"
	"github.com/loxbridge/ringcache/internal/tools/dataset"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

const (
	// caseTimeout ends a case whose request hangs.
	caseTimeout = 3 * time.Minute
	// casesPerCore limits the cases that share a cluster at one time.
	casesPerCore = 8
	// deliveryDelay lets a request or a disconnect reach a worker, where no event shows its arrival. A correct cluster
	// passes with any value.
	deliveryDelay = 200 * time.Millisecond
)

var (
	unconditional = object.WriteConditions{}
	absent        = object.ETag{}
)

// fixture is one case's view of a cluster.
type fixture struct {
	storetest.Control
	ctx     context.Context
	cluster *localcluster.Cluster
	router  *router.Router
	// store goes straight to the emulator.
	store storetest.Session
	// workers has the S3 endpoint of each worker, and caches has those and native.
	workers, caches []storetest.Session
	native          storetest.Session
}

type testCase struct {
	name string
	run  func(*fixture)
}

// startCluster starts a cluster whose store has no latency and no limits.
func startCluster(t *testing.T, workerCount int, workerArguments ...string) *localcluster.Cluster {
	t.Parallel()
	return clustertest.Start(t, localcluster.Options{WorkerCount: workerCount, WorkerArguments: workerArguments, EmulatorArguments: emulator.Settings{}.Arguments()})
}

// runInOrder runs cases that affect the whole cluster.
func runInOrder(t *testing.T, cluster *localcluster.Cluster, cases ...testCase) {
	for _, c := range cases {
		t.Run(c.name, func(t *testing.T) { c.run(newFixture(t, cluster)) })
	}
}

// runConcurrently runs cases that affect only their own buckets. They mostly wait, so -parallel would be too low a limit.
func runConcurrently(t *testing.T, cluster *localcluster.Cluster, cases ...testCase) {
	var group sync.WaitGroup
	permits := make(chan struct{}, casesPerCore*clustertest.GetCoreBudget())
	for _, c := range cases {
		permits <- struct{}{}
		group.Go(func() {
			defer func() { <-permits }()
			runInOrder(t, cluster, c)
		})
	}
	group.Wait()
}

func newFixture(t *testing.T, cluster *localcluster.Cluster) *fixture {
	ctx, cancel := context.WithTimeout(t.Context(), caseTimeout)
	t.Cleanup(cancel)
	f := &fixture{ctx: ctx, cluster: cluster, Control: storetest.Control{T: t, Client: emulator.NewClient(cluster.StoreEndpoint, cluster.AccessKeyID, cluster.Secret)}}
	bucket := "e2e-" + strings.ToLower(rand.Text()[:12])
	newSession := func(name string, backend object.Backend) storetest.Session {
		return storetest.Session{T: t, Backend: backend, Bucket: bucket, Name: name}.WithContext(ctx)
	}
	f.store = newSession("store", storetest.Dial(t, cluster.StoreEndpoint, cluster.AccessKeyID, cluster.Secret))
	f.check(f.store.Backend.CreateBucket(ctx, bucket))
	for _, worker := range cluster.Workers {
		f.workers = append(f.workers, newSession(worker.Name, storetest.Dial(t, worker.S3Endpoint, cluster.AccessKeyID, cluster.Secret)))
	}
	var err error
	f.router, err = router.Dial(ctx, cluster.NativeAddresses(), router.Config{Dial: rpc.DialConfig{KeyID: cluster.AccessKeyID, Secret: cluster.Secret}})
	f.check(err)
	t.Cleanup(f.router.Close)
	f.native = newSession("native", f.router)
	f.caches = append(slices.Clone(f.workers), f.native)
	return f
}

func (f *fixture) check(err error) {
	f.T.Helper()
	if err != nil {
		f.T.Fatal(err)
	}
}

// addDataset adds or replaces a dataset in the case's bucket. Unlike a new PUT, its objects are old enough for the
// cache to keep their attributes, so that HEAD and GET are hits too.
func (f *fixture) addDataset(format string, arguments ...any) *dataset.Dataset {
	f.T.Helper()
	spec, err := dataset.ParseSpec(fmt.Sprintf(format, arguments...) + ",bucket=" + f.store.Bucket)
	f.check(err)
	f.check(f.Client.AddDataset(f.ctx, spec))
	d, err := dataset.New(spec)
	f.check(err)
	return d
}

// addCachedFiles adds the objects d/0 to d/9 and reads them through every interface.
func (f *fixture) addCachedFiles() *dataset.Dataset {
	f.T.Helper()
	d := f.addDataset("prefix=d/,count=10,size=100")
	etags := map[string]object.ETag{}
	for index := range d.Count {
		etags[d.Key(index)] = d.Fingerprint(index).ETag
	}
	// A listing for each file could make the directory hot. Its view would then move, and the files read so far be uncached.
	f.expectListedVersions("d/", etags)
	for _, key := range getKeys(d) {
		f.expectReadVersion(key, etags[key])
	}
	return d
}

func getKeys(d *dataset.Dataset) (keys []string) {
	for index := range d.Count {
		keys = append(keys, d.Key(index))
	}
	return keys
}

// inject installs fault for the given operations in the case's bucket.
func (f *fixture) inject(fault emulator.Fault, operations ...string) storetest.InjectedFault {
	f.T.Helper()
	fault.Prefix, fault.Operations = f.store.Path(""), operations
	return f.Inject(fault)
}

// holdResponse holds the next response to one of operations, after the store has read its result.
func (f *fixture) holdResponse(operations ...string) storetest.InjectedFault {
	f.T.Helper()
	return f.inject(emulator.Fault{Kind: emulator.FaultHoldResponse, Count: 1}, operations...)
}

func findETag(entries []object.Entry, key string) object.ETag {
	if index := slices.IndexFunc(entries, func(entry object.Entry) bool { return entry.Key == key }); index >= 0 {
		return entries[index].ETag
	}
	return absent
}

// stat returns the version that the native protocol serves, which needs no attributes.
func (f *fixture) stat(key string) object.Fingerprint {
	f.T.Helper()
	versions, err := f.router.StatBatch(f.ctx, []object.Path{f.store.Path(key)})
	f.check(err)
	return versions[0]
}

// expectVersion checks that every interface serves etag, which may be absent. Listings and stat go first, because a
// HEAD or a GET could repair a stale entry.
func (f *fixture) expectVersion(key string, etag object.ETag) {
	f.T.Helper()
	directory, _ := path.Split(key)
	f.expectListedVersions(directory, map[string]object.ETag{key: etag})
	f.expectReadVersion(key, etag)
}

func (f *fixture) expectETag(description, key string, actual, expected object.ETag) {
	f.T.Helper()
	if actual != expected {
		f.T.Fatalf("%s returns ETag %q for %q, expected %q", description, actual, key, expected)
	}
}

// expectListedVersions lists directory and the whole bucket once through every interface.
func (f *fixture) expectListedVersions(directory string, etags map[string]object.ETag) {
	f.T.Helper()
	for _, cache := range f.caches {
		entries, allEntries := cache.List(cache.NewListRequest(directory, "/")), cache.List(cache.NewListRequest("", ""))
		for key, etag := range etags {
			f.expectETag(cache.Name+" LIST", key, findETag(entries, key), etag)
			f.expectETag(cache.Name+" recursive LIST", key, findETag(allEntries, key), etag)
		}
	}
}

// expectReadVersion is expectVersion without the listings.
func (f *fixture) expectReadVersion(key string, etag object.ETag) {
	f.T.Helper()
	expect := func(description string, actual object.ETag) {
		f.T.Helper()
		f.expectETag(description, key, actual, etag)
	}
	expect("native stat", f.stat(key).ETag)
	if etag == absent {
		for _, cache := range f.caches {
			cache.ExpectAbsent(key)
		}
		return
	}
	stored, content, err := f.store.TryGet(key, object.GetOptions{})
	f.check(err)
	expect("the store", stored.ETag)
	for _, cache := range f.caches {
		expect(cache.Name+" HEAD", cache.Head(key).ETag)
		expect(cache.Name+" GET", cache.ExpectContent(key, content).ETag)
	}
}

// postSync sends POST /BUCKET+target to a worker's S3 endpoint.
func (f *fixture) postSync(workerIndex int, target string) {
	f.T.Helper()
	const payloadHash = "UNSIGNED-PAYLOAD"
	request, err := http.NewRequestWithContext(f.ctx, http.MethodPost, f.cluster.Workers[workerIndex].S3Endpoint+"/"+f.store.Bucket+target, nil)
	f.check(err)
	request.Header.Set("X-Amz-Content-Sha256", payloadHash)
	credentials := aws.Credentials{AccessKeyID: f.cluster.AccessKeyID, SecretAccessKey: f.cluster.Secret}
	f.check(v4.NewSigner().SignHTTP(f.ctx, credentials, request, payloadHash, "s3", localcluster.Region, time.Now()))
	response, err := http.DefaultClient.Do(request)
	f.check(err)
	defer response.Body.Close()
	if response.StatusCode/100 != 2 {
		f.T.Fatalf("POST %s returned %s, expected 2xx", target, response.Status)
	}
}

func (f *fixture) syncPath(key string) {
	f.T.Helper()
	f.postSync(0, "/"+key+"?sync")
}

func (f *fixture) syncPrefix(prefix string) {
	f.T.Helper()
	f.postSync(0, "?sync&prefix="+url.QueryEscape(prefix))
}

// stream is an open GET of a procedural object.
type stream struct {
	object.GetResult
	verifier dataset.Verifier
	// mismatch is the first wrong byte.
	mismatch error
}

func openStream(session storetest.Session, key string, options object.GetOptions) (*stream, error) {
	result, err := session.Backend.Get(session.Context(), session.Path(key), options)
	if err != nil {
		return nil, err
	}
	seed, _ := dataset.SeedFromETag(result.ETag)
	return &stream{GetResult: result, verifier: dataset.Verifier{Seed: seed, Offset: result.Offset}}, nil
}

func (s *stream) Write(data []byte) (count int, _ error) {
	count, s.mismatch = s.verifier.Write(data)
	return count, s.mismatch
}

// read consumes byteCount bytes. Bytes of another version than the response's fail the test, and so does a body that
// ends early without an error.
func (s *stream) read(t testing.TB, byteCount int64) error {
	t.Helper()
	count, err := io.Copy(s, io.LimitReader(s.Body, byteCount))
	if s.mismatch != nil || (err == nil && count != byteCount) {
		t.Errorf("the body of version %v gave %d of %d bytes without a read error: %v", s.ETag, count, byteCount, s.mismatch)
	}
	return err
}

// finish reads the rest of the body and closes it.
func (s *stream) finish(t testing.TB) error {
	t.Helper()
	defer s.Body.Close()
	return s.read(t, s.Offset+s.Length-s.verifier.Offset)
}

// expectObject reads and verifies the whole object at index.
func expectObject(session storetest.Session, d *dataset.Dataset, index int64) {
	session.T.Helper()
	body, err := openStream(session, d.Key(index), object.GetOptions{})
	session.ExpectError("GET "+d.Key(index), err, nil)
	session.ExpectError("reading "+d.Key(index), body.finish(session.T), nil)
	if body.Fingerprint != d.Fingerprint(index) {
		session.T.Fatalf("%s: GET %s returns %+v, expected %+v", session.Name, d.Key(index), body.Fingerprint, d.Fingerprint(index))
	}
}

// localCopyOptions suit a store, an S3 endpoint and the router alike.
var localCopyOptions = object.CopyOptions{PutOptions: object.PutOptions{Confirmer: object.LocalCaller}}
