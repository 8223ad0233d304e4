package replica

import (
	"time"

	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/replica/consensus"
)

const (
	reportTicks  = 5
	silenceTicks = 30 // after which a voter counts as unreachable
	// A round trip is the shortest seen in the last one or two of these spells,
	// which leaves out the time spent in queues.
	roundTripTicks = 200
)

// Report is what each replica keeps telling the others about itself. Reports
// steer and inform. Only the logged time rests on them.
type Report struct {
	State         status.State
	Fit           bool    // to lead
	Split, Chosen bool    // a fork holds it up; an operator chose its results
	Busy          float64 // the share of its time spent executing
	Backlog       uint64  // the most batches that have lately waited for a turn to be executed
	Wall, Time    int64   // by its own clock; the cluster's as it reckons it, or 0
	Index         uint64  // the last command released
	Checkpoint    machine.Checkpoint

	Released, Last, Snapshot uint64 // batches
	Vacancy                  int    `json:",omitempty"` // the least depth at which its observers have a free place

	// RoundTrips is by voter, and 0 for one that the sender does not hear.
	RoundTrips []time.Duration
	// Sent is the sender's clock, and Echo the receiver's last Sent plus the
	// time for which the sender held it. It is 0 unless that came from the receiver's present boot.
	Sent, Echo time.Duration
}

// reports holds what the voters have said of themselves.
type reports struct {
	peers []peer // by voter
	own   Report // the last one sent

	busyBefore time.Duration // at the last report
}

// peer is another voter, as this one last heard it.
type peer struct {
	heardAt    int // tick, plus one; 0 if never
	standing   consensus.Standing
	base       uint64 // where its log starts
	report     *Report
	reportedAt time.Duration
	reportedBy uint64           // its boot
	roundTrips [2]time.Duration // this spell's shortest, and the last one's

	checkpoints [2]machine.Checkpoint // its last two, in case it is just ahead of us
}

func (r *Replica) heardWithin(voter, ticks int) bool {
	p := &r.peers[voter]
	return p.heardAt != 0 && r.ticks+1-p.heardAt <= ticks && p.report != nil
}

// reachable reports whether packets pass both ways between us and another voter.
func (r *Replica) reachable(voter int) bool {
	return r.heardWithin(voter, silenceTicks+r.slack) && r.peers[voter].report.RoundTrips[r.Self] != 0
}

func (p *peer) roundTrip() time.Duration {
	return max(sooner(p.roundTrips[0], p.roundTrips[1]), time.Microsecond)
}

func (r *Replica) sendReports() {
	now := r.World.Elapsed()
	busy := float64(r.busy-r.busyBefore) / float64(max(now-r.own.Sent, 1))
	backlog := r.backlog
	r.busyBefore, r.backlog = r.busy, 0
	r.own = Report{
		State: r.state(), Fit: r.fit(), Busy: (r.own.Busy + min(busy, 1.5)) / 2,
		Wall: r.World.Wall().UnixNano(), Time: r.clock.agreedAt(now),
		Backlog: backlog, Index: r.shown.command, Checkpoint: r.shown.checkpoint, Split: r.split(), Chosen: r.chosen,
		Released: r.shown.Index, Last: r.raft.Last(), Snapshot: r.snapshot.Index,
		Vacancy:    r.feeder.Room(r.role.stock()),
		RoundTrips: make([]time.Duration, len(r.peers)), Sent: now,
	}
	for voter := range r.peers {
		p := &r.peers[voter]
		if r.ticks%roundTripTicks == 1 && p.roundTrips[0] != 0 {
			p.roundTrips = [2]time.Duration{0, p.roundTrips[0]}
		}
		if r.heardWithin(voter, silenceTicks+r.slack) {
			r.own.RoundTrips[voter] = p.roundTrip()
		}
	}
	for voter := 1; voter <= r.voters(); voter++ {
		if voter == r.Self {
			continue
		}
		report := r.own
		if p := r.peers[voter]; p.report != nil && p.reportedBy == r.raft.Envelope(voter).ToBoot {
			report.Echo = p.report.Sent + now - p.reportedAt
		}
		// The attestation is repeated, since the last one may have been lost.
		r.send(voter, Packet{Attestation: r.attested, Note: &Note{Report: &report}})
	}
}

func (r *Replica) onReport(from int, envelope consensus.Packet, report *Report) {
	if len(report.RoundTrips) != len(r.peers) {
		return
	}
	if envelope.ToBoot != r.boot {
		report.Echo = 0
	}
	p, now := &r.peers[from], r.World.Elapsed()
	p.standing, p.base, p.report, p.reportedAt, p.reportedBy = envelope.Standing, envelope.Base, report, now, envelope.FromBoot
	if report.Checkpoint != p.checkpoints[1] {
		p.checkpoints = [2]machine.Checkpoint{p.checkpoints[1], report.Checkpoint}
	}
	if report.Echo != 0 && now > report.Echo {
		p.roundTrips[0] = sooner(p.roundTrips[0], now-report.Echo)
	}
}
