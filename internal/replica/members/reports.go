package members

import (
	"slices"
	"time"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/cluster"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/replica/consensus"
	"example.com/rulebook/internal/replica/govern"
	"example.com/rulebook/internal/replica/loop"
)

// Report is what each voter keeps telling the others about itself. Reports
// steer and inform. Only the logged time rests on them.
type Report struct {
	govern.Vitals
	State         status.State
	Split, Chosen bool          // a fork holds it up; an operator chose its results
	Sync          time.Duration // what its log's latest sync took, or has taken so far
	Wall, Time    int64         // by its own clock; the cluster's as it reckons it, or 0
	Index         uint64        // the last command released
	Checkpoint    machine.Checkpoint

	Released, Last, Snapshot uint64 // batches
	Offered                  uint64 `json:",omitempty"` // the last batch whose seal it gave its observers, if it has not released that itself
	Withheld                 bool   `json:",omitempty"` // its snapshot is not to be copied
	Witnessed                bool   `json:",omitempty"` // it would count as proven after a restart of its process
	Inherited                int64  `json:",omitempty"` // the time by an earlier boot's reckoning, while it has no Time
	Vacancy                  int    `json:",omitempty"` // the least depth at which its observers have a free place

	LowestServed int `json:",omitempty"` // the format level to which its release raises a cluster. Releases before 1.4.0 leave it out

	Endings []uint64      `json:",omitempty"` // the boots that it knows to have ended
	Waivers consensus.Set `json:",omitzero"`  // the excused voters that its disk does without

	TimeAmong  consensus.Set `json:",omitzero"` // see order.Clock.Among
	MayNotLead consensus.Set `json:",omitzero"` // the members that it would not follow

	Untried []protocol.Hash `json:",omitempty"` // see upgrade.Compiler.Untried

	Stranger string `json:",omitempty"` // a voter that its ledger never had, for which it is about to halt

	Choice *Choice `json:",omitempty"`

	Disk          status.Disk `json:",omitzero"` // only while it is tight
	ShortOfMemory bool        `json:",omitempty"`
	// Queueing is how much longer than usual its packets take to reach a majority.
	Queueing time.Duration `json:",omitempty"`

	// These are set while the log is busy: see Watch.
	Beacon   time.Duration `json:",omitempty"` // the most that it lets pass between packets to a neighbour, or to any voter while it leads
	Limit    time.Duration `json:",omitempty"` // the leader's silence after which it consents to a takeover
	Jitter   time.Duration `json:",omitempty"` // how late its loop often is
	Labours  bool          `json:",omitempty"` // a batch has lately waited long to be executed
	SawStall consensus.Set `json:",omitzero"`  // the voters that it has lately seen stand still for long, and go on

	// RoundTrips is by voter, and 0 for one that the sender does not hear.
	RoundTrips []time.Duration
	// Sent is the sender's clock, and Echo the receiver's last Sent plus the
	// time for which the sender held it. It is 0 unless that came from the receiver's present boot.
	Sent, Echo time.Duration
	Held       time.Duration `json:",omitempty"` // that part of Echo
}

// Choice is the sender's part in a resolve, whose orders have random numbers. See state.Choice.
type Choice struct {
	Heeds   uint64   `json:",omitempty"` // an order
	Holds   uint64   `json:",omitempty"` // the order whose state lies beside its snapshot
	Adopted uint64   `json:",omitempty"` // the order whose state is its snapshot
	Boots   []uint64 `json:",omitempty"` // those that the order names, if the sender is the chosen voter
}

// Answering reports whether the sender takes commands, or has some left to answer.
func (r *Report) Answering() bool { return r.Serving || r.Waiting > 0 }

// MajorityTrip returns the sender's round trip to the nearest majority of some voters, itself included, or 0 if it hears none.
func (r *Report) MajorityTrip(voters consensus.Set) time.Duration {
	trips := make([]time.Duration, 1, 16)
	for voter := range voters.All() {
		if voter < len(r.RoundTrips) && r.RoundTrips[voter] != 0 {
			trips = append(trips, r.RoundTrips[voter])
		}
	}
	if slices.Sort(trips); len(trips) < voters.Majority() {
		return 0
	}
	return trips[voters.Majority()-1]
}

// Follows reports whether the sender had heard from the receiver after a time, by the receiver's clock.
func (r *Report) Follows(t time.Duration) bool { return r.Echo-r.Held > t }

