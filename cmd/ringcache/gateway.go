package main

import (
	"context"
	"log/slog"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/spf13/cobra"

	"github.com/loxbridge/ringcache/internal/config"
	"github.com/loxbridge/ringcache/internal/s3/readguard"
	"github.com/loxbridge/ringcache/internal/s3/s3server"
	"github.com/loxbridge/ringcache/internal/system/overload"
	"github.com/loxbridge/ringcache/internal/timeouts"
	"github.com/loxbridge/ringcache/internal/usage"
	"github.com/loxbridge/ringcache/internal/worker"
	"github.com/loxbridge/ringcache/internal/worker/admin"
	"github.com/loxbridge/ringcache/internal/worker/writethrough"
)

const (
	gatewayGuardBytes = 64 << 20
	// gatewayRequestBytes is for the runtime, requests in progress and garbage.
	gatewayRequestBytes = 128 << 20
)

type gatewayFlags struct {
	client                *clientFlags
	server                *serverFlags
	address, adminAddress string
	readAheadLimit        config.ByteSize
}

func newGatewayCommand() *cobra.Command {
	f := &gatewayFlags{readAheadLimit: 256 << 20}
	command := &cobra.Command{
		Use:   "gateway",
		Short: "Serve S3 on a client's host, routing each request to the worker that holds the data",
		Long: "Serve S3 on a client's host, routing each request to the worker that holds the data.\n" +
			"The gateway reaches the workers with its own access key, so a request needs the grants of both that key and the caller's.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return f.run(command.Context()) },
	}
	f.client, f.server = addReaderFlags(command), addServerFlags(command)
	flags := command.Flags()
	flags.StringVar(&f.address, "listen", "127.0.0.1:9390", "`host:port` of the S3 endpoint")
	flags.StringVar(&f.adminAddress, "admin-listen", "",
		"`host:port` of /healthz, /readyz, /metrics and /debug/pprof (default: none)")
	flags.Var(&f.readAheadLimit, "read-ahead-limit", "memory for the read-ahead of all responses, and as much again for blocks that several readers share")
	return command
}

func (f *gatewayFlags) run(ctx context.Context) error {
	settings, err := f.client.loadSettings(ctx)
	if err != nil {
		return err
	}
	keys, serverTLS, err := f.server.load(ctx)
	if err != nil {
		return err
	}
	accessLog, err := f.server.openAccessLog()
	if err != nil {
		return err
	}
	defer accessLog.Close()
	meter := usage.NewMeter(accessLog)
	backend, err := settings.dialRouter(ctx, int64(f.readAheadLimit))
	if err != nil {
		return err
	}
	defer backend.Close()
	backend.EnableHostCopy(int64(f.readAheadLimit))
	listener, err := listenOrTakeOver(f.address)
	if err != nil {
		return err
	}
	overloadController := overload.NewController(overload.DefaultMaxDelay)
	backend.SetRingListener(overloadController.HandleRingChange)
	server := s3server.New(s3server.Config{
		Backend: backend, Keys: keys, Domains: f.server.domains, TLS: serverTLS, Overload: overloadController,
		Usage: meter, Logger: slog.Default(),
		PageCacheBytes: int64(f.readAheadLimit) / 8, VersionBufferBytes: gatewayRequestBytes / 2,
		Guard: readguard.New(writethrough.Cluster{Router: backend}, nil, gatewayGuardBytes),
	})
	defer server.Close()
	go worker.LimitHeap(ctx, int64(f.readAheadLimit+f.readAheadLimit/8)+gatewayGuardBytes+gatewayRequestBytes)
	failures, metrics := make(chan error, 3), []prometheus.Collector{server, admin.NewKeysCollector(keys)}
	// The workers count these requests again, under the gateway's key, so the names differ.
	metrics = append(metrics, admin.NewUsageCollector(meter, "ringcache_gateway"))
	if serverTLS != nil {
		chainExpiry, err := config.GetServedChainExpiry(serverTLS)
		if err != nil {
			return err
		}
		metrics = append(metrics, admin.NewExpiryCollector(chainExpiry))
		go func() {
			// Only the leaf's expiry stops every client: one that trusts another authority can skip the rest of the chain.
			if err := worker.WatchCertificate(ctx, serverTLS.Certificates[0].Leaf.NotAfter); err != nil {
				failures <- err
			}
		}()
	}
	go func() { failures <- server.Serve(listener) }()
	adminServer := admin.NewHTTPServer(func() bool { return ctx.Err() == nil }, metrics...)
	defer adminServer.Close()
	if f.adminAddress != "" {
		adminServer.Addr = f.adminAddress
		go func() { failures <- adminServer.ListenAndServe() }()
	}
	slog.Info("gateway started", "s3", listener.Addr().String(), "workers", len(backend.Ring().Members))
	select {
	case err := <-failures:
		return err
	case <-ctx.Done():
	}
	shutdownContext, cancel := context.WithTimeout(context.Background(), timeouts.FinishRequests)
	defer cancel()
	adminServer.Close() // The next gateway needs this port too.
	return server.Drain(shutdownContext, func() {
		offerPort(shutdownContext, f.address, listener)
		slog.Info("gateway stopping: it serves until no request is in progress")
	})
}
