package traffic

import (
	"maps"
	"strconv"

	"github.com/prometheus/client_golang/prometheus"

	"example.com/rulebook/api"
	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine"
)

var (
	commandsMetric = prometheus.NewDesc("rulebook_commands_total", "The calls that this replica answered.", []string{"outcome"}, nil)
	refusalsMetric = prometheus.NewDesc("rulebook_refusals_total", "The calls that got no answer here.", []string{"code"}, nil)
	failuresMetric = prometheus.NewDesc("rulebook_failures_total", "The calls answered here that trapped or met a limit.", []string{"method", "reason"}, nil)
	methodsMetric  = prometheus.NewDesc("rulebook_method_calls_total", "The calls answered here by the latest four versions.", []string{"method", "version", "outcome"}, nil)
	waitMetric     = prometheus.NewDesc("rulebook_wait_seconds", "From a call's arrival here until its answer leaves.", nil, nil)
)

// Describe is part of prometheus.Collector.
func (m *Meter) Describe(out chan<- *prometheus.Desc) {
	prometheus.DescribeByCollect(m, out)
	out <- failuresMetric
	out <- methodsMetric
}

// Collect is part of prometheus.Collector.
func (m *Meter) Collect(out chan<- prometheus.Metric) {
	// Prometheus sees no rise in a series that starts above zero.
	refusals := map[string]uint64{
		api.CodeOverloaded: 0, api.CodeNoMajority: 0, protocol.ReceiptsFull: 0, protocol.StateFull: 0, protocol.MemoryFull: 0, protocol.DiskFull: 0, protocol.RecordStuck: 0,
	}
	m.mu.Lock()
	waits, waited, outcomes, failures := m.waits, m.waited, m.outcomes, maps.Clone(m.failures)
	maps.Copy(refusals, m.refusals)
	m.mu.Unlock()

	for outcome, n := range outcomes {
		out <- prometheus.MustNewConstMetric(commandsMetric, prometheus.CounterValue, float64(n), machine.Outcome(outcome).String())
	}
	for code, n := range refusals {
		out <- prometheus.MustNewConstMetric(refusalsMetric, prometheus.CounterValue, float64(n), code)
	}
	for cause, n := range failures {
		out <- prometheus.MustNewConstMetric(failuresMetric, prometheus.CounterValue, float64(n), cause.Method, cause.Reason)
	}
	for _, c := range m.Methods() {
		version := strconv.FormatUint(uint64(c.Version), 10)
		for outcome, n := range [...]uint64{machine.OK: c.Calls - c.Declined - c.Failed, machine.Declined: c.Declined, machine.Failed: c.Failed} {
			out <- prometheus.MustNewConstMetric(methodsMetric, prometheus.CounterValue, float64(n), c.Method, version, machine.Outcome(outcome).String())
		}
	}
	buckets, below := map[float64]uint64{}, uint64(0)
	for i, bound := range bounds {
		below += waits[i]
		buckets[bound.Seconds()] = below
	}
	out <- prometheus.MustNewConstHistogram(waitMetric, waits.Calls(), waited, buckets)
}
