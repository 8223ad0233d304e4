// Package traffic counts the calls that one replica answers, and their waits.
//
// It keeps totals for Prometheus, and the last few minutes second by second for
// the console. Waits are counted in buckets, so that those of many replicas add
// up to a true percentile. A whole message of answers is counted under one lock,
// and never on the replica's loop.
package traffic

import (
	"sync"
	"time"

	"example.com/rulebook/internal/machine"
)

// Remembered is how many seconds a Meter keeps.
const Remembered = 600

// Call is how one call ended.
type Call struct {
	Outcome machine.Outcome
	Refusal string // its code, if the call got no answer
	Wait    time.Duration
}

// Second is the calls that ended in one second of the cluster's time.
type Second struct {
	At      int64  `json:"at"` // since 1970
	Waits   Waits  `json:"waits"`
	Failed  uint64 `json:"failed,omitempty"`
	Refused uint64 `json:"refused,omitempty"`
}

// Add counts another replica's calls too.
func (s *Second) Add(other *Second) {
	for i, n := range other.Waits {
		s.Waits[i] += n
	}
	s.Failed, s.Refused = s.Failed+other.Failed, s.Refused+other.Refused
}

// Meter is safe from any goroutine. The zero value is ready.
type Meter struct {
	mu       sync.Mutex
	seconds  [Remembered]Second
	waits    Waits
	waited   float64 // seconds
	outcomes [machine.Failed + 1]uint64
	refusals map[string]uint64

	// At the last LatestWait.
	callsBefore  uint64
	waitedBefore float64
}

// Count notes calls that have just ended.
func (m *Meter) Count(now time.Time, calls ...Call) {
	at := max(now.Unix(), 0)
	m.mu.Lock()
	defer m.mu.Unlock()
	second := &m.seconds[at%Remembered]
	if second.At != at {
		*second = Second{At: at}
	}
	var waited time.Duration
	for _, c := range calls {
		if c.Refusal != "" {
			if m.refusals == nil {
				m.refusals = map[string]uint64{}
			}
			m.refusals[c.Refusal]++
			second.Refused++
			continue
		}
		bucket := bucketOf(c.Wait)
		m.waits[bucket]++
		second.Waits[bucket]++
		waited += c.Wait
		if m.outcomes[c.Outcome]++; c.Outcome == machine.Failed {
			second.Failed++
		}
	}
	m.waited += waited.Seconds()
}

// LatestWait returns the mean wait of the answers since it was last called, or 0 if there were none.
func (m *Meter) LatestWait() time.Duration {
	m.mu.Lock()
	defer m.mu.Unlock()
	calls, waited := m.waits.Calls()-m.callsBefore, m.waited-m.waitedBefore
	m.callsBefore, m.waitedBefore = m.waits.Calls(), m.waited
	return time.Duration(waited / float64(max(calls, 1)) * float64(time.Second))
}

// Since returns the seconds from the given one on in which calls ended, in no order.
func (m *Meter) Since(at int64) (seconds []Second) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for i := range m.seconds {
		if m.seconds[i].At >= max(at, 1) {
			seconds = append(seconds, m.seconds[i])
		}
	}
	return seconds
}
