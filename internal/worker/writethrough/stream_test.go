package writethrough

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"math"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/ring"
	"github.com/loxbridge/ringcache/internal/testkit/emulatortest"
	"github.com/loxbridge/ringcache/internal/testkit/storetest"
	"github.com/loxbridge/ringcache/internal/tools/dataset"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
	"github.com/loxbridge/ringcache/internal/worker/writecache"
)

var streamedData = dataset.Generate(1, 2<<20+1)

// observingStore calls onBody before it reads a PUT or a part, and onResult with the result of a PUT.
type observingStore struct {
	Store
	onBody   func()
	onResult func(error)
}

func (s observingStore) Put(ctx context.Context, path object.Path, body object.Body, options object.PutOptions) (object.ETag, error) {
	s.onBody()
	etag, err := s.Store.Put(ctx, path, body, options)
	s.onResult(err)
	return etag, err
}

func (s observingStore) UploadPart(ctx context.Context, upload object.Upload, number int, body object.Body) (object.ETag, error) {
	s.onBody()
	return s.Store.UploadPart(ctx, upload, number, body)
}

func TestLargeUploadIsReadAtTheStoresPace(t *testing.T) {
	f, source := newFixture(t, emulatortest.Start(t)), bytes.NewReader(streamedData)
	f.config.Store = observingStore{f.config.Store, func() {
		if readSize := len(streamedData) - source.Len(); readSize > spoolChunkSize {
			t.Errorf("%d bytes were read before the store's request, expected at most %d", readSize, spoolChunkSize)
		}
	}, func(error) {}}
	upload, body := object.Upload{Path: testPath}, object.Body{Reader: source, Size: source.Size()}
	upload.ID, _ = f.server.Store.CreateUpload(t.Context(), testPath, object.PutOptions{})
	_, partErr := f.UploadPart(t.Context(), upload, 1, body)
	source.Reset(streamedData)
	if _, err := f.Put(t.Context(), testPath, body, object.PutOptions{Confirmer: object.LocalCaller}); err != nil || partErr != nil || f.readStored() != string(streamedData) {
		t.Errorf("the part returned %v and the PUT %v, and the store has %d bytes", partErr, err, len(f.readStored()))
	}
}

func TestLargeUploadNeedsNoDisk(t *testing.T) {
	f := newFixture(t, emulatortest.Start(t))
	f.config.SpoolDirectory = os.DevNull + "/spool"
	for _, size := range []int64{2 << 20, 2<<20 + 1, 3<<20 - 1} {
		data := string(dataset.Generate(uint64(size), size))
		_ = f.putDirectly("unknown to the writer")
		if err := f.put(data); err != nil || f.readStored() != data {
			t.Errorf("PUT of %d bytes returned %v, and the store has %d bytes", size, err, len(f.readStored()))
		}
	}
	f.config.Store = &racingStore{Store: resendingStore{localStore{f.server.Store}}}
	if err := f.put(string(streamedData)); !errors.Is(err, object.ErrUnavailable) || len(f.readStored()) > 1 {
		t.Errorf("a PUT that must be resent returned %v and stored %d bytes, expected ErrUnavailable and no change", err, len(f.readStored()))
	}
}

func TestUploadOnNearlyFullDiskIsNotResentAfterAGuess(t *testing.T) {
	f, putCount := newFixture(t, emulatortest.Start(t)), 0
	f.spoolDiskMargin = math.MaxInt64 / 2
	_ = f.put("known to the writer")
	_ = f.putDirectly("unknown to the writer")
	f.config.Store = observingStore{f.config.Store, func() { putCount++ }, func(error) {}}
	if err := f.put(string(streamedData)); err != nil || putCount != 1 || f.readStored() != string(streamedData) {
		t.Errorf("PUT returned %v after %d attempts, expected one, because the disk can fill up during it", err, putCount)
	}
}

// ringlessWorkers leaves each staged part where it is.
type ringlessWorkers struct{}

func (ringlessWorkers) Ring() *ring.Ring                { return nil }
func (ringlessWorkers) GetRemote(string) *native.Remote { return nil }

func TestUploadOnNearlyFullDiskDiscardsStagedParts(t *testing.T) {
	f, released := newFixture(t, emulatortest.Start(t)), make(chan struct{})
	f.config.Cache = writecache.New(writecache.Config{Workers: ringlessWorkers{}, Address: "self", Directory: t.TempDir(), StagingLimit: 1})
	defer f.config.Cache.Close()
	staged := writecache.Body{Content: bytes.NewReader([]byte{1}), Size: 1, Release: func() { close(released) }}
	f.config.Cache.RecordPart(t.Context(), object.Upload{Path: "bucket/other"}, 1, object.ETag{}, staged)
	f.spoolDiskMargin = math.MaxInt64 / 2
	if err := f.put(string(streamedData)); err != nil {
		t.Fatal(err)
	}
	<-released
}

