package replica

import (
	"slices"
	"time"

	"example.com/rulebook/internal/replica/consensus"
	"example.com/rulebook/internal/replica/members"
)

// A leader sends every batch to every voter, so it needs a far wider link than a follower does. On one that is too narrow
// its packets queue, and a hand-over must wait behind them. So it has to act while that queue is short. See journal/narrow-links.md.

const (
	// A link is narrow once packets have queued on it for longQueue, for narrowTicks on end.
	longQueue   = 80 * time.Millisecond
	narrowTicks = 20
	// A break holds packets up too, but they then arrive ever sooner. So the late ones must grow later by queueGrows, or go on for standingTicks.
	queueGrows, standingTicks = longQueue / 4, 100
	// seldomStalls is in times a second. One stall raises a voter's average above it for half a second.
	seldomStalls = 0.5
	// A follower's link shows nothing, so the verdict stands for a time, which doubles if it soon recurs.
	leastNarrowFor, mostNarrowFor = time.Minute, time.Hour
)

const narrowAlarm = "its network link was too narrow to lead, since its packets queued while other voters' did not. " +
	"It will not lead for a while, unless it must. Widen that link, or take other traffic off it"

// uplink judges this voter's link, while it leads.
type uplink struct {
	queuedFor    int           // ticks
	firstLate    time.Duration // by how much the first packets of that queue were late, once they have arrived
	until, spell time.Duration
}

func (u *uplink) narrow(now time.Duration) bool { return now < u.until }

// tick takes how late the last packets were that arrived.
func (u *uplink) tick(now time.Duration, queues bool, late time.Duration) {
	if u.queuedFor++; !queues {
		u.queuedFor, u.firstLate = 0, 0
	} else if u.firstLate == 0 && late > longQueue {
		u.firstLate = late
	}
	switch {
	case u.queuedFor < narrowTicks, u.firstLate == 0, late < u.firstLate+queueGrows && u.queuedFor < standingTicks:
		return
	case u.spell == 0, now > u.until+mostNarrowFor:
		u.spell = leastNarrowFor
	case !u.narrow(now):
		u.spell = min(2*u.spell, mostNarrowFor)
	}
	u.until = now + u.spell
}

// queueing returns how much longer than usual this voter's packets take to reach a majority, and be echoed. It counts those that are overdue too.
func (r *voting) queueing() time.Duration {
	const betweenReports = members.ReportTicks * consensus.TickInterval
	return r.majorityDelay(func(p *members.Peer) time.Duration { return lateness(p) + max(p.Report.Held-betweenReports, 0) })
}

// lateness returns how much longer than usual the last report took to reach a peer, and be echoed.
func lateness(p *members.Peer) time.Duration { return p.ReportedAt - p.Report.Echo - p.RoundTrip() }

// majorityDelay returns the least that a majority of the voters do not exceed.
func (r *voting) majorityDelay(delay func(*members.Peer) time.Duration) time.Duration {
	delays := make([]time.Duration, 1, 16) // its own is none
	for _, p := range r.roster.InReach() {
		if p.Report.Echo != 0 {
			delays = append(delays, max(delay(p), 0))
		}
	}
	if len(delays) < r.roster.Majority() {
		return 0
	}
	slices.Sort(delays)
	return delays[r.roster.Majority()-1]
}

// watchLink blames neither a process that is short of processor time, nor a network that is as slow for half of the other voters.
// A voter that keeps standing still shows nothing of the network: it delays the leader's echoes, and may see no delay in its own.
func (r *voting) watchLink() {
	var prompt, delayed int
	var late time.Duration
	if own := r.roster.Own().Queueing; r.raft.Leads() && own > longQueue+handOffs*r.loop.Delay()+r.loop.OwnSlackTime() {
		late = r.majorityDelay(lateness)
		for _, p := range r.roster.InReach() {
			switch {
			case !p.Report.Serving || p.Report.Stalls >= seldomStalls:
			case p.Report.Queueing < own/4:
				prompt++
			default:
				delayed++
			}
		}
	}
	r.uplink.tick(r.loop.Elapsed(), prompt > delayed, late)
}
