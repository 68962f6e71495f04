package worker

import (
	"context"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/native/router"
	"github.com/loxbridge/ringcache/internal/native/rpc"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/protocol/membership"
	"github.com/loxbridge/ringcache/internal/protocol/node"
	"github.com/loxbridge/ringcache/internal/ring"
	"github.com/loxbridge/ringcache/internal/s3/readguard"
	"github.com/loxbridge/ringcache/internal/s3/s3server"
	"github.com/loxbridge/ringcache/internal/store"
	"github.com/loxbridge/ringcache/internal/store/scheduler"
	"github.com/loxbridge/ringcache/internal/system/alarm"
	"github.com/loxbridge/ringcache/internal/system/overload"
	"github.com/loxbridge/ringcache/internal/timeouts"
	"github.com/loxbridge/ringcache/internal/usage"
	"github.com/loxbridge/ringcache/internal/worker/admission"
	"github.com/loxbridge/ringcache/internal/worker/blockcache"
	"github.com/loxbridge/ringcache/internal/worker/datapath"
	"github.com/loxbridge/ringcache/internal/worker/nameclaim"
	"github.com/loxbridge/ringcache/internal/worker/nodehost"
	"github.com/loxbridge/ringcache/internal/worker/preload"
	"github.com/loxbridge/ringcache/internal/worker/rebalance"
	"github.com/loxbridge/ringcache/internal/worker/trash"
	"github.com/loxbridge/ringcache/internal/worker/writecache"
	"github.com/loxbridge/ringcache/internal/worker/writethrough"
)

// worker is the running parts of one worker process.
type worker struct {
	config Config
	budget memoryBudget
	self   ring.Member
	usage  *usage.Meter
	// closers release the parts, last first.
	closers []func()

	nativeListener, s3Listener net.Listener
	admin                      adminServer

	store                  *store.Client
	capabilities           store.Capabilities
	selfCopyChangesVersion bool
	document               *nodehost.DocumentStore
	cache                  *blockcache.Cache
	admission              *admission.Controller
	runtime                *nodehost.Runtime
	reads                  *datapath.Service
	mover                  *rebalance.Service
	trash                  *trash.Trash
	router                 *router.Router
	nativeServer           *native.Server
	s3Server               *s3server.Server
}

// Run runs a worker until ctx ends, and then drains it.
func Run(ctx context.Context, config Config) error {
	if config.MemoryLimit < minEnforcedMemoryLimit {
		config.Logger.Warn("an overload can exceed --memory-limit", "limit_bytes", config.MemoryLimit, "recommended_bytes", minEnforcedMemoryLimit)
	}
	for {
		if err := runOnce(ctx, config); !errors.Is(err, nodehost.ErrSecretChanged) {
			return err
		}
	}
}

// runOnce runs a worker with the peer secret that it finds at its start.
func runOnce(ctx context.Context, config Config) error {
	w := &worker{config: config, budget: newMemoryBudget(config.MemoryLimit), usage: usage.NewMeter(config.AccessLog)}
	defer w.close()
	for _, step := range []func(context.Context) error{
		w.openDataDirectory, w.startAdminServer, w.connectStore, w.listen, w.assemble,
	} {
		if err := step(ctx); ctx.Err() != nil {
			return nil
		} else if err != nil {
			return err
		}
	}
	return w.serve(ctx)
}

func (w *worker) close() {
	for _, closePart := range slices.Backward(w.closers) {
		closePart()
	}
}

func (w *worker) openListener(ctx context.Context, address string) (net.Listener, error) {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", address)
	if err == nil {
		w.closers = append(w.closers, func() { _ = listener.Close() })
	}
	return listener, err
}

// listen follows connectStore, so that a client gets a refusal instead of silence while the store is unreachable.
func (w *worker) listen(ctx context.Context) error {
	var nativeErr, s3Err error
	w.nativeListener, nativeErr = w.openListener(ctx, w.config.NativeAddress)
	w.s3Listener, s3Err = w.openListener(ctx, w.config.S3Address)
	if err := errors.Join(nativeErr, s3Err); err != nil {
		return err
	}
	w.self.Address, w.self.S3Address, w.self.Weight = w.getAdvertisedAddress(w.nativeListener), w.getAdvertisedAddress(w.s3Listener), w.config.Weight
	w.self.Zone = w.config.Zone
	return nil
}

func (w *worker) getAdvertisedAddress(listener net.Listener) string {
	if w.config.AdvertiseHost == "" {
		return listener.Addr().String()
	}
	return net.JoinHostPort(w.config.AdvertiseHost, fmt.Sprint(listener.Addr().(*net.TCPAddr).Port))
}

