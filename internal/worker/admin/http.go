// Package admin is the operator's interface: health checks, metrics and profiles over HTTP, and the status and drain
// calls, which need an access key and so use the native protocol.
package admin

import (
	"net/http"
	"net/http/pprof"
	"net/netip"
	"regexp"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

// NewHTTPServer serves /healthz, /readyz, /metrics and /debug/pprof/. It is unauthenticated, so it changes nothing and
// shows no secret, and no more of a path than its top-level prefix.
func NewHTTPServer(isReady func() bool, metrics ...prometheus.Collector) *http.Server {
	registry := prometheus.NewRegistry()
	cpuClasses := collectors.WithGoCollectorRuntimeMetrics(collectors.GoRuntimeMetricsRule{Matcher: regexp.MustCompile("^/cpu/classes/")})
	registry.MustRegister(collectors.NewGoCollector(cpuClasses),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	registry.MustRegister(metrics...)
	mux := http.NewServeMux()
	mux.HandleFunc("/healthz", func(http.ResponseWriter, *http.Request) {})
	mux.HandleFunc("/readyz", func(response http.ResponseWriter, _ *http.Request) {
		if !isReady() {
			http.Error(response, "not serving", http.StatusServiceUnavailable)
		}
	})
	mux.Handle("/metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	mux.HandleFunc("/debug/pprof/", restrictToLoopback(pprof.Index))
	mux.HandleFunc("/debug/pprof/profile", restrictToLoopback(pprof.Profile))
	mux.HandleFunc("/debug/pprof/trace", restrictToLoopback(pprof.Trace))
	return &http.Server{Handler: mux, ReadHeaderTimeout: 10 * time.Second, IdleTimeout: 2 * time.Minute}
}

// restrictToLoopback keeps other hosts from starting profiles, which cost CPU time.
func restrictToLoopback(handler http.HandlerFunc) http.HandlerFunc {
	return func(response http.ResponseWriter, request *http.Request) {
		if peer, err := netip.ParseAddrPort(request.RemoteAddr); err != nil || !peer.Addr().IsLoopback() {
			http.Error(response, "profiles are served only to a loopback address", http.StatusForbidden)
			return
		}
		handler(response, request)
	}
}
