package readers

import "github.com/prometheus/client_golang/prometheus"

var (
	lagMetric    = prometheus.NewDesc("rulebook_feed_lag_seconds", "How far behind the slowest reader of the feed is, among those with one name.", []string{"reader"}, nil)
	oldestMetric = prometheus.NewDesc("rulebook_feed_oldest_index", "The lowest index after which the feed can be read here.", nil, nil)
)

// Describe implements prometheus.Collector.
func (*Readers) Describe(to chan<- *prometheus.Desc) {
	to <- lagMetric
	to <- oldestMetric
}

// Collect implements prometheus.Collector.
func (rs *Readers) Collect(to chan<- prometheus.Metric) {
	s, lags := rs.Status(), map[string]float64{}
	for _, r := range s.Readers {
		lags[r.Name] = max(lags[r.Name], r.LagSeconds)
	}
	for name, lag := range lags {
		to <- prometheus.MustNewConstMetric(lagMetric, prometheus.GaugeValue, lag, name)
	}
	to <- prometheus.MustNewConstMetric(oldestMetric, prometheus.GaugeValue, float64(s.Oldest))
}
