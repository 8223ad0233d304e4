package main

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"example.com/rulebook/examples/lanterna/gy/diameter"
	"example.com/rulebook/examples/lanterna/gy/gateway"
)

// checkTime is how long /readyz waits for the cluster.
const checkTime = 2 * time.Second

// monitor serves metrics and health checks until the process ends. Once ctx has ended, the gateway is not ready.
func monitor(ctx context.Context, address string, g *gateway.Gateway, server *diameter.Server) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return fmt.Errorf("--monitor: %w", err)
	}
	prometheus.MustRegister(g.Metrics()...)
	prometheus.MustRegister(prometheus.NewGaugeFunc(
		prometheus.GaugeOpts{Name: "gy_peer_connections", Help: "Open connections that have exchanged capabilities."},
		func() float64 { return float64(server.Connected()) },
	))
	pages := http.NewServeMux()
	pages.Handle("GET /metrics", promhttp.Handler())
	pages.HandleFunc("GET /livez", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "alive") })
	pages.HandleFunc("GET /readyz", func(w http.ResponseWriter, r *http.Request) {
		checking, cancel := context.WithTimeout(r.Context(), checkTime)
		defer cancel()
		if err := cmp.Or(context.Cause(ctx), g.Check(checking)); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ready")
	})
	go (&http.Server{Handler: pages, ReadHeaderTimeout: 10 * time.Second}).Serve(listener)
	return nil
}