// resendingStore reads a whole body before it evaluates the conditions.
type resendingStore struct{ Store }

func (s resendingStore) Put(ctx context.Context, path object.Path, body object.Body, options object.PutOptions) (object.ETag, error) {
	data, err := io.ReadAll(body)
	if err != nil {
		return object.ETag{}, err
	}
	return s.Store.Put(ctx, path, newBody(data), options)
}

func TestStalledStreamReleasesItsConnectionAndIsSpooled(t *testing.T) {
	f, results := newFixture(t, emulatortest.Start(t)), make(chan error, 2)
	f.config.Store = observingStore{f.config.Store, func() {}, func(err error) { results <- err }}
	reader, writer := io.Pipe()
	go func() {
		defer writer.Close()
		_, _ = writer.Write(streamedData[:1<<20])
		if err := <-results; !errors.Is(err, errSlowClient) {
			t.Errorf("the stream returned %v, expected %v", err, errSlowClient)
		}
		storetest.WaitUntil(t, "no stream is counted", func() bool { return f.streamCount.Load() == 0 })
		_, _ = writer.Write(streamedData[1<<20:])
	}()
	_, err := f.Put(t.Context(), testPath, object.Body{Reader: reader, Size: int64(len(streamedData))}, object.PutOptions{Confirmer: object.LocalCaller})
	if err != nil || f.readStored() != string(streamedData) {
		t.Errorf("PUT returned %v, and the store has %d bytes", err, len(f.readStored()))
	}
}

func TestUploadBeyondTheStreamLimitIsSpooled(t *testing.T) {
	f, source := newFixture(t, emulatortest.Start(t)), bytes.NewReader(streamedData)
	f.streamCount.Store(int64(f.config.Store.GetMaxStreamCount()))
	f.config.Store = observingStore{f.config.Store, func() {
		if source.Len() > 0 {
			t.Errorf("the store's request began with %d bytes unread, expected none", source.Len())
		}
	}, func(error) {}}
	if _, err := f.Put(t.Context(), testPath, object.Body{Reader: source, Size: source.Size()}, object.PutOptions{Confirmer: object.LocalCaller}); err != nil || f.readStored() != string(streamedData) {
		t.Errorf("PUT returned %v, and the store has %d bytes", err, len(f.readStored()))
	}
}

func TestPutIsSpooledIfItWouldBlockReads(t *testing.T) {
	f, source := newFixture(t, emulatortest.Start(t)), bytes.NewReader(streamedData)
	f.config.Capabilities.BlocksReadsDuringPut = true
	f.config.Store = observingStore{f.config.Store, func() {
		if source.Len() > 0 {
			t.Errorf("the store's request began with %d bytes unread, expected none", source.Len())
		}
	}, func(error) {}}
	if _, err := f.Put(t.Context(), testPath, object.Body{Reader: source, Size: source.Size()}, object.PutOptions{Confirmer: object.LocalCaller}); err != nil || f.readStored() != string(streamedData) {
		t.Errorf("PUT returned %v, and the store has %d bytes", err, len(f.readStored()))
	}
}

// limitedStore has a stream limit that a test can change.
type limitedStore struct {
	Store
	maxStreamCount *atomic.Int64
}

func (s limitedStore) GetMaxStreamCount() int { return int(s.maxStreamCount.Load()) }

func TestStreamIsSpooledWhenTheLimitFalls(t *testing.T) {
	f, source := newFixture(t, emulatortest.Start(t)), bytes.NewReader(streamedData)
	var maxStreamCount atomic.Int64
	var unreadSizes []int
	maxStreamCount.Store(1)
	f.config.Store = observingStore{limitedStore{f.config.Store, &maxStreamCount}, func() {
		maxStreamCount.Store(0)
		unreadSizes = append(unreadSizes, source.Len())
	}, func(error) {}}
	if _, err := f.Put(t.Context(), testPath, object.Body{Reader: source, Size: source.Size()}, object.PutOptions{Confirmer: object.LocalCaller}); err != nil || f.readStored() != string(streamedData) {
		t.Errorf("PUT returned %v, and the store has %d bytes", err, len(f.readStored()))
	}
	if len(unreadSizes) != 2 || unreadSizes[1] != 0 || f.streamCount.Load() != 0 {
		t.Errorf("the requests began with %v bytes unread and left %d streams, expected a second with 0 and no stream", unreadSizes, f.streamCount.Load())
	}
}

// pacedReader is an endless source of zeros that takes interval for each read.
type pacedReader struct {
	ctx      context.Context
	interval time.Duration
}

