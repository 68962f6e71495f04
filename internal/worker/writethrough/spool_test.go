package writethrough

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/store"
	"github.com/loxbridge/ringcache/internal/testkit/emulatortest"
	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
)

// damageUploads puts a proxy before the store that changes the last byte of each body, before any trailer.
func (f *fixture) damageUploads() {
	f.damageUploadsAt(func(header http.Header, data []byte) int {
		if header.Get("X-Amz-Trailer") != "" {
			return bytes.LastIndex(data, []byte("\r\n0\r\n")) - 1
		}
		return len(data) - 1
	})
}

func (f *fixture) damageUploadsAt(getOffset func(header http.Header, data []byte) int) {
	target, _ := url.Parse(f.server.Endpoint)
	proxy := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) {
		request.Out.URL.Scheme, request.Out.URL.Host = target.Scheme, target.Host
		if data, _ := io.ReadAll(request.In.Body); request.In.Method == http.MethodPut {
			data[getOffset(request.In.Header, data)] ^= 1
			request.Out.Body = io.NopCloser(bytes.NewReader(data))
		}
	}})
	f.t.Cleanup(proxy.Close)
	client, err := store.New(f.t.Context(), store.Config{Endpoint: proxy.URL, AccessKeyID: emulatortest.AccessKeyID, SecretAccessKey: emulatortest.SecretAccessKey})
	if err != nil {
		f.t.Fatal(err)
	}
	f.config.Store = client
}

func TestDamagedUploadsAreRejected(t *testing.T) {
	f := newFixture(t, emulatortest.Start(t))
	f.damageUploads()
	upload := object.Upload{Path: testPath}
	upload.ID, _ = f.server.Store.CreateUpload(t.Context(), testPath, object.PutOptions{})
	for index, isMemoryTaken := range []bool{false, false, true, true} {
		f.config.Capabilities.IgnoresTrailingChecksum = index%2 == 0
		for isMemoryTaken && (f.spoolMemory.TryAcquire(1) || f.smallSpoolMemory.TryAcquire(1)) {
		}
		for _, size := range []int{100, 300 << 10, 3 << 20} {
			_, partErr := f.UploadPart(t.Context(), upload, 1, newBody(make([]byte, size)))
			for _, err := range []error{f.put(strings.Repeat("a", size)), partErr} {
				if !errors.Is(err, object.ErrUnavailable) || !strings.Contains(err.Error(), "BadDigest") || f.readStored() != object.ErrNotFound.Code {
					t.Errorf("an upload of %d bytes with isMemoryTaken=%t returned %v, expected BadDigest and no object", size, isMemoryTaken, err)
				}
			}
		}
	}
}

func TestDamagedFramingIsNotTheClientsError(t *testing.T) {
	f := newFixture(t, emulatortest.Start(t))
	upload := object.Upload{Path: testPath}
	upload.ID, _ = f.server.Store.CreateUpload(t.Context(), testPath, object.PutOptions{})
	for _, marker := range []string{"0\r\nx-amz-checksum", "checksum-crc32:", "=\r\n\r\n"} {
		f.damageUploadsAt(func(_ http.Header, data []byte) int { return bytes.LastIndex(data, []byte(marker)) })
		_, partErr := f.UploadPart(t.Context(), upload, 1, newBody(streamedData))
		for _, err := range []error{f.put(string(streamedData)), partErr} {
			if !errors.Is(err, object.ErrUnavailable) || f.readStored() != object.ErrNotFound.Code {
				t.Errorf("an upload with damage at %q returned %v, expected ErrUnavailable and no object", marker, err)
			}
		}
	}
	short := object.Body{Reader: bytes.NewReader(streamedData), Size: int64(len(streamedData)) + 1}
	f = newFixture(t, f.server)
	if _, err := f.Put(t.Context(), testPath, short, object.PutOptions{Confirmer: object.LocalCaller}); !errors.Is(err, store.ErrIncompleteBody) {
		t.Errorf("a PUT with a short body returned %v, expected %v", err, store.ErrIncompleteBody)
	}
}

// interruptingStore closes the connection of each upload before its rejection has arrived.
type interruptingStore struct{ Store }

func (interruptingStore) Put(context.Context, object.Path, object.Body, object.PutOptions) (object.ETag, error) {
	return object.ETag{}, object.ErrUnavailable
}

func (interruptingStore) UploadPart(context.Context, object.Upload, int, object.Body) (object.ETag, error) {
	return object.ETag{}, object.ErrUnavailable
}

