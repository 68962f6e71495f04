package main

import (
	"cmp"
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/loxbridge/ringcache/client"
)

const (
	requestTimeout = 45 * time.Second
	// shortTimeout keeps half of the readers going while a paused worker blocks the others, and tests cancellation.
	shortTimeout = 250 * time.Millisecond
)

// group is the keys under one prefix, and their traffic. The counts are per endpoint. If prefix does not end with a
// slash, each key has a top-level prefix of its own.
type group struct {
	prefix           string
	keyCount         int
	minSize, maxSize int64
	// activeCount, if it is not 0, limits writes to that many keys at a time.
	activeCount, readerCount, writerCount int
	readDelay, listDelay                  time.Duration // a group whose listDelay is 0 is never listed
	pageSize                              int
	// hasStoreFaults excludes direct writes, because minio-go takes status 200 with an error document for success.
	hasStoreFaults bool
	// isQuiet leaves writes and syncs to the fault schedule, so that most keys keep the version of their last LIST.
	isQuiet bool
	// isCommitted means that direct writes are never synced, because a commit marker follows them.
	isCommitted bool
	// abandonsWrites cancels the write at abandonedWriteIndex of each key, and allows writes after an unknown outcome.
	abandonsWrites bool
	// isSteady means that every key is seeded, never changes and has no rule, so that "What a fault costs" applies to its reads.
	isSteady bool
	// avoidsPrograms keeps a job off the mount and the CLI, whose queues would otherwise limit its request rate.
	avoidsPrograms bool
	// runJob, if it is not nil, replaces the readers, writers and listers.
	runJob func(*job, context.Context)

	keys []*key
	// recentKeys are the latest keys written. Half of the reads go to them.
	recentKeys  [32]atomic.Pointer[key]
	recentCount atomic.Uint32
}

func newGroups() []*group {
	return addKeys([]*group{
		{prefix: "dense/", keyCount: 8000, minSize: 16, maxSize: 2000, readerCount: 12, writerCount: 4, readDelay: 2 * time.Millisecond},
		{prefix: "wide/", keyCount: 6000, minSize: 16, maxSize: 2000, readerCount: 4, writerCount: 1, readDelay: 3 * time.Millisecond, listDelay: 3 * time.Second, pageSize: 1000},
		{prefix: "tree/", keyCount: 120, minSize: 16, maxSize: 2000, readerCount: 2, writerCount: 1, readDelay: 3 * time.Millisecond, listDelay: 40 * time.Millisecond, pageSize: 40},
		{prefix: "hot/", keyCount: 200, minSize: 16, maxSize: 100_000, activeCount: 3, readerCount: 8, writerCount: 1, readDelay: time.Millisecond / 2},
		{prefix: "large/", keyCount: 40, minSize: 1 << 20, maxSize: 11 << 20, activeCount: 4, readerCount: 2, writerCount: 1, readDelay: 80 * time.Millisecond},
	})
}

func addKeys(groups []*group) []*group {
	for _, g := range groups {
		for index := range g.keyCount {
			name := fmt.Sprintf("%s%0*d", g.prefix, max(4, len(strconv.Itoa(g.keyCount-1))), index)
			if (g.listDelay != 0 && index%3 == 0) || !strings.HasSuffix(g.prefix, "/") {
				name += "/file"
			}
			g.keys = append(g.keys, newKey(name))
		}
		for index := 0; index < len(g.recentKeys) && len(g.keys) > 0; index++ {
			g.recentKeys[index].Store(g.keys[0])
		}
	}
	return groups
}

func (g *group) chooseReadKey() *key {
	if rand.N(2) == 0 || g.activeCount > 0 {
		return g.recentKeys[rand.N(len(g.recentKeys))].Load()
	}
	return g.keys[rand.N(len(g.keys))]
}

func (g *group) chooseWriteKey() *key {
	if g.activeCount == 0 {
		return g.chooseReadKey()
	}
	active := slices.DeleteFunc(slices.Clone(g.keys), func(k *key) bool { return k.isRetired.Load() })
	if len(active) == 0 {
		return g.keys[0]
	}
	return active[rand.N(min(g.activeCount, len(active)))]
}

