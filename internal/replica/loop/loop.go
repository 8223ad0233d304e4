// Package loop is what every part of a replica shares: the time of the one
// goroutine that makes its decisions, and the lanes on which slow work runs.
package loop

import (
	"log/slog"
	"time"

	"example.com/rulebook/internal/replica/consensus"
)

// Lane is a queue of slow work that runs in order, beside the loop.
type Lane int

// The lanes.
const (
	LogLane Lane = iota
	MachineLane
	SnapshotLane
	CompileLane
	ReadLane
	Lanes
)

// Host runs a loop.
type Host interface {
	// Elapsed is a clock that never jumps. Lanes may read it too.
	Elapsed() time.Duration
	// Wall is this machine's idea of the time, which may be wrong.
	Wall() time.Time
	// Do runs work on a lane, and then what it returns, unless nil, on the loop.
	Do(lane Lane, work func() (then func()))
}

const (
	// Late is a hold-up that is worth telling of, and making up for.
	Late      = 4 * consensus.TickInterval
	mostSlack = 100 // ticks
	// congestedSlack gives TCP time to send a lost packet again.
	congestedSlack = 40
	// longStall is a lease, and wakingTicks the time to read what has arrived during one.
	longStall, wakingTicks = 20 * consensus.TickInterval, 5
)

// Loop counts ticks. Timeouts are in ticks because those that were missed are
// not made up, so a process that was itself held up blames nobody else.
type Loop struct {
	Host
	Log *slog.Logger

	leastSlack   int
	ticks, slack int
	tickedAt     time.Duration
	wakingUntil  int // tick: see JustWoke
	gap, delay   time.Duration
	stood        time.Duration // until the last tick

	congested bool
}

// New returns a loop whose slack never wears off below leastSlack ticks.
func New(host Host, log *slog.Logger, leastSlack int) *Loop {
	return &Loop{Host: host, Log: log, leastSlack: leastSlack}
}

// Tick counts one tick, and returns the time since the last.
func (l *Loop) Tick() (gap time.Duration) {
	now := l.Elapsed()
	l.stood = l.Stood()
	gap, l.tickedAt = now-l.tickedAt, now
	if l.delay -= l.delay / mostSlack; l.ticks > 0 {
		l.gap, l.delay = gap, max(l.delay, min(gap, Late)-consensus.TickInterval)
	}
	if gap >= longStall && l.ticks > 0 {
		l.wakingUntil = l.ticks + wakingTicks
	}
	if l.ticks++; gap > Late && l.ticks > 1 {
		l.slack = min(l.slack+int(2*(gap-Late)/consensus.TickInterval), mostSlack)
	} else if l.ticks%10 == 0 {
		l.slack = max(l.slack-1, l.leastSlack)
	}
	return gap
}

// Ticks returns how many there have been.
func (l *Loop) Ticks() int { return l.ticks }

// JustWoke reports whether this process has stood still, so that a packet which it reads now may be a lease old.
func (l *Loop) JustWoke() bool { return l.Elapsed()-l.tickedAt >= longStall || l.ticks < l.wakingUntil }

// Stood returns for how long its ticks have been overdue, in all.
func (l *Loop) Stood() time.Duration { return l.stood + max(l.Elapsed()-l.tickedAt-Late, 0) }

// Gap returns the time between the last two.
func (l *Loop) Gap() time.Duration { return l.gap }

// Slack is how many ticks longer to wait for other replicas. It grows while this one is
// short of processor time, since they may share its machine or its fate, and then wears off.
// It is also longer while the links are congested.
func (l *Loop) Slack() int {
	if l.congested {
		return max(l.slack, congestedSlack)
	}
	return l.slack
}

// OwnSlackTime leaves out the congestion.
func (l *Loop) OwnSlackTime() time.Duration { return time.Duration(l.slack) * consensus.TickInterval }

// SetCongested says whether the cluster is given more bytes than it can carry.
func (l *Loop) SetCongested(congested bool) { l.congested = congested }

// Congested returns that.
func (l *Loop) Congested() bool { return l.congested }

// SlackTime is Slack as a duration.
func (l *Loop) SlackTime() time.Duration { return time.Duration(l.Slack()) * consensus.TickInterval }

// Delay is how long this process has lately had to wait for a processor. It wears off within a second or so.
func (l *Loop) Delay() time.Duration { return l.delay }

// Sooner returns the lesser of two waits or distances, where 0 is none.
func Sooner[T time.Duration | int](a, b T) T {
	if a == 0 || b != 0 && b < a {
		return b
	}
	return a
}
