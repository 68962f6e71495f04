package worker

import (
	"cmp"
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/loxbridge/ringcache/internal/worker/admin"
	"github.com/loxbridge/ringcache/internal/worker/storeprobe"
)

// adminServer serves the health checks and metrics from the worker's start on.
type adminServer struct {
	address string
	handler atomic.Pointer[http.Handler]
	// failure receives the error with which the server stops.
	failure chan error
}

// startAdminServer answers as a worker that is not ready, since the wait for the store has no bound.
func (w *worker) startAdminServer(ctx context.Context) error {
	listener, err := w.openListener(ctx, w.config.AdminAddress)
	if err != nil {
		return err
	}
	w.admin.address, w.admin.failure = listener.Addr().String(), make(chan error, 1)
	server := admin.NewHTTPServer(func() bool { return false }, admin.NewStartingCollector())
	w.admin.handler.Store(new(server.Handler))
	server.Handler = http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		(*w.admin.handler.Load()).ServeHTTP(response, request)
	})
	w.closers = append(w.closers, func() { _ = server.Close() })
	go func() { w.admin.failure <- server.Serve(listener) }()
	return nil
}

// wait returns the server's failure, or nil when ctx ends.
func (a *adminServer) wait(ctx context.Context) error {
	select {
	case err := <-a.failure:
		return err
	case <-ctx.Done():
		return nil
	}
}

// registerOperator adds the status, drain and probe calls, and the health checks and metrics of the assembled worker.
// A drain moves blocks until moveContext ends.
func (w *worker) registerOperator(moveContext context.Context) *admin.Worker {
	operator := &admin.Worker{
		ID: w.self.ID, Version: w.config.Version, StalenessBound: w.config.StalenessBound, StartedAt: time.Now(),
		CertificateExpiry: w.config.CertificateExpiry, Runtime: w.runtime, Store: w.store, Reads: w.reads, Server: w.nativeServer,
		Zone: w.self.Zone, S3: w.s3Server, Usage: w.usage, Keys: w.config.Keys,
	}
	finished := make(chan struct{})
	leave := sync.OnceValue(func() error {
		operator.IsDraining.Store(true)
		return w.mover.Drain(moveContext, func() error { return w.leaveRing(finished) })
	})
	operator.Drain = func(ctx context.Context) error { return cmp.Or(leave(), w.waitForRequests(ctx, finished)) }
	operator.Register()
	(&storeprobe.Prober{ListStore: hiddenStore{w.store, w.config.Control}.List}).Register(w.nativeServer)
	w.admin.handler.Store(&admin.NewHTTPServer(operator.IsReady, operator, w.store, w.reads, w.s3Server, w.runtime, w.admission, w.trash,
		admin.NewKeysCollector(w.config.Keys), admin.NewUsageCollector(w.usage, "ringcache")).Handler)
	return operator
}
