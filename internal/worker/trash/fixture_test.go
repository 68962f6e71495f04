package trash

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/loxbridge/ringcache/internal/auth"
	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/store"
	"github.com/loxbridge/ringcache/internal/testkit/emulatortest"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
	"github.com/loxbridge/ringcache/internal/worker/writethrough"
)

const (
	testPath    object.Path = emulatortest.Bucket + "/dir/key"
	testBucket  object.Path = emulatortest.Bucket + "/"
	testControl             = emulator.DefaultControl
	// testPartSize is S3's smallest.
	testPartSize = 5 << 20
)

var administrator = auth.NewUnrestrictedKey("administrator", "secret")

// fixture is the Trash and the Writer of one worker, over the emulator. It is also the Writer's Metadata.
type fixture struct {
	*Trash
	t      *testing.T
	server *emulatortest.Server
	writer *writethrough.Writer
	log    lockedBuffer
	// cached is the owner's valid entry, or nil. onSync, unless it is nil, gives the result of each sync.
	cached *object.Fingerprint
	onSync func() error
}

type lockedBuffer struct {
	mutex  sync.Mutex
	buffer bytes.Buffer
}

func (b *lockedBuffer) Write(data []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.buffer.Write(data)
}

func (b *lockedBuffer) String() string {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.buffer.String()
}

func newFixture(t *testing.T) *fixture {
	t.Parallel()
	return newWorker(t, emulatortest.Start(t), Config{})
}

// newFixtureWithProxy sends the worker's store requests through intercept, whose next is the emulator.
func newFixtureWithProxy(t *testing.T, intercept func(response http.ResponseWriter, request *http.Request, next http.Handler)) *fixture {
	t.Parallel()
	server := emulatortest.Start(t)
	target, _ := url.Parse(server.Endpoint)
	next := httputil.NewSingleHostReverseProxy(target)
	next.ModifyResponse = func(response *http.Response) error { response.Header.Del("Date"); return nil } // The proxy sends its own.
	proxy := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) { intercept(response, request, next) }))
	t.Cleanup(proxy.Close)
	return newWorker(t, server, Config{Store: newStoreClient(t, proxy.URL)})
}

// newWorker fills in config. The Writer may send unconditional mutations.
func newWorker(t *testing.T, server *emulatortest.Server, config Config) *fixture {
	f := &fixture{t: t, server: server}
	if config.Store == nil {
		config.Store = newStoreClient(t, server.Endpoint)
	}
	config.VisibleStore, config.Control, config.Logger = config.Store, testControl, slog.New(slog.NewTextHandler(&f.log, nil))
	config.IsOwner = f.IsOwner
	f.Trash = New(config)
	f.minPartSize = testPartSize
	t.Cleanup(f.Close)
	var err error
	f.writer, err = writethrough.New(writethrough.Config{
		Store: config.Store, Metadata: f, Trash: f.Trash, Capabilities: config.Capabilities, AllowsUnconditionalWrites: true,
		SpoolDirectory: t.TempDir(), SpoolMemoryLimit: 1 << 20, ProofMemoryLimit: 1 << 20,
		Admit: func(ctx context.Context, _ object.Path, run func(context.Context) (object.ETag, error)) (object.ETag, error) {
			return run(ctx)
		},
	})
	f.check(err)
	return f
}

