package datapath

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/ring"
	"github.com/loxbridge/ringcache/internal/store"
	"github.com/loxbridge/ringcache/internal/store/scheduler"
	"github.com/loxbridge/ringcache/internal/system/cpucache"
	"github.com/loxbridge/ringcache/internal/testkit/emulatortest"
	"github.com/loxbridge/ringcache/internal/testkit/storetest"
	"github.com/loxbridge/ringcache/internal/tools/dataset"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
	"github.com/loxbridge/ringcache/internal/worker/blockcache"
)

// testCluster is Services in one process, over an emulator and a simplified metadata owner.
type testCluster struct {
	t *testing.T
	storetest.Control
	server *emulatortest.Server
	*store.Client
	// dateOffset, in seconds, is added to every Date, so that attributes are final unless a test lowers it.
	dateOffset atomic.Int64
	// attributes, unless nil, replaces those of every response.
	attributes atomic.Pointer[object.Attributes]
	// A response that started before refreshBefore is about to expire.
	refreshBefore atomic.Int64
	// prefixSyncedAt is the latest sync of a prefix of every path.
	prefixSyncedAt atomic.Int64
	// isPromised puts every path under an immutable rule.
	isPromised atomic.Bool
	// beforeWatermarks, unless nil, runs before SetWatermarks returns.
	beforeWatermarks     atomic.Pointer[func()]
	ring                 atomic.Pointer[ring.Ring]
	services             map[string]*Service
	counted              map[string]int64
	lastGetRequestHandle atomic.Pointer[store.RequestHandle]

	mu      sync.RWMutex
	entries map[object.Path]*testEntry
}

// testEntry is an observation in progress or completed. A sync deletes it.
type testEntry struct {
	createdAt clock.Time
	done      chan struct{}
	version   object.Fingerprint
	payload   scheduler.Payload
	err       error
}

type testMember struct {
	*testCluster
	id string
}

func startCluster(t *testing.T, workerCount int) *testCluster {
	c := &testCluster{t: t, server: emulatortest.Start(t), services: map[string]*Service{}, entries: map[object.Path]*testEntry{}}
	c.Control = storetest.Control{T: t, Client: c.server.Client}
	c.Client = storetest.Dial(t, c.server.Endpoint, emulatortest.AccessKeyID, emulatortest.SecretAccessKey)
	c.dateOffset.Store(3600)
	var document ring.Document
	for index := range workerCount {
		id := fmt.Sprint("worker-", index)
		document.Members = append(document.Members, ring.Member{ID: id})
		cache, err := blockcache.Open(blockcache.Config{MemoryLimit: 128 << 20})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(cache.Close)
		c.services[id] = New(Config{Cache: cache, Store: c, Owner: c, Cluster: testMember{c, id}, FetchMemoryLimit: 4 << 20, SelfCopyChangesVersion: true})
	}
	for _, service := range c.services {
		t.Cleanup(service.Close)
	}
	c.ring.Store(ring.New(document))
	return c
}

func (c *testCluster) ObserveHead(ctx context.Context, handle *store.RequestHandle, path object.Path) (object.Info, store.Timing, error) {
	info, timing, err := c.WithRequestHandle(handle).ObserveHead(ctx, path)
	c.modifyResponse(&info, &timing)
	return info, timing, err
}

func (c *testCluster) ObserveGet(
	ctx context.Context, handle *store.RequestHandle, path object.Path, options object.GetOptions,
) (object.GetResult, store.Timing, error) {
	c.lastGetRequestHandle.Store(handle)
	result, timing, err := c.WithRequestHandle(handle).ObserveGet(ctx, path, options)
	c.modifyResponse(&result.Info, &timing)
	return result, timing, err
}

func (c *testCluster) modifyResponse(info *object.Info, timing *store.Timing) {
	timing.Date += c.dateOffset.Load()
	if attributes := c.attributes.Load(); attributes != nil {
		info.Attributes = *attributes
	}
}

