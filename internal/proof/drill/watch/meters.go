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
	var metrics Metrics
	for _, cpu := range families["process_cpu_seconds_total"].GetMetric() {
		metrics.CPU = seconds(cpu.GetCounter().GetValue())
	}
	return metrics, err
}

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

// Close closes its connections.
func (m *Meters) Close() {
	for _, c := range m.clients {
		c.CloseIdleConnections()
	}
}
