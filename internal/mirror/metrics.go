package mirror

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
)

// Metrics says how a mirror is doing.
type Metrics struct {
	*prometheus.Registry
	setbacks, breaks prometheus.Counter
	standby          atomic.Bool

	mu       sync.Mutex
	at       position
	current  time.Time // when the history last had all that the archive had
	entries  mark
	loadedAt time.Time // when the entries were last not being loaded afresh
	waiting  int
}

// NewMetrics returns those of a mirror that starts now.
func NewMetrics() *Metrics {
	m := &Metrics{Registry: prometheus.NewRegistry(), current: time.Now(), loadedAt: time.Now(), entries: unloaded}
	options := func(name, help string) prometheus.Opts {
		return prometheus.Opts{Name: "rulebook_mirror_" + name, Help: help}
	}
	m.setbacks = prometheus.NewCounter(prometheus.CounterOpts(options("setbacks_total", "The times that the archive or the database failed, and the mirror began afresh from its position.")))
	m.breaks = prometheus.NewCounter(prometheus.CounterOpts(options("breaks_total", "The gaps, restores and overrides that broke the history.")))
	m.MustRegister(m.setbacks, m.breaks, collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	gauge := func(name, help string, value func() float64) {
		m.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts(options(name, help)), func() float64 {
			m.mu.Lock()
			defer m.mu.Unlock()
			return value()
		}))
	}
	gauge("index", "The last command in the history and the totals.", func() float64 { return float64(m.at.index) })
	gauge("lag_seconds", "How far the history and the totals are behind the archive.", m.lag)
	gauge("entries_lag_seconds", "How far the entries are behind the archive.", m.entriesLag)
	gauge("entries_waiting", "The entries that have changed, and are yet to be written.", func() float64 { return float64(m.waiting) })
	gauge("standby", "1 if another mirror writes to the database.", func() float64 {
		if m.standby.Load() {
			return 1
		}
		return 0
	})
	return m
}

// lag goes by the last command's time while the mirror is busy, and by its last look at the archive while the ledger is quiet.
func (m *Metrics) lag() float64 {
	if m.at.time.After(m.current) {
		return max(time.Since(m.at.time).Seconds(), 0)
	}
	return time.Since(m.current).Seconds()
}

func (m *Metrics) entriesLag() float64 {
	if m.entries == unloaded {
		return time.Since(m.loadedAt).Seconds()
	}
	return m.lag() + max(m.at.time.Sub(timeOf(m.entries.time)).Seconds(), 0)
}

// noteStart takes the database's position, so that a mirror which starts far behind says so.
func (m *Metrics) noteStart(from position, current bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if from.origin == "" || from.time.UnixNano() == 0 { // An imported state has no time.
		return
	}
	if current {
		m.current = time.Now()
	} else if from.index != m.at.index { // What it knew was of another position.
		m.current = from.time
	}
	m.at, m.entries = from, from.entries
}

func (m *Metrics) noteBooked(at position, current time.Time) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.at = at; !current.IsZero() {
		m.current = current
	}
}

func (m *Metrics) noteFiled(f *filing) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.entries != unloaded {
		m.loadedAt = time.Now()
	}
	m.entries, m.waiting = f.through, f.left
}
