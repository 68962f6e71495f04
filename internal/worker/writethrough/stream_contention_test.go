package writethrough

import (
	"context"
	"crypto/md5"
	"crypto/rand"
	"errors"
	"io"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/netutil"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/emulatortest"
	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
	"github.com/loxbridge/ringcache/internal/testkit/longtest"
	"github.com/loxbridge/ringcache/internal/testkit/storetest"
)

// longTransferStore takes longer than baseLockDuration for each PUT, and then stores a unique version.
type longTransferStore struct{ Store }

func (s longTransferStore) Put(ctx context.Context, path object.Path, body object.Body, options object.PutOptions) (object.ETag, error) {
	transferred := time.After(baseLockDuration * 13 / 10)
	if _, err := io.Copy(io.Discard, body.Reader); err != nil {
		return object.ETag{}, err
	}
	<-transferred
	return s.Store.Put(ctx, path, newBody([]byte(rand.Text())), options)
}

func TestStreamsDoNotStarveAResendOfTheirKey(t *testing.T) {
	longtest.Require(t)
	f, content := newFixture(t, emulatortest.Start(t)), make([]byte, 16<<20)
	f.config.Store = longTransferStore{f.config.Store}
	ctx, cancel := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	for range 2 {
		writers.Go(func() {
			for index := 0; index <= maxLargeRejectionCount+1 && ctx.Err() == nil; index++ {
				if _, err := f.Put(ctx, testPath, newBody(content), object.PutOptions{Confirmer: object.LocalCaller}); err != nil {
					t.Errorf("PUT %d returned %v", index, err)
					cancel()
				}
			}
		})
	}
	writers.Wait()
	cancel()
}

// slowReadingStore reads each PUT of streamedData for twice its initial lock, and then stores a unique version.
type slowReadingStore struct {
	Store
	onFirstRead func()
}

func (s slowReadingStore) Put(ctx context.Context, path object.Path, body object.Body, options object.PutOptions) (object.ETag, error) {
	for range body.Size / spoolChunkSize {
		if _, err := io.CopyN(io.Discard, body.Reader, spoolChunkSize); err != nil {
			return object.ETag{}, err
		}
		s.onFirstRead()
		time.Sleep(baseLockDuration / 14)
	}
	return s.Store.Put(ctx, path, newBody([]byte(rand.Text())), options)
}

func TestSpooledPutKeepsItsLockWhileItMakesProgress(t *testing.T) {
	f, started, smallResult := newFixture(t, emulatortest.Start(t)), make(chan struct{}), make(chan error, 1)
	var attemptCount atomic.Int64
	f.config.Capabilities.IgnoresTrailingChecksum = true
	f.config.Store = observingStore{slowReadingStore{f.config.Store, sync.OnceFunc(func() { close(started) })}, func() { attemptCount.Add(1) }, func(error) {}}
	go func() {
		<-started
		smallResult <- f.put("small")
	}()
	if err := errors.Join(f.put(string(streamedData)), <-smallResult); err != nil || attemptCount.Load() != 2 {
		t.Errorf("the PUTs returned %v after %d attempts, expected one each", err, attemptCount.Load())
	}
}

func TestSlowStreamsReleaseConnectionsForOtherWorkers(t *testing.T) {
	const connectionCount = 4
	server := emulatortest.Start(t)
	target, err := url.Parse(server.Endpoint)
	if err != nil {
		t.Fatal(err)
	}
	proxy := httptest.NewUnstartedServer(httputil.NewSingleHostReverseProxy(target))
	proxy.Listener = netutil.LimitListener(proxy.Listener, connectionCount)
	proxy.Start()
	defer proxy.Close()
	dialProxy := func() Store {
		return storetest.Dial(t, proxy.URL, emulatortest.AccessKeyID, emulatortest.SecretAccessKey)
	}
	f := newFixture(t, server)
	uploadID, err := f.CreateUpload(t.Context(), testPath, object.PutOptions{})
	if err != nil {
		t.Fatal(err)
	}
	f.config.Store = dialProxy()
	ctx, cancel := context.WithCancel(t.Context())
	var parts sync.WaitGroup
	for index := range connectionCount {
		parts.Go(func() {
			body := object.Body{Reader: pacedReader{ctx, 50 * time.Millisecond}, Size: 1 << 30}
			_, _ = f.UploadPart(ctx, object.Upload{Path: testPath, ID: uploadID}, index+1, body) // It ends with ctx.
		})
	}
	time.Sleep(time.Second)
	readCtx, cancelRead := context.WithTimeout(ctx, 5*time.Second)
	defer cancelRead()
	err = dialProxy().HeadBucket(readCtx, testPath.Bucket())
	cancel()
	parts.Wait()
	if err != nil {
		t.Errorf("another worker's HeadBucket returned %v during slow parts", err)
	}
}