func (c *testCluster) getEntry(path object.Path) *testEntry {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.entries[path]
}

func (c *testCluster) CanServeResponse(path object.Path, startedAt clock.Time, _ bool) (canServe, needsRefresh bool) {
	entry := c.getEntry(path)
	return entry != nil && entry.createdAt <= startedAt, int64(startedAt) < c.refreshBefore.Load()
}

func (c *testCluster) IsPromised(object.Path, clock.Time) bool { return c.isPromised.Load() }

func (c *testCluster) CanServeFinalAttributes(_ object.Path, startedAt clock.Time) bool {
	return int64(startedAt) > c.prefixSyncedAt.Load()
}

func (c *testCluster) SetWatermarks(context.Context, object.Path, *scheduler.ObserveResult) error {
	if hook := c.beforeWatermarks.Load(); hook != nil {
		(*hook)()
	}
	return nil
}

func (c *testCluster) ExpectResponses(object.Path) {}

func (c *testCluster) Prefetch(cpucache.Batch) {}

func (c *testCluster) TryLookup(path object.Path, _ clock.Time) (object.Fingerprint, object.StorageClass, bool) {
	if entry := c.getEntry(path); entry != nil {
		select {
		case <-entry.done:
			return entry.version, 0, entry.err == nil
		default:
		}
	}
	return object.Fingerprint{}, 0, false
}

func (c *testCluster) Peek(_ context.Context, path object.Path) (object.Fingerprint, bool, error) {
	version, _, isKnown := c.TryLookup(path, 0)
	return version, isKnown, nil
}

func (c *testCluster) Lookup(
	ctx context.Context, caller object.Caller, path object.Path, hint *scheduler.ObserveHint,
) (object.Fingerprint, object.StorageClass, scheduler.Payload, error) {
	c.mu.Lock()
	entry, isShared := c.entries[path]
	isShared = isShared && !caller.IsStrict
	if !isShared {
		entry = &testEntry{createdAt: clock.Now(), done: make(chan struct{})}
		c.entries[path] = entry
	}
	c.mu.Unlock()
	if isShared {
		<-entry.done
		return entry.version, 0, nil, entry.err
	}
	// The real owner cancels this context once the observation has returned.
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	observed, err := c.getBlockOwner(path, 0).Observe(ctx, nil, path, hint)
	entry.version, entry.payload, entry.err = observed.Version, observed.Payload, err
	cancel()
	close(entry.done)
	return entry.version, 0, entry.payload, entry.err
}

// setVersion does what a listing does.
func (c *testCluster) setVersion(path object.Path, version object.Fingerprint) {
	entry := &testEntry{createdAt: clock.Now(), done: make(chan struct{}), version: version}
	close(entry.done)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.entries[path] = entry
}

func (c *testCluster) expireEntry(path object.Path) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.entries, path)
}

func (m testMember) Sync(_ context.Context, path object.Path) error { m.expireEntry(path); return nil }
func (m testMember) Ring() *ring.Ring                               { return m.ring.Load() }
func (m testMember) IsSelf(member ring.Member) bool                 { return member.ID == m.id }

// ReadBlockInto ignores peerTimeout, after which a slow machine would fetch the block from the store again.
func (m testMember) ReadBlockInto(ctx context.Context, member ring.Member, request native.BlockRequest, destination []byte) error {
	data, err := m.services[member.ID].ReadBlock(context.WithoutCancel(ctx), request)
	copy(destination, data.Bytes)
	data.Release()
	return err
}

func (m testMember) CountBlocks(ctx context.Context, member ring.Member, query BlockQuery) int64 {
	count, _ := m.services[member.ID].serveBlockQuery(ctx, nil, query)
	return count
}

func (m testMember) DelegateGet(ctx context.Context, member ring.Member, request DelegatedGet) (DelegatedResponse, error) {
	return m.services[member.ID].serveDelegatedGet(ctx, nil, request)
}

