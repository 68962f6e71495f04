package worker

import (
	"context"
	"net/http"
	"sync"
	"time"

	"github.com/loxbridge/ringcache/internal/worker/admin"
)

// stoppingMoveTimeout is how long after SIGTERM a worker stops moving its blocks. Its supervisor will not wait for all of a
// large cache, and a worker that restarts keeps its disk tier.
const stoppingMoveTimeout = 10 * time.Second

// newAdminServer registers the status and drain calls, and returns the server of health checks and metrics, and a
// function that drains the worker once. A drain moves blocks until moveContext ends.
func (w *worker) newAdminServer(moveContext context.Context) (server *http.Server, drain func() error) {
	operator := &admin.Worker{
		ID: w.self.ID, Version: w.config.Version, StalenessBound: w.config.StalenessBound, StartedAt: time.Now(),
		Runtime: w.runtime, Store: w.store, Reads: w.reads, Server: w.nativeServer,
	}
	operator.Drain = sync.OnceValue(func() error {
		operator.IsDraining.Store(true)
		var sharing sync.WaitGroup
		defer sharing.Wait()
		sharing.Go(func() { w.preloader.SharePins(context.Background()) })
		return w.mover.Drain(moveContext, w.drain)
	})
	operator.Register()
	return admin.NewHTTPServer(operator.IsReady, operator, w.store, w.reads, w.s3Server, w.runtime, w.admission), operator.Drain
}

// drain finishes the accepted requests that need the ring, then hands this worker's paths to the others.
// It fails only if the worker may still be in the ring.
func (w *worker) drain() (err error) {
	w.config.Logger.Info("draining")
	for _, step := range []func(context.Context) error{w.s3Server.Shutdown, w.nativeServer.Drain, w.runtime.Drain} {
		ctx, cancel := context.WithTimeout(context.Background(), drainTimeout)
		if err = step(ctx); err != nil {
			w.config.Logger.Warn("a step of the drain did not finish", "error", err)
		}
		cancel()
	}
	w.config.Logger.Info("drained")
	return err
}
