// Package traffic counts the calls that one replica answers, and their waits.
//
// It keeps totals for Prometheus, and the last few minutes second by second for
// the console. Waits are counted in buckets, so that those of many replicas add
// up to a true percentile. A whole message of answers is counted under one lock,
// and never on the replica's loop.
package traffic

import (
	"slices"
	"sync"
	"time"

	"example.com/rulebook/internal/machine"
)

// Remembered is how many seconds a Meter keeps.
const Remembered = 600

// Call is how one call ended.
type Call struct {
	Outcome machine.Outcome
	Version uint32 // that answered
	Refusal string // its code, if the call got no answer
	Wait    time.Duration
	Cause   // whose reason counts only if it failed
}

// Cause is where and why a call failed. The reason is one of a few fixed codes.
type Cause struct {
	Method string `json:"method"`
	Reason string `json:"reason"`
}

// Failures counts the calls that failed for one cause.
type Failures struct {
	Cause
	Calls uint64 `json:"calls"`
}

// mostCauses is how many one second lists. Its counts of failures and declines have the rest too.
const mostCauses = 8

// Second is the calls that ended in one second of the cluster's time.
type Second struct {
	At       int64      `json:"at"` // since 1970
	Waits    Waits      `json:"waits"`
	Failed   uint64     `json:"failed,omitempty"`
	Refused  uint64     `json:"refused,omitempty"`
	Failures []Failures `json:"failures,omitempty"`
	Declined uint64     `json:"declined,omitempty"`
	Declines []Declines `json:"declines,omitempty"`
}

// Add counts another replica's calls too.
func (s *Second) Add(other *Second) {
	for i, n := range other.Waits {
		s.Waits[i] += n
	}
	s.Failed, s.Refused = s.Failed+other.Failed, s.Refused+other.Refused
	for _, f := range other.Failures {
		s.addFailures(f)
	}
	s.Declined += other.Declined
	for _, d := range other.Declines {
		s.addDeclines(d)
	}
}

func (s *Second) addFailures(f Failures) {
	if at := slices.IndexFunc(s.Failures, func(known Failures) bool { return known.Cause == f.Cause }); at >= 0 {
		s.Failures[at].Calls += f.Calls
	} else if len(s.Failures) < mostCauses {
		s.Failures = append(s.Failures, f)
	}
}

// Meter is safe from any goroutine. The zero value is ready.
type Meter struct {
	mu       sync.Mutex
	seconds  [Remembered]Second
	waits    Waits
	waited   float64 // seconds
	outcomes [machine.Failed + 1]uint64
	refusals map[string]uint64
	failures map[Cause]uint64
	byMethod byMethod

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
	for i := range calls {
		c := &calls[i]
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
		m.byMethod.count(c)
		if c.Outcome == machine.Declined {
			second.Declined++
			second.addDeclines(Declines{c.Method, c.Version, 1})
		}
		if m.outcomes[c.Outcome]++; c.Outcome == machine.Failed {
			if m.failures == nil {
				m.failures = map[Cause]uint64{}
			}
			m.failures[c.Cause]++
			second.Failed++
			second.addFailures(Failures{c.Cause, 1})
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
		if s := m.seconds[i]; s.At >= max(at, 1) {
			s.Failures, s.Declines = slices.Clone(s.Failures), slices.Clone(s.Declines)
			seconds = append(seconds, s)
		}
	}
	return seconds
}