// connectStore waits for a store that is unreachable, and refuses one that cannot keep the promises.
func (w *worker) connectStore(ctx context.Context) (err error) {
	w.store, err = store.New(ctx, store.Config{
		Endpoint: w.config.StoreEndpoint, ReconnectPeriod: timeouts.StoreReconnect, MaxQueueLength: w.budget.getMaxQueueLength(),
		Usage: w.usage,
	})
	if err != nil {
		return err
	}
	w.store.LimitBodyMemory(w.budget.fetches, native.BlockSize)
	control := w.store.NewControlClient()
	w.closers = append(w.closers, w.store.Close, control.Close)
	for {
		if w.capabilities, err = store.Probe(ctx, w.store, w.config.Control); err == nil {
			w.selfCopyChangesVersion, err = store.ProbeSelfCopy(ctx, w.store, w.config.Control)
		}
		if err == nil {
			w.document, err = nodehost.OpenDocumentStore(ctx, control, w.config.Control, w.config.Logger)
		}
		if err == nil {
			err = w.document.RecordOutageLease(ctx, w.config.OutageLease)
		}
		if failure, ok := errors.AsType[*object.Error](err); !ok ||
			(failure.Status < 500 && !errors.Is(err, object.ErrConflict)) || errors.Is(err, object.ErrNotImplemented) {
			break
		}
		w.config.Logger.Warn("the store is not ready; trying again", "error", err)
		if err := clock.Sleep(ctx, time.Second); err != nil {
			return err
		}
	}
	if err != nil {
		return fmt.Errorf("check the store at s3://%s: %w", w.config.Control, err)
	}
	for _, warning := range w.capabilities.Warnings() {
		w.config.Logger.Warn(warning)
	}
	return nil
}