type workload struct {
	*recorder
	cluster *cluster
	groups  []*group
	store   s3Endpoint
	native  nativeEndpoint
	python  *pythonEndpoint
	// endpoints has the native client, the Python package, each worker's S3 endpoint and any programs, by name.
	endpoints map[string]endpoint
	// strictReaders has further endpoints that only read and list, such as strictPython.
	strictReaders map[string]endpoint
	strictPython  *pythonEndpoint
}

// visitKeys calls visit for every key. The groups run concurrently, because the store limits each prefix's request rate.
func (w *workload) visitKeys(visit func(g *group, index int) error) error {
	var groups errgroup.Group
	for _, g := range w.groups {
		groups.Go(func() error {
			var visits errgroup.Group
			visits.SetLimit(72)
			for index := range g.keys {
				visits.Go(func() error { return visit(g, index) })
			}
			return visits.Wait()
		})
	}
	return groups.Wait()
}

// seedStore writes nine keys in ten straight to the store. The outcomes are in the histories.
func (w *workload) seedStore(ctx context.Context) {
	_ = w.visitKeys(func(g *group, index int) error {
		if (index%10 != 9 || g.isSteady) && g.activeCount == 0 {
			w.writeKey(ctx, g, g.keys[index], "store", w.store, "put")
		}
		return nil
	})
}

// runClients returns when ctx has ended and every request has returned.
func (w *workload) runClients(ctx context.Context) {
	var clients sync.WaitGroup
	startClient := func(delay, timeout time.Duration, sendRequest func(context.Context)) {
		clients.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(rand.N(2 * delay)) {
				requestContext, cancel := context.WithTimeout(context.Background(), timeout)
				sendRequest(requestContext)
				cancel()
			}
		})
	}
	for range committerCount {
		startClient(200*time.Millisecond, 4*requestTimeout, w.runCommit)
	}
	operations := []string{"put", "put", "put", "delete", "delete", "copy", "multipart"}
	for _, g := range w.groups {
		if *changesRules && !g.isSteady {
			clients.Go(func() { w.changeRules(ctx, g, w.cluster.newCLI()) })
		}
		if g.runJob != nil {
			clients.Go(func() { g.runJob(&job{workload: w, group: g}, ctx) })
			continue
		}
		startWriters := func(name string, e endpoint) {
			for range g.writerCount {
				startClient(max(10*g.readDelay, minDelays[name]), requestTimeout, func(ctx context.Context) {
					w.writeKey(ctx, g, g.chooseWriteKey(), name, e, operations[rand.N(len(operations))])
				})
			}
		}
		if !g.hasStoreFaults {
			startWriters("store", w.store)
			startWriters("store", w.store)
		}
		for name, e := range w.getReaders() {
			if w.strictReaders[name] == nil {
				startWriters(name, e)
			}
			readerCount := g.readerCount
			if e == w.native {
				readerCount *= 3
			}
			for index := range readerCount {
				startClient(max(g.readDelay, minDelays[name]), []time.Duration{requestTimeout, shortTimeout}[index%2], func(ctx context.Context) { _ = w.readKey(ctx, g, g.chooseReadKey(), &name, e) })
			}
			if source := name + " list"; g.listDelay != 0 {
				startClient(max(g.listDelay, minDelays[name]), requestTimeout, func(ctx context.Context) { w.listGroup(ctx, g, &source, e) })
			}
		}
		startClient(50*time.Millisecond, requestTimeout, func(ctx context.Context) { w.statBatch(ctx, g) })
		startClient(20*g.readDelay, requestTimeout, func(ctx context.Context) { w.readPythonBatch(ctx, g) })
		if !g.isQuiet {
			startClient(4*time.Second, requestTimeout, func(ctx context.Context) { w.syncPrefix(ctx, g, g.prefix+[]string{"0", "00", "000"}[rand.N(3)]) })
		}
	}
	clients.Wait()
}

