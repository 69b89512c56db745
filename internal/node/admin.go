package node

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

// maxAdminConnections is ample for monitoring, and far below any limit on open files.
const maxAdminConnections = 64

// ServeAdmin serves the admin listener of a process that is no roster member, and so has no
// Runtime, until ctx ends. Such a process is ready whenever it answers.
func ServeAdmin(ctx context.Context, listener net.Listener, registry *prometheus.Registry, log *slog.Logger) error {
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	mux := http.NewServeMux()
	for _, pattern := range []string{"GET /healthz", "GET /readyz"} {
		mux.HandleFunc(pattern, func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprintln(writer, "ok") })
	}
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	mux.HandleFunc("GET /debug/pprof/", pprof.Index)
	mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	connections := newLimit("admin_listen", "connections", maxAdminConnections, registry, log)
	return serveHTTP(ctx, listener, guardAdmin(mux), connections, nil, log)
}
