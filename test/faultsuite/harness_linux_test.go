package faultsuite

import (
	"context"
	"encoding/json"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/native/router"
	"github.com/loxbridge/ringcache/internal/native/rpc"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/ring"
	"github.com/loxbridge/ringcache/internal/store"
	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/netproxy"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
	"github.com/loxbridge/ringcache/internal/tools/verify"
	"github.com/loxbridge/ringcache/internal/worker/preload"
)

const (
	// proxyHost is a second loopback address. Workers advertise it, so peers and native clients pass through a proxy.
	proxyHost                   = "127.0.0.2"
	documentPath    object.Path = localcluster.ControlBucket + "/ring.json"
	recoveryTimeout             = 90 * time.Second
)

type harnessOptions struct {
	workerCount, readerCount int
	stalenessBound           time.Duration
	// readInterval is a reader's pause after each operation.
	readInterval time.Duration
}

// harness is a cluster behind proxies, with the clients of internal/tools/verify.
type harness struct {
	*localcluster.Cluster
	t        *testing.T
	network  netproxy.Network
	control  *emulator.Client
	workload verify.Config
	// peerProxies holds each worker's listener on proxyHost.
	peerProxies map[int]net.Listener
	// storeProxies holds the listener through which each worker reaches the store.
	storeProxies map[int]*netproxy.ResettingListener

	mutex  sync.Mutex
	window *window
	// proxiedWorkers is Workers, but safe to read while the cluster starts.
	proxiedWorkers []*localcluster.Worker
}

func (h *harness) check(err error) {
	h.t.Helper()
	if err != nil {
		h.t.Fatal(err)
	}
}

func (h *harness) listen(address string) net.Listener {
	listener, err := net.Listen("tcp", address)
	h.check(err)
	h.t.Cleanup(func() { _ = listener.Close() })
	return listener
}

func (h *harness) openPeerProxy(worker *localcluster.Worker) {
	_, port, _ := net.SplitHostPort(worker.NativeAddress)
	h.peerProxies[worker.Index] = h.listen(net.JoinHostPort(proxyHost, port))
	go h.network.ServeProxy(h.peerProxies[worker.Index], worker.Index, worker.NativeAddress, h.network.FindDialer)
}

// openStoreProxy borrows the number of the worker's S3 port, which is reserved, so that it can be opened again.
func (h *harness) openStoreProxy(worker *localcluster.Worker, storeEndpoint string) {
	_, port, _ := net.SplitHostPort(strings.TrimPrefix(worker.S3Endpoint, "http://"))
	h.storeProxies[worker.Index] = netproxy.NewResettingListener(h.listen(net.JoinHostPort(proxyHost, port)))
	go h.network.ServeProxy(h.storeProxies[worker.Index], netproxy.StoreNode, strings.TrimPrefix(storeEndpoint, "http://"), func(net.Conn) int { return worker.Index })
}

func startHarness(t *testing.T, options harnessOptions) *harness {
	h := &harness{t: t, peerProxies: map[int]net.Listener{}, storeProxies: map[int]*netproxy.ResettingListener{}}
	h.network.GetWorkerPIDs = func() (pids []int) {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		for _, worker := range h.proxiedWorkers {
			pids = append(pids, worker.PID())
		}
		return pids
	}
	h.Cluster = clustertest.Start(t, localcluster.Options{
		WaitsForStoreLease: true,

		WorkerCount: options.workerCount, WorkerArguments: []string{"--advertise-host", proxyHost, "--staleness-bound", options.stalenessBound.String()},
		ConfigureWorker: func(cluster *localcluster.Cluster, worker *localcluster.Worker) {
			h.mutex.Lock()
			h.proxiedWorkers = append(h.proxiedWorkers, worker)
			h.mutex.Unlock()
			h.openPeerProxy(worker)
			h.openStoreProxy(worker, cluster.StoreEndpoint)
			worker.Arguments = append(worker.Arguments, "--store-name", cluster.StoreEndpoint,
				"--store-endpoint", "http://"+h.storeProxies[worker.Index].Addr().String())
		},
	})
	h.connect(options, h.Workers)
	return h
}