func (m testMember) SendBlock(_ context.Context, member ring.Member, block BlockCopy) error {
	return m.services[member.ID].AcceptBlock(block)
}

func (testMember) HasTransferSource(blockcache.Key) bool { return false }

func (testMember) PullBlocks(context.Context, object.Path, []int64) {}

func (c *testCluster) getBlockOwner(path object.Path, blockIndex int64) *Service {
	return c.services[c.ring.Load().GetOwner(native.HashBlock(path, blockIndex)).ID]
}

func newAttributes(seed uint64) object.Attributes {
	return object.Attributes(fmt.Sprintf("content-type: test/%d\r\n", seed))
}

// put writes the content and attributes of seed straight to the store.
func (c *testCluster) put(key string, seed uint64, size int64) (object.Path, object.Fingerprint) {
	return c.putContent(key, dataset.Generate(seed, size), newAttributes(seed))
}

func (c *testCluster) putContent(key string, content []byte, attributes object.Attributes) (object.Path, object.Fingerprint) {
	path, body := object.NewPath(c.server.Bucket, key), object.Body{Reader: bytes.NewReader(content), Size: int64(len(content))}
	if _, err := c.server.Store.Put(context.Background(), path, body, object.PutOptions{Attributes: attributes}); err != nil {
		c.t.Error(err)
	}
	info, _ := c.server.Store.Head(context.Background(), path)
	return path, info.Fingerprint
}

// read does what a router does, one block at a time.
func (c *testCluster) read(
	ctx context.Context, path object.Path, selected object.Range,
) (info object.Info, content []byte, err error) {
	result, err := c.getBlockOwner(path, 0).Read(ctx, native.ReadRequest{StatRequest: native.StatRequest{Path: path, NeedsAttributes: true}, Range: selected})
	if err != nil {
		return info, nil, err
	}
	content = bytes.Clone(result.Data.Bytes)
	result.Data.Release()
	start, length, _ := selected.Resolve(result.Size)
	for int64(len(content)) < length {
		offset, remaining := start+int64(len(content)), length-int64(len(content))
		request := native.BlockRequest{Path: path, Version: result.Fingerprint, Offset: offset, Length: min(remaining, native.BlockSize-offset%native.BlockSize)}
		request.ReadAhead = remaining - request.Length
		data, err := c.getBlockOwner(path, offset/native.BlockSize).ReadBlock(ctx, request)
		if err != nil {
			return info, nil, err
		}
		content = append(content, data.Bytes...)
		data.Release()
	}
	return result.Info, content, nil
}

func (c *testCluster) expectRead(path object.Path, selected object.Range, seed uint64) {
	c.t.Helper()
	info, content, err := c.read(c.t.Context(), path, selected)
	if err == nil {
		offset, _, _ := selected.Resolve(info.Size)
		err = dataset.Verify(content, seed, offset)
	}
	if err != nil || info.Attributes != newAttributes(seed) {
		c.t.Errorf("read of %s %+v: attributes %q, expected seed %d: %v", path, selected, info.Attributes, seed, err)
	}
}

// expectRequests checks the store requests since its previous call.
func (c *testCluster) expectRequests(description string, expectedGets, expectedHeads int64) {
	c.t.Helper()
	requests := c.Control.GetStats().Requests
	gets, heads := requests["GetObject"]-c.counted["GetObject"], requests["HeadObject"]-c.counted["HeadObject"]
	c.counted = maps.Clone(requests)
	if gets != expectedGets || heads != expectedHeads {
		c.t.Errorf("%s: %d GETs and %d HEADs, expected %d and %d", description, gets, heads, expectedGets, expectedHeads)
	}
}

func (c *testCluster) holdResponse(operation string) storetest.InjectedFault {
	return c.Inject(emulator.Fault{Kind: emulator.FaultHoldResponse, Operations: []string{operation}, Count: 1})
}

func newRange(offset, length int64) object.Range {
	return object.Range{IsSet: true, Offset: offset, Length: length}
}
