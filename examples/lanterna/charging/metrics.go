package charging

import (
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

type metrics struct {
	answers            *prometheus.CounterVec
	waits              prometheus.Histogram
	resends, abandoned prometheus.Counter
	pending            prometheus.GaugeFunc
	termsDiffer        prometheus.Gauge
}

func newMetrics(program string, pending func() int) *metrics {
	return &metrics{
		answers: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: program + "_answers_total", Help: "Credit-control answers, by request type and result code.",
		}, []string{"type", "result"}),
		waits: prometheus.NewHistogram(prometheus.HistogramOpts{
			Name: program + "_wait_seconds", Help: "From reading a request to queueing its answer.", Buckets: prometheus.ExponentialBuckets(0.001, 2, 15),
		}),
		resends: prometheus.NewCounter(prometheus.CounterOpts{
			Name: program + "_resends_total", Help: "Commands sent again because their outcome was still unknown at the timeout.",
		}),
		abandoned: prometheus.NewCounter(prometheus.CounterOpts{
			Name: program + "_unanswered_total", Help: "Requests whose outcome stayed unknown.",
		}),
		termsDiffer: prometheus.NewGauge(prometheus.GaugeOpts{
			Name: program + "_terms_differ", Help: "1 while another gateway has another --home-mcc or --rating-group.",
		}),
		pending: prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: program + "_pending_requests", Help: "Requests that wait for the cluster.",
		}, func() float64 { return float64(pending()) }),
	}
}

// Answered counts an answer, by its protocol's code.
func (g *Gateway) Answered(kind Kind, code int, arrived time.Time) {
	g.metrics.answers.WithLabelValues(kind.String(), strconv.Itoa(code)).Inc()
	g.metrics.waits.Observe(time.Since(arrived).Seconds())
}

func (m *metrics) collectors() []prometheus.Collector {
	return []prometheus.Collector{m.answers, m.waits, m.resends, m.abandoned, m.pending, m.termsDiffer}
}
