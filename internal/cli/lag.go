package cli

import (
	"encoding/json"
	"io"
	"sync"
	"time"

	"example.com/rulebook/client"
	"example.com/rulebook/internal/server/traffic"
)

// lagMeter measures a follower of the feed, from each write's logged time until it is passed on.
type lagMeter struct {
	stop func()
	to   io.Writer

	mu            sync.Mutex
	latest, whole lags
	through       uint64
	replica       string
	waitingFor    string // since the last part
}

type lags struct {
	since   time.Time
	waits   traffic.Waits
	longest time.Duration
}

// startLagMeter reports at an interval, and on the whole run when it is stopped. With 0 it does nothing.
func startLagMeter(every time.Duration, to io.Writer) *lagMeter {
	m := &lagMeter{stop: func() {}, to: to, latest: lags{since: time.Now()}, whole: lags{since: time.Now()}}
	if every <= 0 {
		return m
	}
	done := make(chan struct{})
	var reporting sync.WaitGroup
	reporting.Go(func() {
		for tick := time.Tick(every); ; {
			select {
			case <-tick:
				m.report("interval", &m.latest)
			case <-done:
				m.report("run", &m.whole)
				return
			}
		}
	})
	m.stop = func() { close(done); reporting.Wait() }
	return m
}

// note takes a part that was passed on so long after it came.
func (m *lagMeter) note(part *client.FeedPart, took time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.through, m.replica, m.waitingFor = part.Through, part.Replica, ""
	for i := range part.Writes {
		lag := part.Now.Sub(part.Writes[i].Time) + took
		for _, l := range []*lags{&m.latest, &m.whole} {
			l.waits.Add(lag)
			l.longest = max(l.longest, lag)
		}
	}
}

// waits takes the cause for which no part is being passed on.
func (m *lagMeter) waits(cause string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.waitingFor = cause
}

func (m *lagMeter) report(over string, l *lags) {
	m.mu.Lock()
	defer m.mu.Unlock()
	line := map[string]any{
		"over": over, "through": m.through, "replica": m.replica, "writes": l.waits.Calls(), "per_s": int(float64(l.waits.Calls()) / time.Since(l.since).Seconds()),
		"lag_p50_ms": l.millis(50), "lag_p99_ms": l.millis(99), "lag_max_ms": l.longest.Milliseconds(),
	}
	if m.waitingFor != "" {
		line["alarm"] = m.waitingFor
	}
	json.NewEncoder(m.to).Encode(line)
	*l = lags{since: time.Now()}
}

// millis returns a percentile. Beyond the last bucket, the longest lag stands in for it.
func (l *lags) millis(percent float64) int64 {
	if lag := l.waits.Percentile(percent); lag < min(l.longest, traffic.LongestBound) {
		return lag.Milliseconds()
	}
	return l.longest.Milliseconds()
}
