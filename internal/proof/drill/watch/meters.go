package watch

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"example.com/rulebook/client"
)

// Meters reads the replicas' /metrics.
type Meters struct {
	replicas []client.Replica
	clients  []*http.Client
}

// Metrics are what the drill wants of those.
type Metrics struct {
	// CPU is the processor time of the replica's process.
	CPU time.Duration
	// Started is when that began, and with it every count.
	Started float64
	// Stages are the parts of its calls' waits, by name. Releases before 1.5.0 have none.
	Stages map[string]Histogram
}

// Histogram counts waits, and sums them.
type Histogram struct {
	Count   int
	Seconds float64
	Within  map[float64]int // by a bound in seconds
}

// NewMeters returns Meters for the replicas of a configuration, which must be closed.
func NewMeters(config client.Config) *Meters {
	m := &Meters{replicas: config.Replicas}
	for _, r := range config.Replicas {
		transport := &http.Transport{TLSClientConfig: config.Credentials.ClientTLS(r.Name), ForceAttemptHTTP2: true, DisableCompression: true}
		m.clients = append(m.clients, &http.Client{Transport: transport, Timeout: pollTimeout})
	}
	return m
}

// Read reads one replica's.
func (m *Meters) Read(ctx context.Context, replica int) (Metrics, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+m.replicas[replica].Address+"/metrics", nil)
	if err != nil {
		return Metrics{}, err
	}
	response, err := m.clients[replica].Do(request)
	if err != nil {
		return Metrics{}, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return Metrics{}, fmt.Errorf("/metrics answered %s", response.Status)
	}
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(response.Body)
	metrics := Metrics{Stages: map[string]Histogram{}}
	for _, cpu := range families["process_cpu_seconds_total"].GetMetric() {
		metrics.CPU = time.Duration(cpu.GetCounter().GetValue() * float64(time.Second))
	}
	for _, start := range families["process_start_time_seconds"].GetMetric() {
		metrics.Started = start.GetGauge().GetValue()
	}
	for _, stage := range families["rulebook_stage_seconds"].GetMetric() {
		given := stage.GetHistogram()
		h := Histogram{Count: int(given.GetSampleCount()), Seconds: given.GetSampleSum(), Within: map[float64]int{}}
		for _, bucket := range given.GetBucket() {
			h.Within[bucket.GetUpperBound()] = int(bucket.GetCumulativeCount())
		}
		for _, label := range stage.GetLabel() {
			metrics.Stages[label.GetValue()] = h
		}
	}
	return metrics, err
}

// Close closes its connections.
func (m *Meters) Close() {
	for _, c := range m.clients {
		c.CloseIdleConnections()
	}
}
