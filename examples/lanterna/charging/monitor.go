package charging

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

// checkTime is how long /readyz waits for the cluster.
const checkTime = 2 * time.Second

// monitor serves metrics and health checks until the process ends. Once ctx has ended, the gateway is not ready.
func (g *Gateway) monitor(ctx context.Context, address string) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return fmt.Errorf("--monitor: %w", err)
	}
	prometheus.MustRegister(g.metrics.collectors()...)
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