// assemble connects the parts. The router and the service refer to each other, so the service is filled in last.
func (w *worker) assemble(ctx context.Context) (err error) {
	config, visible := &w.config, hiddenStore{w.store, w.config.Control}
	identity := rpc.NewClusterIdentity(string(config.Control), w.document.PeerSecret())
	directory := w.claimDirectory(ctx, identity)
	w.self.DirectoryID = directory.owner.DirectoryID
	pins := preload.LoadPins(ctx, w.document, directory.pinsPath, config.Logger)
	blockDirectories, err := w.lockCacheDirectories(ctx)
	if err != nil {
		return err
	}
	w.cache, err = blockcache.Open(blockcache.Config{
		MemoryLimit: w.budget.cacheable, DiskLimit: config.DiskLimit,
		Directories: blockDirectories, UnusedDirectories: w.listUnusedDirectories(ctx, blockDirectories), Logger: config.Logger,
		PinnedPrefixes: pins.GetPrefixes(),
	})
	if err != nil {
		return err
	}
	local, dial := &service{}, rpc.DialConfig{Secret: w.document.PeerSecret(), TLS: config.ClientTLS}
	routerConfig := router.Config{Dial: dial, Zone: config.Zone, ReadAheadBytes: w.budget.readAhead, IgnoresSlowWorkers: config.IgnoresSlowWorkers}
	w.router = router.NewLocal(routerConfig, router.Local{
		Address: w.self.Address, Cluster: identity, Service: local, Cached: local, Copies: local,
		HoldsLeases: func() bool { return w.runtime.HoldsLeases() },
	})
	w.document.Dial = dial
	w.mover = rebalance.Start(rebalance.Config{
		Self: w.self, Cache: w.cache, Workers: w.router, Logger: config.Logger, FillsZoneFromStore: config.FillsZoneFromStore,
	})
	messenger := rpc.NewMessenger(dial, func(address string) { w.runtime.HandleRefused(address) })
	overloadController := overload.NewController(overload.DefaultMaxDelay)
	w.router.SetRingListener(overloadController.HandleRingChange)
	w.trash = trash.New(trash.Config{
		Policy: config.Trash, Control: config.Control, Store: w.store, VisibleStore: visible, Capabilities: w.capabilities,
		IsOwner: w.router.IsOwner, Logger: config.Logger,
	})
	w.closers = append(w.closers, w.trash.Close)
	spoolDirectory := filepath.Join(config.DataDirectory, "spool")
	written := writecache.New(writecache.Config{
		Cache: w.cache, Workers: w.router, Address: w.self.Address, Zone: config.Zone, Directory: spoolDirectory,
		IgnoresSourceConditions: w.capabilities.IgnoresSourceConditions,
		StagingLimit:            max(config.DiskLimit*int64(len(blockDirectories)), w.budget.cacheable), MemoryLimit: w.budget.spool / 2,
	})
	writerConfig := writethrough.Config{
		Capabilities: w.capabilities,
		Cache:        written, SpoolDirectory: spoolDirectory, SpoolMemoryLimit: w.budget.spool,
		AllowsUnconditionalWrites: config.AllowsUnconditionalWrites, Trash: w.trash, ProofMemoryLimit: w.budget.proofs,
		Bind: w.bindWriter, IsImmutable: pins.NewImmutabilityCheck(config.Markers),
	}
	w.bindWriter(&writerConfig, object.Caller{})
	writer, err := writethrough.New(writerConfig)
	if err != nil {
		return err
	}
	cpuProbe := &admission.CPUProbe{RunEvent: func() { w.runtime.RunEmptyEvent() }}
	w.admission = admission.New(admission.Config{
		MaxWaiting:       w.budget.getMaxQueueLength(),
		OnExcess:         w.store.RecordExcess,
		IsRingSettled:    func() bool { return w.runtime.IsSettled() },
		GetStoreEstimate: w.store.GetEstimate, GetCPUDelay: cpuProbe.GetDelay,
	})
	w.runtime = nodehost.New(nodehost.Config{
		Node: node.Config{
			Membership: membership.Config{
				Self: w.self, OnStoreUnreachable: writer.HandleStoreUnreachable, MeasureLoadDelay: w.cache.MeasureDiskDelay,
				Settings:    ring.Settings{Location: w.getLocation(), OutageLease: config.OutageLease},
				IsStoreNew:  findNewStoreProof(config.DataDirectory),
				OnBranch:    func(document *ring.Document) { w.nativeServer.AcceptBranch(document) },
				OnJoinError: func(err error) { config.Logger.Error("cannot join the ring", "error", err) },
			},
			StalenessBound: config.StalenessBound, Markers: config.Markers, RequestTimeout: timeouts.Request,
			MemoryLimit: w.budget.metadata, StorePageSize: object.StorePageSize, ListingsOmitKeys: w.capabilities.HidesKeysUnderObjects,
		},
		Document: w.document, Store: w.store,
		Observe: func(ctx context.Context, handle *store.RequestHandle, path object.Path, hint *scheduler.ObserveHint) (scheduler.ObserveResult, error) {
			return w.reads.Observe(ctx, handle, path, hint)
		},
		List: visible.ObserveList, GetEstimate: w.store.GetEstimate, Admission: w.admission,
		Send: messenger.Send, Alarms: alarm.NewQueue(), BeforeWait: func() { w.nativeServer.LeavePoller() },
		OnRing: func(current *ring.Ring) {
			w.disconnectDepartedPeers(messenger, w.router.Ring(), current)
			w.router.SetRing(current)
			w.mover.SetRing(current)
			directory.saveClusterID(current.ClusterID)
			w.store.SetMemberCount(len(current.Members))
			w.trash.SetMemberCount(len(current.Members))
		},
		Logger: config.Logger,
	})
	w.reads = datapath.New(datapath.Config{
		Cache: w.cache, Store: readPathStore{visible}, Owner: w.runtime, Written: written,
		Cluster: datapath.NewCluster(w.router, w.mover, w.self.Address), FetchMemoryLimit: w.budget.fetches,
		SelfCopyChangesVersion: w.selfCopyChangesVersion, Zone: config.Zone, FillsZoneFromStore: config.FillsZoneFromStore,
	})
	w.closers = append(w.closers, w.cache.Close, w.router.Close, w.mover.Close, messenger.Close, w.reads.Close, written.Close, w.runtime.Close)
	cluster := writethrough.Cluster{Router: w.router, Local: writer}
	guarded := readguard.NewOwner(cluster, w.reads, w.budget.guard/2)
	guarded.Copies = w.getCopyRecords()
	*local = service{
		ReadService: guarded, CachedService: guarded, CopyService: w.reads, MetadataService: w.reads.WrapMetadata(w.runtime), Writer: writer, Catalog: visible,
		worker: w, writer: writer,
	}
	w.nativeServer = native.NewServer(native.ServerConfig{
		Service: local, Cached: local, Copies: local, Views: w.runtime, Relay: w.router, Keys: config.Keys,
		PeerSecret: dial.Secret, Cluster: identity, DirectoryID: w.self.DirectoryID, TLS: config.ServerTLS,
		RefuseMiss: w.runtime.RefuseMiss, OnPeerMessage: w.runtime.HandleMessage, TryPeerMessage: w.runtime.TryHandleMessage,
		Overload: overloadController, Usage: w.usage, Logger: config.Logger,
		Limits: rpc.Limits{
			MaxConnections: w.budget.getMaxConnections(), MaxInFlight: w.budget.getMaxWaitingRequests(), MaxBufferedBytes: w.budget.total / 8,
		},
	})
	w.reads.Register(w.nativeServer)
	native.RegisterMethod(w.nativeServer, syncRevealedCall, native.PeerOnly, w.serveSyncRevealed)
	writer.Register(w.nativeServer)
	written.Register(w.nativeServer)
	w.trash.Register(w.nativeServer, writer)
	guarded.Register(w.nativeServer)
	w.getClaims().Register(w.nativeServer)
	w.mover.Connect(w.runtime, w.reads)
	w.mover.Register(w.nativeServer)
	pins.WaitForWrites = writer.WaitForWrites
	pins.Connect(w.runtime)
	preloader := preload.StartService(w.nativeServer, w.reads, w.cache, w.router, pins, w.mover)
	w.closers = append(w.closers, preloader.Close)
	w.s3Server = s3server.New(s3server.Config{
		Backend: w.router, Keys: config.Keys, Domains: config.S3Domains, TLS: config.ServerTLS, Overload: overloadController,
		PageCacheBytes: w.budget.pages, VersionBufferBytes: w.budget.readAhead / 2, Usage: w.usage, Logger: config.Logger,
		MaxActiveRequests: min(w.budget.getMaxWaitingRequests(), s3server.DefaultMaxActiveRequests),
		Guard:             readguard.New(cluster, guarded, w.budget.guard/2),
	})
	return nil
}