func (w *workload) readKey(ctx context.Context, g *group, k *key, source *string, e endpoint) error {
	offset, length, start := rand.N(g.minSize), 1+rand.N(g.maxSize), getTime()
	operation, a, err := e.readKey(ctx, k.name, offset, length)
	o := observation{interval: interval{start, getTime()}, hasContent: len(a.data) > 0 && a.readError == nil, source: source}
	recordLostResponse(*source, start, cmp.Or(err, a.readError), k)
	if o.isPythonRead = e == w.python && operation == "open"; o.isPythonRead && mayHideVersion(err) {
		recordLostPythonRead(start, k)
	}
	_, isS3 := e.(s3Endpoint)
	hasExpired := ctx.Err() != nil || (isS3 && hasShortTimeout(ctx) && errors.Is(err, context.DeadlineExceeded)) // see splitTransport
	if !hasExpired || o.end-start > requestTimeout/2 {                                                           // otherwise shortTimeout has expired
		failure := err
		if g.isSteady { // otherwise an overwrite can have cut the body short
			failure = cmp.Or(err, a.readError)
		}
		w.recordLatency(g, w.getRequestClass(*source)+"read", start, failure)
	}
	if w.countRequest(getInterfaceName(*source)+operation, cmp.Or(err, a.readError)); err == nil {
		w.recordAnswer(k, o, &a)
	}
	return err
}

// getInterfaceName returns the first word of an endpoint's name, and a space.
func getInterfaceName(name string) string {
	word, _, _ := strings.Cut(name, " ")
	return word + " "
}

func (w *workload) statBatch(ctx context.Context, g *group) {
	source, keys, paths := "native stat batch", make([]*key, 32), make([]client.Path, 32)
	for index := range keys {
		keys[index] = g.chooseReadKey()
		paths[index] = client.NewPath(bucket, keys[index].name)
	}
	start := getTime()
	versions, err := w.native.StatBatch(ctx, paths)
	o := observation{interval: interval{start, getTime()}, source: &source}
	if w.countRequest(source, err); err == nil {
		for index, k := range keys {
			a := newAnswer(versions[index])
			w.recordAnswer(k, o, &a)
		}
	}
}

func (w *workload) listGroup(ctx context.Context, g *group, source *string, e endpoint) {
	start := getTime()
	err := e.listPages(ctx, g.prefix, []string{"", "/"}[rand.N(2)], g.pageSize, func(p *page) { w.recordPage(g.prefix, g.keys, p, source) })
	recordLostResponse(*source, start, err, g.keys...)
	w.countRequest(getInterfaceName(*source)+"list", err)
	w.recordLatency(g, w.getRequestClass(*source)+"list", start, err)
}

// syncPrefix syncs the keys of g under prefix. Only the staleness bound reveals a direct write to the others.
func (w *workload) syncPrefix(ctx context.Context, g *group, prefix string) {
	start := getTime()
	err := w.native.SyncPrefix(ctx, client.NewPath(bucket, prefix))
	during := interval{start, getTime()}
	w.countRequest("native sync prefix", err)
	for _, k := range g.keys {
		if err == nil && strings.HasPrefix(k.name, prefix) {
			k.addSync(during)
		}
	}
}

func computeMultipartETag(data []byte) string { return computePartsETag(slices.Chunk(data, partSize)) }

func computePartsETag(parts iter.Seq[[]byte]) string {
	var digests []byte
	for part := range parts {
		digest := md5.Sum(part)
		digests = append(digests, digest[:]...)
	}
	return fmt.Sprintf("%x-%d", md5.Sum(digests), len(digests)/md5.Size)
}

// prepareWrite makes the requests that precede a mutation, and returns the function that sends it.
func prepareWrite(ctx context.Context, name string, e endpoint, operation string, record *write) (send func(context.Context) error, err error) {
	if operation == "delete" {
		return func(ctx context.Context) error { return e.deleteObject(ctx, name) }, nil
	}
	data := generateContent(record.seed, 0, record.size)
	if s3, ok := e.(s3Endpoint); ok && operation == "multipart" {
		record.etag = computeMultipartETag(data)
		return s3.uploadParts(ctx, name, data, record.seed)
	}
	if record.etag = fmt.Sprintf("%x", md5.Sum(data)); operation == "copy" {
		sourceName := fmt.Sprintf("sources/%d", record.seed)
		return func(ctx context.Context) error { return e.copyObject(ctx, name, sourceName) }, e.putObject(ctx, sourceName, data, record.seed)
	}
	if _, isS3 := e.(s3Endpoint); !isS3 {
		record.etag = computeStreamedETag(data)
	}
	if operation == "abort" {
		return func(ctx context.Context) error {
			return e.(nativeEndpoint).streamObject(ctx, name, data, client.PutOptions{}, true)
		}, nil
	}
	return func(ctx context.Context) error { return e.putObject(ctx, name, data, record.seed) }, nil
}

