package gateway

import (
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"example.com/rulebook/examples/lanterna/gy/credit"
)

type metrics struct {
	answers            *prometheus.CounterVec
	waits              prometheus.Histogram
	resends, abandoned prometheus.Counter
	pending            prometheus.GaugeFunc
	termsDiffer        prometheus.Gauge
}

func newMetrics(pending func() int) *metrics {
	return &metrics{
		answers: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "gy_answers_total", Help: "Credit-control answers, by request type and result code.",
		}, []string{"type", "result"}),
		waits: prometheus.NewHistogram(prometheus.HistogramOpts{
			Name: "gy_wait_seconds", Help: "From reading a request to queueing its answer.", Buckets: prometheus.ExponentialBuckets(0.001, 2, 15),
		}),
		resends: prometheus.NewCounter(prometheus.CounterOpts{
			Name: "gy_resends_total", Help: "Commands sent again because their outcome was still unknown at the timeout.",
		}),
		abandoned: prometheus.NewCounter(prometheus.CounterOpts{
			Name: "gy_unanswered_total", Help: "Requests left unanswered because their outcome stayed unknown.",
		}),
		termsDiffer: prometheus.NewGauge(prometheus.GaugeOpts{
			Name: "gy_terms_differ", Help: "1 while another gateway has another --home-mcc or --rating-group.",
		}),
		pending: prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "gy_pending_requests", Help: "Requests that wait for the cluster.",
		}, func() float64 { return float64(pending()) }),
	}
}

func (m *metrics) answered(kind credit.Kind, result uint32, wait time.Duration) {
	m.answers.WithLabelValues(kind.String(), strconv.Itoa(int(result))).Inc()
	m.waits.Observe(wait.Seconds())
}

// Metrics returns the gateway's collectors, for a registry.
func (g *Gateway) Metrics() []prometheus.Collector {
	m := g.metrics
	return []prometheus.Collector{m.answers, m.waits, m.resends, m.abandoned, m.pending, m.termsDiffer}
}