// connect sets up the workload, with the Go client and the S3 endpoints of s3Workers as its targets.
func (h *harness) connect(options harnessOptions, s3Workers []*localcluster.Worker) *router.Router {
	t := h.t
	h.control = emulator.NewClient(h.StoreEndpoint, h.AccessKeyID, h.Secret)
	config := store.Config{Endpoint: h.StoreEndpoint, AccessKeyID: h.AccessKeyID, SecretAccessKey: h.Secret, IsUnlimited: true}
	direct, err := store.New(t.Context(), config)
	h.check(err)
	routes, err := router.Dial(t.Context(), h.NativeAddresses(), router.Config{Dial: rpc.DialConfig{KeyID: h.AccessKeyID, Secret: h.Secret}})
	h.check(err)
	t.Cleanup(routes.Close)
	h.workload = verify.Config{
		Store: direct, Targets: []verify.Target{verify.NewNativeTarget(routes)}, Prefix: object.NewPath(h.Bucket, "verify/"),
		StalenessBound: options.stalenessBound, ReaderCount: options.readerCount, WriterCount: 2, Rules: preload.RuleClient{Workers: routes},
		OnResult: func(result verify.Result) { h.recordResult(result); time.Sleep(options.readInterval) },
	}
	for _, worker := range s3Workers {
		config.Endpoint = worker.S3Endpoint
		target, err := verify.NewS3Target(t.Context(), config)
		h.check(err)
		target.Name = worker.Name
		h.workload.Targets = append(h.workload.Targets, target)
	}
	return routes
}

// kill also closes the worker's proxy, so that its address refuses connections.
func (h *harness) kill(worker *localcluster.Worker) {
	_ = h.peerProxies[worker.Index].Close()
	worker.Kill()
}

func (h *harness) start(worker *localcluster.Worker) {
	h.check(worker.Start())
	h.openPeerProxy(worker)
}

func (h *harness) waitUntil(description string, condition func() bool) {
	h.t.Helper()
	for start := time.Now(); !condition(); time.Sleep(50 * time.Millisecond) {
		if time.Since(start) > recoveryTimeout {
			h.t.Fatalf("waited %v for %s", recoveryTimeout, description)
		}
	}
}

func (h *harness) readDocument() (document ring.Document, err error) {
	result, err := h.workload.Store.Get(h.t.Context(), documentPath, object.GetOptions{})
	if err != nil {
		return document, err
	}
	defer result.Body.Close()
	err = json.NewDecoder(result.Body).Decode(&document)
	return document, err
}

// readIncarnations returns the members of the ring document by ID, or nil if it cannot be read.
func (h *harness) readIncarnations() map[string]ring.Incarnation {
	document, err := h.readDocument()
	if err != nil {
		return nil
	}
	incarnations := map[string]ring.Incarnation{}
	for _, member := range document.Members {
		incarnations[member.ID] = member.Incarnation
	}
	return incarnations
}

// waitForRecovery waits until every worker is a member and ready, and every target completes reads and writes.
func (h *harness) waitForRecovery() {
	h.t.Helper()
	h.waitUntil("a ring with every worker", func() bool { return len(h.readIncarnations()) == len(h.Workers) })
	ctx, cancel := context.WithTimeout(h.t.Context(), recoveryTimeout)
	defer cancel()
	h.check(h.WaitUntilReady(ctx))
	recoveredAt := time.Now()
	h.waitUntil("every client to finish the operation that the fault overlapped", func() bool {
		return h.getWindow().hasProgressSince(recoveredAt, h.workload)
	})
}

// runSession injects each fault once under one session's load, and fails the test on a violation.
func (h *harness) runSession(faults []fault, faultTarget func() *localcluster.Worker, onFault func(fault, *window)) verify.Report {
	h.openWindow(nil)
	session, err := verify.Start(h.t.Context(), h.workload)
	h.check(err)
	var report verify.Report
	func() {
		defer func() { // also after t.Fatal, since a violation can explain it
			report, err = session.Stop(h.t.Context())
			if err != nil || report.ViolationCount > 0 {
				h.t.Errorf("error: %v\n%v", err, report)
			}
		}()
		time.Sleep(warmUpDuration)
		for _, f := range faults {
			before, current := h.readIncarnations(), h.openWindow(faultTarget())
			f.inject(h, current.faultTarget)
			h.waitForRecovery()
			current.close(before, h.readIncarnations())
			onFault(f, current)
		}
	}()
	return report
}
