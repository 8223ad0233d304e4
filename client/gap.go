package client

import "time"

// A message costs far more than a command in it, so a busy replica asks for a gap between messages.

const (
	// A gap ends once worthSending commands wait, since the message then adds little to what each costs.
	// So a busy client, such as a gateway, hardly feels a gap that is meant for a thousand quiet ones.
	worthSending = 16
	// peakMemory is about how long a client remembers the most calls that it had at once.
	peakMemory = 500 * time.Millisecond
)

// gapAfter returns how long to wait after the message that has just been filled. It is at
// most half of the usual wait, so a caller that waits for each answer is never held up.
// A gap delays a command by half its length, on average, and can save it no more than its time in queues.
func (c *Client) gapAfter(l *link) time.Duration {
	if len(l.queue) > 0 {
		return 0 // the message is full
	}
	return min(l.gap, c.waits.usual/2, 2*c.waits.queueing())
}

// leastGapAfter returns how long to wait even so, unless the callers all come to wait meanwhile.
func (l *link) leastGapAfter() time.Duration {
	unsignal(l.hurry) // Both were for this message.
	unsignal(l.enough)
	if len(l.queue) > 0 {
		return 0
	}
	return l.leastGap
}

// pause waits out both gaps, or until enough commands have gathered.
func (l *link) pause(timer *time.Timer, gap, least time.Duration) {
	if gap <= 0 && least <= 0 {
		return
	}
	began := time.Now()
	for timer.Reset(max(gap, least)); ; timer.Reset(gap - time.Since(began)) {
		select {
		case <-l.hurry:
		case <-l.enough:
			return
		case <-timer.C:
			return
		}
	}
}

// peak is the most calls that a client has lately had at once. Callers that wait for each answer
// reach it whenever they have all called again, and others seldom do.
type peak struct {
	calls, before int
	until         time.Time
}

func (p *peak) reached(now time.Time, calls int) bool {
	if now.After(p.until) {
		*p = peak{before: p.calls, until: now.Add(peakMemory)}
	}
	p.calls = max(p.calls, calls)
	return calls >= max(p.calls, p.before)
}