func (w *workload) writeKey(ctx context.Context, g *group, k *key, endpointName string, e endpoint, operation string) {
	if !k.writeMutex.TryLock() {
		return
	}
	record := write{seed: rand.Uint64(), size: g.minSize + rand.N(g.maxSize-g.minSize), isDirect: e == w.store, isFromPython: e == w.python}
	if _, isS3 := e.(s3Endpoint); !isS3 {
		_, isNative := e.(nativeEndpoint)
		record.lacksSeedHeader = !isNative && e != w.python
		operation = strings.Replace(operation, "multipart", "put", 1)
	}
	record.isUnfinished = endpointName == "mount" && operation == "put"
	send, err := prepareWrite(ctx, k.name, e, operation, &record)
	if err != nil {
		w.countRequest(getInterfaceName(endpointName)+operation, err)
		k.writeMutex.Unlock()
		return
	}
	g.recentKeys[g.recentCount.Add(1)%uint32(len(g.recentKeys))].Store(k)
	record.start = getTime()
	k.mutex.Lock()
	index := len(k.writes)
	k.writes, k.indexByETag[record.etag] = append(k.writes, record), index
	k.mutex.Unlock()

	timeout := requestTimeout
	if g.abandonsWrites && index == abandonedWriteIndex {
		timeout = rand.N(1 + rand.N(maxAbandonDelay))
	}
	sendContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	err = send(sendContext)
	record.end, record.outcome = getTime(), classifyOutcome(err)
	failure, keptVersion := err, findKeptVersion(operation, err, k.writes[:index])
	if keptVersion >= 0 {
		failure = nil // findNeedlessRefusals checks it once the concurrent reads are recorded
	} else if operation == "delete" {
		recordLostResponse(endpointName, record.start, err, k)
	}
	if record.isRefusedAsImmutable = isImmutableRefusal(err); record.isRefusedAsImmutable {
		failure = nil // findImmutabilityViolations checks it
	}
	if timeout == requestTimeout { // otherwise the write is abandoned on purpose
		w.recordLatency(g, w.getRequestClass(endpointName)+"write", record.start, failure)
	}
	if err == nil && record.size > maxSinglePutSize && operation != "copy" && operation != "delete" {
		w.countRequest(getInterfaceName(endpointName)+"streamed write", nil)
	} else if operation == "abort" {
		w.countRequest("native abort", nil)
	}
	if hasMessage(err, refusalMessage) {
		w.countRequest(refusedWriteCounter, nil)
	}
	k.mutex.Lock()
	k.writes[index] = record
	if keptVersion >= 0 {
		k.refusedDeletes = append(k.refusedDeletes, refusedDelete{record.interval, endpointName, keptVersion})
	}
	k.mutex.Unlock()
	if w.countRequest(getInterfaceName(endpointName)+operation, err); record.outcome == unknown && !g.abandonsWrites {
		k.isRetired.Store(true)
		return
	}
	if !record.isDirect {
		w.readFromStore(ctx, k)
	}
	k.writeMutex.Unlock()
	if record.isDirect && !g.isCommitted && rand.N(4) == 0 {
		w.syncPath(ctx, k)
	}
}

func (w *workload) syncPath(ctx context.Context, k *key) {
	start := getTime()
	err := w.native.Sync(ctx, client.NewPath(bucket, k.name))
	if w.countRequest("native sync path", err); err == nil {
		k.addSync(interval{start, getTime()})
	}
}

func (w *workload) readFromStore(ctx context.Context, k *key) (ok bool) {
	source, start := "store head", getTime()
	a, err := w.store.headObject(ctx, k.name)
	if w.countRequest(source, err); err == nil {
		w.recordAnswer(k, observation{interval: interval{start, getTime()}, isFromStore: true, source: &source}, &a)
	}
	return err == nil
}

// readFinalState reads every key from the store and through the cache, which must have recovered.
func (w *workload) readFinalState(ctx context.Context) error {
	var storeReads errgroup.Group
	storeReads.Go(func() error {
		return w.visitKeys(func(g *group, index int) error {
			for !w.readFromStore(ctx, g.keys[index]) && ctx.Err() == nil {
				sleepFor(ctx, 100*time.Millisecond) // the store throttles
			}
			return ctx.Err()
		})
	})
	source := "native final"
	err := w.visitKeys(func(g *group, index int) error { return w.readKey(ctx, g, g.keys[index], &source, w.native) })
	return errors.Join(err, storeReads.Wait())
}
