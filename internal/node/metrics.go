package node

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"example.com/rulebook/internal/replica"
)

// gauges are read off the replica's status at each scrape.
var gauges = []struct {
	name, help string
	value      func(*replica.Status) uint64
}{
	{"serving", "1 if the replica answers commands.", func(s *replica.Status) uint64 { return flag(s.State == replica.Serving) }},
	{"halted", "1 if the replica has halted.", func(s *replica.Status) uint64 { return flag(s.State == replica.Halted) }},
	{"leader", "1 if the replica leads.", func(s *replica.Status) uint64 { return flag(s.Role == replica.Leader) }},
	{"alarms", "The alarms in the replica's status.", func(s *replica.Status) uint64 { return uint64(len(s.Alarms)) }},
	{"term", "The Raft term, which rises with each election.", func(s *replica.Status) uint64 { return s.Term }},
	{"index", "The last command that a majority has attested.", func(s *replica.Status) uint64 { return s.Index }},
	{"version", "The active version of the rules.", func(s *replica.Status) uint64 { return uint64(s.Version) }},
	{"digest_index", "The index of the last attested digest.", func(s *replica.Status) uint64 { return s.Digest.Index }},
	{"state_bytes", "The size of all keys and records.", func(s *replica.Status) uint64 { return s.Bytes }},
	{"receipts", "The receipts kept for resends.", func(s *replica.Status) uint64 { return s.Receipts }},
	{"unconverted_records", "The records that a migration has yet to convert.", func(s *replica.Status) uint64 {
		if s.Migration == nil {
			return 0
		}
		return s.Migration.Total - s.Migration.Converted
	}},
}

func flag(b bool) uint64 {
	if b {
		return 1
	}
	return 0
}

type metrics struct {
	node     *Node
	registry *prometheus.Registry
	descs    []*prometheus.Desc
}

func newMetrics(n *Node) *metrics {
	m := &metrics{node: n, registry: prometheus.NewRegistry()}
	for _, g := range gauges {
		m.descs = append(m.descs, prometheus.NewDesc("rulebook_"+g.name, g.help, nil, nil))
	}
	m.registry.MustRegister(m, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return m
}

// Metrics returns what the replica has to tell Prometheus.
func (n *Node) Metrics() prometheus.Gatherer { return n.metrics.registry }

func (m *metrics) Describe(out chan<- *prometheus.Desc) {
	for _, d := range m.descs {
		out <- d
	}
}

func (m *metrics) Collect(out chan<- prometheus.Metric) {
	status := m.node.Status()
	for i, g := range gauges {
		out <- prometheus.MustNewConstMetric(m.descs[i], prometheus.GaugeValue, float64(g.value(&status)))
	}
}