func (w *worker) getCopyRecords() readguard.CopyRecords {
	return readguard.CopyRecords{Store: w.store, Control: w.config.Control}
}

func (w *worker) getClaims() nameclaim.Claims {
	return nameclaim.Claims{Store: w.store, Control: w.config.Control}
}

// disconnectDepartedPeers closes the connections to workers that have left, once a draining one no longer needs them.
func (w *worker) disconnectDepartedPeers(messenger *rpc.Messenger, previous, current *ring.Ring) {
	for i := 0; previous != nil && i < len(previous.Members); i++ {
		if departed := previous.Members[i]; current.FindMember(departed.Incarnation) == nil {
			time.AfterFunc(drainTimeout, func() {
				if !slices.ContainsFunc(w.router.Ring().Members,
					func(member ring.Member) bool { return member.Address == departed.Address }) {
					messenger.Disconnect(departed.Address)
				}
			})
		}
	}
}

func (w *worker) serve(ctx context.Context) error {
	moveContext, stopMoving := context.WithCancel(context.Background())
	defer stopMoving()
	operator := w.registerOperator(moveContext)
	group, groupContext := errgroup.WithContext(ctx)
	for _, serve := range []func() error{
		func() error { return w.nativeServer.Serve(w.runtime.WatchListener(w.nativeListener)) },
		func() error { return w.s3Server.Serve(w.runtime.WatchListener(w.s3Listener)) },
		func() error { return w.admin.wait(groupContext) },
	} {
		group.Go(func() error {
			if err := serve(); err != nil && groupContext.Err() == nil {
				return fmt.Errorf("a listener has stopped: %w", err)
			}
			return nil
		})
	}
	group.Go(func() error { w.balanceMemory(groupContext); return nil })
	group.Go(func() error {
		w.getCopyRecords().SweepPeriodically(groupContext, w.router.IsOwner, w.config.Logger)
		return nil
	})
	group.Go(func() error {
		w.getClaims().SweepPeriodically(groupContext, w.router.IsOwner, w.config.Logger)
		return nil
	})
	group.Go(func() error { w.followStoreKey(groupContext); return nil })
	group.Go(func() error { return WatchCertificate(groupContext, w.config.CertificateExpiry) })
	group.Go(func() error {
		if err := w.document.WatchSecret(groupContext); !operator.IsDraining.Load() {
			return err
		}
		return nil // A restart would undo the drain.
	})
	w.runtime.Start()
	w.trash.Start()
	w.config.Logger.Info("worker started", "id", w.self.ID, "native", w.self.Address, "s3", w.self.S3Address, "admin",
		w.admin.address)
	<-groupContext.Done()
	defer time.AfterFunc(stoppingMoveTimeout, stopMoving).Stop()
	if ctx.Err() == nil {
		w.config.Logger.Error("the worker cannot continue", "error", context.Cause(groupContext))
	}
	_ = operator.Drain(context.Background()) // It logs its failures.
	w.s3Server.Close()
	w.nativeServer.Close()
	return group.Wait()
}