func TestInterruptedUploadReportsWhatIsMissing(t *testing.T) {
	f := newFixture(t, emulatortest.Start(t))
	uploadID, _ := f.server.Store.CreateUpload(t.Context(), testPath, object.PutOptions{})
	f.config.Store = interruptingStore{f.config.Store}
	for path, expected := range map[object.Path]error{"missing/key": object.ErrNoSuchBucket, testPath: object.ErrUnavailable} {
		if _, err := f.Put(t.Context(), path, newBody(streamedData), object.PutOptions{Confirmer: object.LocalCaller}); !errors.Is(err, expected) {
			t.Errorf("PUT of %s returned %v, expected %v", path, err, expected)
		}
	}
	f.config.Store = interruptingStore{localStore{f.server.Store}}
	for id, expected := range map[string]error{"missing": object.ErrNoSuchUpload, uploadID: object.ErrUnavailable} {
		if _, err := f.UploadPart(t.Context(), object.Upload{Path: testPath, ID: id}, 1, newBody(streamedData)); !errors.Is(err, expected) {
			t.Errorf("a part of the upload %q returned %v, expected %v", id, err, expected)
		}
	}
}

func TestRemovedSpoolDirectoryIsCreatedAgain(t *testing.T) {
	f, data := newFixture(t, emulatortest.Start(t)), strings.Repeat("a", 2<<20)
	_ = f.putDirectly("old")
	if err := errors.Join(os.Remove(f.config.SpoolDirectory), f.put(data)); err != nil || f.readStored() != data {
		t.Errorf("PUT returned %v, and the store has %d bytes", err, len(f.readStored()))
	}
}

func TestUnusableDiskRefusesOnlyWhatDoesNotFitInMemory(t *testing.T) {
	f := newFixture(t, emulatortest.Start(t))
	f.config.SpoolDirectory, f.config.Capabilities.IgnoresTrailingChecksum = os.DevNull+"/spool", true
	for f.spoolMemory.TryAcquire(1) {
	}
	if err := f.put("small"); err != nil {
		t.Errorf("a small PUT returned %v", err)
	}
	if err := f.put(strings.Repeat("a", 2<<20)); !errors.Is(err, object.ErrUnavailable) || f.readStored() != "small" {
		t.Errorf("a large PUT returned %v, expected ErrUnavailable and no change", err)
	}
}

func TestBodyThatIsStillArrivingHoldsNoAdmissionOrConnection(t *testing.T) {
	f, data := newFixture(t, emulatortest.Start(t)), make([]byte, 512<<10)
	reader, writer := io.Pipe()
	result := make(chan error)
	go func() {
		_, err := f.Put(context.Background(), testPath, object.Body{Reader: reader, Size: int64(len(data))}, object.PutOptions{Confirmer: object.LocalCaller})
		result <- err
	}()
	_, _ = writer.Write(data[1:])
	if stats, _ := f.server.GetStats(t.Context()); f.admittedCount.Load() > 0 || stats.SumRequests() > 0 {
		t.Errorf("%d calls were admitted and the store has %v before the body's end, expected nothing", f.admittedCount.Load(), stats.Requests)
	}
	_, _ = writer.Write(data[:1])
	if err := errors.Join(writer.Close(), <-result); err != nil || f.admittedCount.Load() != 1 {
		t.Errorf("PUT returned %v after %d admissions, expected 1", err, f.admittedCount.Load())
	}
}

func TestKnownIssueStoreWithoutTrailersNeedsTheDisk(t *testing.T) {
	f := newFixture(t, emulatortest.Start(t))
	f.config.SpoolDirectory, f.config.Capabilities.IgnoresTrailingChecksum = os.DevNull+"/spool", true
	knownissue.Check(t, f.put(strings.Repeat("a", 2<<20)) == nil, "a PUT beyond the spool's memory succeeds with an unusable disk")
}

// MinIO 2025-01-20, which the probe knows by its lock, allocates without end if a connection ends inside a trailer.
func TestKnownIssuePartsSendTrailersToMinIO(t *testing.T) {
	f := newFixture(t, emulatortest.Start(t))
	f.config.Capabilities.BlocksReadsDuringPut = true
	var hasTrailer atomic.Bool
	f.damageUploadsAt(func(header http.Header, _ []byte) int {
		hasTrailer.Store(header.Get("X-Amz-Trailer") != "")
		return 0
	})
	_, _ = f.UploadPart(t.Context(), object.Upload{Path: testPath, ID: "any"}, 1, newBody(streamedData)) // Only its headers matter.
	knownissue.Check(t, !hasTrailer.Load(), "a part for MinIO has no trailer that a lost connection can cut")
}