func newStoreClient(t *testing.T, endpoint string) *store.Client {
	client, err := store.New(t.Context(), store.Config{
		Endpoint: endpoint, Region: emulatortest.Region, AccessKeyID: emulatortest.AccessKeyID, SecretAccessKey: emulatortest.SecretAccessKey,
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(client.Close)
	return client
}

func (f *fixture) Peek(context.Context, object.Path) (object.Fingerprint, bool, error) {
	if f.cached == nil {
		return object.Fingerprint{}, false, nil
	}
	return *f.cached, true, nil
}

func (f *fixture) GuessVersion(context.Context, object.Path) (object.Fingerprint, error) {
	return object.Fingerprint{}, object.ErrNotOwner
}

func (f *fixture) Sync(context.Context, object.Path, bool) error {
	if f.onSync == nil {
		return nil
	}
	return f.onSync()
}

func (f *fixture) IsOwner(object.Path) bool { return true }

func (f *fixture) CallOwner(context.Context, object.Path, func(*native.Remote) error) error {
	return nil
}

func (f *fixture) check(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

func newBody(text string) object.Body {
	return object.Body{Reader: strings.NewReader(text), Size: int64(len(text))}
}

func (f *fixture) putDirectly(path object.Path, text string) object.ETag {
	f.t.Helper()
	etag, err := f.server.Store.Put(f.t.Context(), path, newBody(text), object.PutOptions{})
	f.check(err)
	return etag
}

func (f *fixture) put(path object.Path, text string, retention object.Retention) error {
	_, err := f.writer.Put(f.t.Context(), path, newBody(text), object.PutOptions{Retention: retention, Confirmer: object.LocalCaller})
	return err
}

func (f *fixture) delete(path object.Path, retention object.Retention) error {
	return f.writer.Delete(f.t.Context(), path, object.MutationOptions{Retention: retention, Confirmer: object.LocalCaller})
}

// putAndDelete leaves a copy of text in the trash.
func (f *fixture) putAndDelete(path object.Path, text string) {
	f.t.Helper()
	f.putDirectly(path, text)
	f.check(f.delete(path, object.RetainDefault))
}

// readStored returns the content of path, or the code of the error.
func (f *fixture) readStored(path object.Path) string {
	result, err := f.server.Store.Get(f.t.Context(), path, object.GetOptions{})
	if err != nil {
		return object.ToError(err).Code
	}
	defer result.Body.Close()
	data, _ := io.ReadAll(result.Body)
	return string(data)
}

type pageCall func(context.Context, *auth.Key, native.TrashPageRequest) (native.TrashPage, error)

func (f *fixture) purgePage(ctx context.Context, caller *auth.Key, request native.TrashPageRequest) (native.TrashPage, error) {
	return f.servePurge(ctx, caller, native.Mutation[native.TrashPageRequest]{Request: request, Confirmer: object.LocalCaller})
}

func (f *fixture) readAllPages(call pageCall, caller *auth.Key, prefix object.Path) (entries []native.TrashEntry, err error) {
	for shardIndex := range native.TrashShardCount {
		for cursor := new(native.TrashCursor); cursor != nil; {
			page, err := call(f.t.Context(), caller, native.TrashPageRequest{Prefix: prefix, ShardIndex: shardIndex, Cursor: *cursor})
			if err != nil {
				return nil, err
			}
			entries, cursor = append(entries, page.Entries...), page.Next
		}
	}
	slices.SortFunc(entries, native.CompareTrashEntries)
	return entries, nil
}

func (f *fixture) list(prefix object.Path) []native.TrashEntry {
	f.t.Helper()
	entries, err := f.readAllPages(f.listPage, administrator, prefix)
	f.check(err)
	return entries
}

func (f *fixture) restoreTo(caller *auth.Key, entry native.TrashEntry, destination object.Path, replaced object.ETag) error {
	request := native.RestoreRequest{Path: entry.Path, ID: entry.ID, Destination: destination, ReplacedETag: replaced}
	_, err := f.restore(f.t.Context(), f.writer, caller, request, object.LocalCaller)
	return err
}

// expectCopies restores every copy in the test bucket, and compares "reason:content" of each with expected.
func (f *fixture) expectCopies(expected ...string) {
	f.t.Helper()
	var actual []string
	for _, entry := range f.list(testBucket) {
		destination := testBucket + object.Path("restored/"+newNonce())
		f.check(f.restoreTo(administrator, entry, destination, object.ETag{}))
		actual = append(actual, entry.Reason+":"+f.readStored(destination))
	}
	if !slices.Equal(actual, expected) {
		f.t.Fatalf("the trash has %.40q, expected %.40q", actual, expected)
	}
}

// listStoredNames returns everything that the store has under prefix.
func (f *fixture) listStoredNames(prefix object.Path) (names []string) {
	for entry, err := range store.ListAll(f.t.Context(), f.server.Store, object.ListRequest{Prefix: prefix, MaxKeys: object.StorePageSize}) {
		f.check(err)
		names = append(names, entry.Key)
	}
	return names
}

// addFault returns the function that removes the fault.
func (f *fixture) addFault(fault emulator.Fault) (id int64, remove func()) {
	id, err := f.server.AddFault(f.t.Context(), fault)
	f.check(err)
	return id, func() { f.check(f.server.RemoveFault(f.t.Context(), id)) }
}

func (f *fixture) getStats() emulator.Stats {
	stats, err := f.server.GetStats(f.t.Context())
	f.check(err)
	return stats
}

// getMetric returns the counter ringcache_trash_NAME whose label has labelValue.
func (f *fixture) getMetric(name, labelValue string) (value float64) {
	registry := prometheus.NewRegistry()
	registry.MustRegister(f.Trash)
	families, err := registry.Gather()
	f.check(err)
	for _, family := range families {
		for _, metric := range family.GetMetric() {
			if family.GetName() == "ringcache_trash_"+name && metric.GetLabel()[0].GetValue() == labelValue {
				value += metric.GetCounter().GetValue()
			}
		}
	}
	return value
}

func (f *fixture) expectError(err, expected error, text string) {
	f.t.Helper()
	if !errors.Is(err, expected) || !strings.Contains(err.Error(), text) {
		f.t.Fatalf("the error is %v, expected %v with %q", err, expected, text)
	}
}