func (r pacedReader) Read(buffer []byte) (int, error) {
	time.Sleep(r.interval)
	clear(buffer)
	return len(buffer), r.ctx.Err()
}

func TestStreamDoesNotDelayOtherWritersOfItsKey(t *testing.T) {
	f, started, finished := newFixture(t, emulatortest.Start(t)), make(chan struct{}), make(chan struct{})
	f.config.Store = observingStore{f.config.Store, sync.OnceFunc(func() { close(started) }), func(error) {}}
	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		defer close(finished)
		_, _ = f.Put(ctx, testPath, object.Body{Reader: pacedReader{ctx, 50 * time.Millisecond}, Size: 2 << 30}, object.PutOptions{Confirmer: object.LocalCaller})
	}()
	<-started
	smallCtx, cancelSmall := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancelSmall()
	if _, err := f.Put(smallCtx, testPath, newBody([]byte("small")), object.PutOptions{Confirmer: object.LocalCaller}); err != nil || f.readStored() != "small" {
		t.Errorf("a PUT during a stream returned %v, and the store has %q", err, f.readStored())
	}
	cancel()
	<-finished
}

func TestSendWindowRestartsAfterEachStreamedAttempt(t *testing.T) {
	f := newFixture(t, emulatortest.Start(t))
	_, _ = f.sendUpload(testPath, newBody(streamedData), true, func(object.ETag, writecache.Body) {}, func(spooled *spool) (object.ETag, error) {
		deadline := clock.Now().Add(sendWindow / 2)
		m := &mutation{Machine: Machine{rejectionCount: 1}, path: testPath, bodySize: spooled.size, body: spooled, deadline: deadline}
		m.send = func(context.Context, object.WriteConditions) (object.ETag, error) {
			return object.ETag{}, cmp.Or[error](spooled.fill(), object.ErrPreconditionFailed)
		}
		err := f.sendMutation(t.Context(), m, object.WriteConditions{IfNoneMatch: "*"})
		if !errors.Is(err, object.ErrPreconditionFailed) || m.deadline <= deadline {
			t.Errorf("the second attempt returned %v and moved the deadline by %v, expected a rejection and a new window", err, m.deadline.Sub(deadline))
		}
		return object.ETag{}, err
	})
}

type confirmerFunc func() error

func (f confirmerFunc) ConfirmClient() error { return f() }

func TestStreamIsNotAppliedWithoutItsClient(t *testing.T) {
	f, source := newFixture(t, emulatortest.Start(t)), bytes.NewReader(streamedData)
	confirmer := confirmerFunc(func() error {
		if source.Len() > 0 {
			t.Errorf("the confirmation came with %d bytes unread, expected none", source.Len())
		}
		return os.ErrClosed
	})
	_, unconfirmedErr := f.Put(t.Context(), testPath, object.Body{Reader: source, Size: source.Size()}, object.PutOptions{Confirmer: confirmer})
	damaged := io.MultiReader(bytes.NewReader(streamedData), iotest.ErrReader(object.ErrInvalidArgument))
	_, damagedErr := f.Put(t.Context(), testPath, object.Body{Reader: damaged, Size: source.Size()}, object.PutOptions{Confirmer: object.LocalCaller})
	if !errors.Is(unconfirmedErr, object.ErrUnavailable) || !errors.Is(damagedErr, object.ErrInvalidArgument) || f.readStored() != object.ErrNotFound.Code {
		t.Errorf("the PUTs returned %v and %v, expected their clients' failures and no object", unconfirmedErr, damagedErr)
	}
}

func TestLateStreamIsFenced(t *testing.T) {
	f := newFixture(t, emulatortest.Start(t))
	_ = f.put("old")
	id := f.addFault(emulator.FaultApplyLate, 0)
	lateErr := f.put(string(streamedData))
	if err := errors.Join(f.put("new"), f.server.RemoveFault(t.Context(), id)); err != nil || !errors.Is(lateErr, object.ErrInternal) || f.readStored() != "new" {
		t.Errorf("the PUTs returned %v and %v, and the store has %d bytes, expected an unknown outcome and the later write", lateErr, err, len(f.readStored()))
	}
}

func TestObjectWithItsOwnEncodingKeepsIt(t *testing.T) {
	f, attributes := newFixture(t, emulatortest.Start(t)), object.Attributes("content-encoding: gzip\r\n")
	_, err := f.Put(t.Context(), testPath, newBody(streamedData), object.PutOptions{Confirmer: object.LocalCaller, Attributes: attributes})
	if info, _ := f.server.Store.Head(t.Context(), testPath); err != nil || info.Attributes.Get("content-encoding") != "gzip" {
		t.Errorf("PUT returned %v, and the store has the attributes %q", err, info.Attributes)
	}
}