// Peer is another voter, as this one last heard it.
type Peer struct {
	Report      *Report
	ReportedAt  time.Duration
	Voice       consensus.Voice
	Base        uint64                // where its log starts
	Checkpoints [2]machine.Checkpoint // its last two, in case it is just ahead of us
	// DiskSeenAt is when it last reported on its disk, which it cannot do while it loads. NeedsNoCeiling says that
	// this had plenty of room, or too little for any refusal to help.
	DiskSeenAt     time.Duration
	NeedsNoCeiling bool

	heardAt    int              // tick, plus one; 0 if it is lost
	heardUsAt  int              // the tick, plus one, of its last report that said so
	severedFor int              // ticks
	reportedBy uint64           // its boot
	roundTrips [2]time.Duration // this spell's shortest, and the last one's
	shortest   time.Duration    // of all, which no queue has lengthened
}

// Boot returns the one that made the report.
func (p *Peer) Boot() uint64 { return p.reportedBy }

// RoundTrip returns the time that a packet takes to the peer and back.
func (p *Peer) RoundTrip() time.Duration {
	return max(loop.Sooner(p.roundTrips[0], p.roundTrips[1]), time.Microsecond)
}

// ShortestTrip returns the least that RoundTrip has been, or 0.
func (p *Peer) ShortestTrip() time.Duration { return p.shortest }

// Publish completes this voter's report with its clock and its round trips, and
// has send take it to each of the others, in the given envelope.
func (r *Roster) Publish(own Report, envelope func(to int) consensus.Packet, send func(consensus.Packet, *Report)) {
	now := r.loop.Elapsed()
	own.RoundTrips, own.Sent = make([]time.Duration, len(r.file.Replicas)+1), now
	for voter, p := range r.Everyone() {
		if r.loop.Ticks()%roundTripTicks == 1 && p.roundTrips[0] != 0 {
			p.roundTrips = [2]time.Duration{0, p.roundTrips[0]}
		}
		if r.heardWithin(voter, SilenceTicks+r.loop.Slack()) {
			own.RoundTrips[voter] = p.RoundTrip()
		}
		if p.severedFor += ReportTicks; r.Reachable(voter) || !r.heardByAnother(voter) {
			p.severedFor = 0
		}
	}
	r.own = own
	r.own.RoundTrips = forAny(own.RoundTrips)
	for voter, p := range r.Everyone() {
		report, to := own, envelope(voter)
		if p.Report != nil && p.reportedBy == to.ToBoot {
			report.Held = now - p.ReportedAt
			report.Echo = p.Report.Sent + report.Held
		}
		send(to, &report)
	}
}

// Take notes another voter's report.
func (r *Roster) Take(envelope consensus.Packet, report *Report) {
	report.RoundTrips = forAny(report.RoundTrips)
	if envelope.ToBoot != r.boot {
		report.Echo = 0
	}
	p, now := &r.peers[envelope.From], r.loop.Elapsed()
	p.Voice, p.Base, p.Report, p.ReportedAt, p.reportedBy = envelope.Voice(), envelope.Base, report, now, envelope.FromBoot
	if report.RoundTrips[r.self] != 0 {
		p.heardUsAt = r.loop.Ticks() + 1
	}
	if d := report.Disk; report.State == status.Serving || d.Total > 0 {
		p.DiskSeenAt, p.NeedsNoCeiling = now, d.Total == 0 || d.Outgrown()
	}
	if report.Checkpoint != p.Checkpoints[1] {
		p.Checkpoints = [2]machine.Checkpoint{p.Checkpoints[1], report.Checkpoint}
	}
	if envelope.History.Began != r.began {
		p.forgetProgress()
	}
	if report.Echo != 0 && now > report.Echo {
		p.roundTrips[0], p.shortest = loop.Sooner(p.roundTrips[0], now-report.Echo), loop.Sooner(p.shortest, now-report.Echo)
	}
}

// forAny makes room for the members that a report's sender does not know of.
func forAny(roundTrips []time.Duration) []time.Duration {
	all := make([]time.Duration, cluster.MaxVoters+1)
	copy(all, roundTrips)
	return all
}

// Follow notes that this replica has changed its history, which the others may not have done.
func (r *Roster) Follow(h consensus.History) {
	r.began = h.Began
	for _, p := range r.Everyone() {
		if p.Report != nil {
			p.forgetProgress()
		}
	}
}

// forgetProgress is for a voter of another history. Its indexes are not ours, so
// there is no catching up with it, no copying its snapshot, and no telling whether a chosen state would contradict it.
func (p *Peer) forgetProgress() {
	p.Report.Index, p.Report.Released, p.Report.Offered, p.Report.Snapshot = 0, 0, 0, 0
	if p.Report.Choice != nil && !p.Report.Chosen {
		p.Report.Choice = &Choice{}
	}
	p.Base, p.Checkpoints = 0, [2]machine.Checkpoint{}
}