// rateLimitedStore has one key, and reads spoolChunkSize bytes of a PUT each second.
type rateLimitedStore struct {
	Store
	etag atomic.Value
}

func (s *rateLimitedStore) Head(context.Context, object.Path) (object.Info, error) {
	return object.Info{Fingerprint: object.Fingerprint{ETag: s.etag.Load().(object.ETag)}}, nil
}

func (s *rateLimitedStore) Put(_ context.Context, _ object.Path, body object.Body, options object.PutOptions) (object.ETag, error) {
	for range body.Size / spoolChunkSize {
		if _, err := io.CopyN(io.Discard, body.Reader, spoolChunkSize); err != nil {
			return object.ETag{}, err
		}
		time.Sleep(time.Second)
	}
	etag := object.ETag{Digest: md5.Sum([]byte(rand.Text())), Form: 1}
	if !s.etag.CompareAndSwap(object.ParseETag(options.Conditions.IfMatch), etag) {
		return object.ETag{}, object.ErrPreconditionFailed
	}
	return etag, nil
}

// runSmallPutsDuringLargePuts starts largePutCount PUTs of one key, each with a transfer of transferSeconds, and a small PUT
// every 2 s until they end. All must succeed. It returns the longest duration of a small PUT.
func runSmallPutsDuringLargePuts(t *testing.T, largePutCount, transferSeconds int) (maxDuration time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		f, slowStore := &fixture{t: t}, &rateLimitedStore{}
		slowStore.etag.Store(object.ETag{})
		config := Config{Store: slowStore, Metadata: f, SpoolDirectory: t.TempDir(), SpoolMemoryLimit: 1 << 20, Admit: f.admit}
		config.Capabilities.IgnoresTrailingChecksum = true
		var err error
		if f.Writer, err = New(config); err != nil {
			t.Fatal(err)
		}
		results, largeBody := make(chan error, largePutCount), string(make([]byte, transferSeconds*spoolChunkSize))
		for range largePutCount {
			go func() { results <- f.put(largeBody) }()
		}
		var smallPuts sync.WaitGroup
		var mutex sync.Mutex
		for len(results) < largePutCount {
			time.Sleep(2 * time.Second)
			smallPuts.Go(func() {
				startedAt := time.Now()
				if err := f.put("small"); err != nil {
					t.Errorf("a small PUT returned %v", err)
				}
				mutex.Lock()
				defer mutex.Unlock()
				maxDuration = max(maxDuration, time.Since(startedAt))
			})
		}
		smallPuts.Wait()
		for range largePutCount {
			if err := <-results; err != nil {
				t.Errorf("one of %d PUTs with a transfer of %d s returned %v", largePutCount, transferSeconds, err)
			}
		}
	})
	return maxDuration
}

func TestSmallWritesDoNotStarveLargePuts(t *testing.T) {
	runSmallPutsDuringLargePuts(t, 1, 80)
	runSmallPutsDuringLargePuts(t, 8, 20)
}

func TestKnownIssueSmallWriteWaitsForASlowPut(t *testing.T) {
	knownissue.Check(t, runSmallPutsDuringLargePuts(t, 1, 80) < time.Minute, "a small PUT ends within 60 s during a transfer of 80 s to its key")
}
