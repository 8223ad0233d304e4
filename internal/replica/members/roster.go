// Package members knows who votes, which of them this replica can reach, and
// what each last said of itself.
package members

import (
	"fmt"
	"iter"
	"slices"
	"time"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/api/status"
	"example.com/rulebook/api/voters"
	"example.com/rulebook/internal/cluster"
	"example.com/rulebook/internal/replica/consensus"
	"example.com/rulebook/internal/replica/loop"
)

const (
	// ReportTicks is the time between a voter's reports.
	ReportTicks = 5
	// SilenceTicks is the time after which a voter counts as unreachable.
	SilenceTicks = 30
	// presentTicks is less than a lease, so that the voters lost with a leader
	// are known to be gone by the time of the election.
	presentTicks = 15
	// siteTicks is the silence after which a whole site counts as lost. It spans two reports.
	siteTicks = 10
	// A round trip is the shortest seen in the last one or two of these spells,
	// which leaves out the time spent in queues.
	roundTripTicks = 200
	// severedTicks is longer than it takes to connect to a voter that has just started.
	severedTicks = 500
)

// Roster is the voters and learners, numbered from 1, as one boot of one replica knows them.
// An observer hears from none.
type Roster struct {
	loop             *loop.Loop
	file             cluster.File
	voters, learners consensus.Set
	counted          consensus.Set // the voters, and any more that the log has
	self             int
	boot             uint64
	peers            []Peer // by voter
	own              Report // the last one sent
	began            uint64 // of the history that this replica follows
	heldUpAt         int    // tick, plus one
}

// NewRoster takes this replica's number, which is 0 for an observer.
func NewRoster(l *loop.Loop, file cluster.File, self int, boot uint64) *Roster {
	r := &Roster{loop: l, self: self, boot: boot, peers: make([]Peer, cluster.MaxVoters+1)}
	r.SetMembers(file, consensus.Set{})
	return r
}

// SetMembers takes the latest cluster file, and those whom the log's rolls count as voters. Either may lag, so the log
// decides only for a member that the file shows on its way in or out. No quorum is counted here.
func (r *Roster) SetMembers(file cluster.File, roll consensus.Set) {
	r.file, r.voters, r.learners = file, consensus.Set{}, consensus.Set{}
	for i, m := range file.Replicas {
		switch number := i + 1; {
		case m.Stage == voters.Removed:
			roll = roll.Without(number)
		case m.Stage == voters.Voter || m.Stage != voters.Learner && roll.Has(number):
			r.voters = r.voters.With(number)
		default:
			r.learners = r.learners.With(number)
		}
	}
	r.counted = r.voters.Or(roll)
}

// Votes reports whether a member is a voter.
func (r *Roster) Votes(member int) bool { return r.voters.Has(member) }

// Matches reports whether the voters are just these.
func (r *Roster) Matches(voters consensus.Set) bool { return r.voters == voters }

// VotesHere reports whether this replica is.
func (r *Roster) VotesHere() bool { return r.Votes(r.self) }

// Voters returns how many there are.
func (r *Roster) Voters() int { return r.voters.Len() }

// Counted returns those of whom a majority is needed. A stale file may lack some, who then count as silent.
func (r *Roster) Counted() consensus.Set { return r.counted }

// Majority returns how many make one.
func (r *Roster) Majority() int { return r.counted.Majority() }

// Name returns a member's. The log may speak of one before the file does.
func (r *Roster) Name(member int) string {
	if member > len(r.file.Replicas) {
		return fmt.Sprint("voter ", member)
	}
	return r.file.Voter(member).Name
}

// Member returns one that has reported.
func (r *Roster) Member(member int) cluster.Replica { return r.file.Voter(member) }

// Self returns this replica's number.
func (r *Roster) Self() int { return r.self }

// Boot returns the one by which the others know this replica.
func (r *Roster) Boot() uint64 { return r.boot }

// ByBoot returns the member whose present boot that is, which may be this one, or 0.
func (r *Roster) ByBoot(boot uint64) int {
	if boot == r.boot {
		return r.self
	}
	for member := range r.voters.Or(r.learners).All() {
		if r.peers[member].reportedBy == boot {
			return member
		}
	}
	return 0
}

// Own returns the last report that this voter sent.
func (r *Roster) Own() *Report { return &r.own }

// Peer returns what is known of a voter.
func (r *Roster) Peer(voter int) *Peer { return &r.peers[voter] }

// Others yields every voter but this one.
func (r *Roster) Others() iter.Seq2[int, *Peer] { return r.those(r.voters, always) }

// Learners yields every learner but this one.
func (r *Roster) Learners() iter.Seq2[int, *Peer] { return r.those(r.learners, always) }

// Everyone yields every other voter and learner.
func (r *Roster) Everyone() iter.Seq2[int, *Peer] { return r.those(r.voters.Or(r.learners), always) }

// Following yields those of them that are reachable.
func (r *Roster) Following() iter.Seq2[int, *Peer] {
	return r.those(r.voters.Or(r.learners), r.Reachable)
}

func always(int) bool { return true }

// GoneSince names the voters and learners that are out of reach, or are not the boots that a roll names.
// The others remember all that they have released since that roll.
func (r *Roster) GoneSince(packed consensus.PackedRoll) (names []string) {
	seats := packed.Unpack(r.file.Founders()).Seats
	for voter := range r.voters.Or(r.learners).All() {
		var boot uint64
		if voter == r.self {
			boot = r.boot
		} else if r.Reachable(voter) {
			boot = r.peers[voter].reportedBy
		}
		if boot == 0 || !slices.ContainsFunc(seats, func(s consensus.Seat) bool { return s.Voter == voter && s.Boot == boot }) {
			names = append(names, r.Name(voter))
		}
	}
	return names
}

// Beyond names the other voters and learners that have released a later batch, or have let their observers do so.
func (r *Roster) Beyond(batch uint64) (names []string) {
	for voter, p := range r.Everyone() {
		if p.Report != nil && max(p.Report.Released, p.Report.Offered) > batch {
			names = append(names, r.Name(voter))
		}
	}
	return names
}

// Reporting yields the other voters that have ever reported.
func (r *Roster) Reporting() iter.Seq2[int, *Peer] {
	return r.those(r.voters, func(voter int) bool { return r.peers[voter].Report != nil })
}

// InReach yields the other voters that are reachable.
func (r *Roster) InReach() iter.Seq2[int, *Peer] { return r.those(r.voters, r.Reachable) }

func (r *Roster) those(among consensus.Set, wanted func(voter int) bool) iter.Seq2[int, *Peer] {
	return func(yield func(int, *Peer) bool) {
		for voter := range among.All() {
			if voter != r.self && wanted(voter) && !yield(voter, &r.peers[voter]) {
				return
			}
		}
	}
}

// Reachable reports whether packets pass both ways between us and another voter.
// One that stopped hearing us while this process was held up gets the time to hear us again.
func (r *Roster) Reachable(voter int) bool {
	p := &r.peers[voter]
	return r.heardWithin(voter, SilenceTicks+r.loop.Slack()) &&
		(p.Report.RoundTrips[r.self] != 0 || r.WasHeldUp() && r.within(p.heardUsAt, SilenceTicks))
}

// DeafFor returns the ticks since a member last said that it hears this replica, or 0 if it has just done so.
func (r *Roster) DeafFor(member int) int {
	at := r.peers[member].heardUsAt
	if r.within(at, SilenceTicks+r.loop.Slack()) {
		return 0
	}
	return r.loop.Ticks() + 1 - at
}

// WasHeldUp reports whether this process has lately stood still for so long that the others may have given it up.
func (r *Roster) WasHeldUp() bool { return r.within(r.heldUpAt, SilenceTicks+r.loop.Slack()) }

// Present is like Reachable, but ends after a shorter silence.
func (r *Roster) Present(voter int) bool {
	return r.heardWithin(voter, presentTicks) && r.Reachable(voter) && !r.SiteSilent(voter)
}

// SiteSilent reports whether a voter at another site has fallen silent together with all its neighbours.
// One machine often stalls and goes on, but several do not at once, so that is known to be a loss sooner.
func (r *Roster) SiteSilent(voter int) bool {
	if !r.Votes(voter) {
		return false
	}
	site, fallen := r.file.Voter(voter).Site, 0
	for neighbour, p := range r.Others() {
		switch {
		case r.file.Voter(neighbour).Site != site:
		case r.heardWithin(neighbour, siteTicks):
			return false
		case p.heardAt != 0: // or it was lost long ago
			fallen++
		}
	}
	return fallen > 1 && site != r.file.Voter(r.self).Site
}

func (r *Roster) heardWithin(voter, ticks int) bool {
	p := &r.peers[voter]
	return r.within(p.heardAt, ticks) && p.Report != nil
}

// within takes a tick plus one, or 0 for never.
func (r *Roster) within(at, ticks int) bool { return at != 0 && r.loop.Ticks()+1-at <= ticks }

// Informed reports whether a majority has reported lately. When a partition heals, any packet
// makes a voter reachable again, by an old report that says neither whom it hears nor how far it is.
func (r *Roster) Informed() bool {
	fresh := r.voters.And(consensus.SetOf(r.self)).Len()
	for _, p := range r.InReach() {
		// The echo dates a report by our clock, however long it was on its way.
		if r.loop.Elapsed()-p.Report.Echo < p.RoundTrip()+SilenceTicks*consensus.TickInterval+r.loop.SlackTime() {
			fresh++
		}
	}
	return fresh >= r.Majority()
}

// MajorityHeardAt returns a time, by this replica's clock, after which a majority has heard from it and reported back.
// Hearing them is not enough, since a voter can be cut off in one direction.
// This voter counts as one, with the time of the call.
func (r *Roster) MajorityHeardAt() time.Duration {
	made := make([]time.Duration, 0, 16)
	if r.VotesHere() {
		made = append(made, r.loop.Elapsed())
	}
	for _, p := range r.Reporting() {
		made = append(made, min(p.Report.Echo-p.Report.Held, p.ReportedAt))
	}
	if len(made) < r.Majority() {
		return 0
	}
	slices.Sort(made)
	return made[len(made)-r.Majority()]
}

// Silent names the voters that are out of reach.
func (r *Roster) Silent() (names []string) {
	for voter := range r.Others() {
		if !r.Reachable(voter) {
			names = append(names, r.Name(voter))
		}
	}
	return names
}

// Severed names the voters that this one has long been unable to reach, although they are heard by one that it can.
func (r *Roster) Severed() (names []string) {
	for voter, p := range r.Others() {
		if p.severedFor > severedTicks {
			names = append(names, r.Name(voter))
		}
	}
	return names
}

// AllHeardSomewhere reports whether every voter that is out of reach is heard by one that is not.
func (r *Roster) AllHeardSomewhere() bool {
	for voter := range r.Others() {
		if !r.Reachable(voter) && !r.heardByAnother(voter) {
			return false
		}
	}
	return true
}

func (r *Roster) heardByAnother(voter int) bool {
	for _, p := range r.InReach() {
		if p.Report.RoundTrips[voter] != 0 && r.loop.Elapsed()-p.ReportedAt < SilenceTicks*consensus.TickInterval {
			return true
		}
	}
	return false
}

// Seconded reports whether another member within reach, whose disk is not blank, hears this one, and would let it lead.
func (r *Roster) Seconded(member int) bool {
	for other, p := range r.Following() {
		if other != member && p.Voice.Standing > consensus.Blank && p.Report.RoundTrips[member] != 0 && !p.Report.MayNotLead.Has(member) {
			return true
		}
	}
	return false
}

// OutOfAction names the voters within reach that cannot attest, and reports
// whether a fork is the reason for any.
func (r *Roster) OutOfAction() (names []string, split bool) {
	for voter, p := range r.InReach() {
		if p.Report.Split || p.Report.State == status.Halted {
			names, split = append(names, r.Name(voter)), split || p.Report.Split
		}
	}
	return names, split
}

// SplitBefore reports whether a fork holds up a voter within reach that has not released the given batch.
func (r *Roster) SplitBefore(index uint64) bool {
	for _, p := range r.InReach() {
		if p.Report.Split && p.Report.Released < index {
			return true
		}
	}
	return false
}

// AnyReleased reports whether another voter within reach has released the given batch.
func (r *Roster) AnyReleased(index uint64) bool {
	for _, p := range r.InReach() {
		if p.Report.Released >= index {
			return true
		}
	}
	return false
}

// AnyServing reports whether another voter within reach serves.
func (r *Roster) AnyServing() bool {
	for _, p := range r.InReach() {
		if p.Report.State == status.Serving {
			return true
		}
	}
	return false
}

// AnyLacks reports whether another voter within reach serves, and has yet to compile a module that it may need.
func (r *Roster) AnyLacks(module protocol.Hash) bool {
	for _, p := range r.InReach() {
		if p.Report.State == status.Serving && slices.Contains(p.Report.Untried, module) {
			return true
		}
	}
	return false
}

// Heard notes any packet from a voter.
func (r *Roster) Heard(voter int) { r.peers[voter].heardAt = r.loop.Ticks() + 1 }

// Lost puts a voter out of reach until it is heard again, as when its connection closes.
func (r *Roster) Lost(voter int) { r.peers[voter].heardAt = 0 }

// Tick gives up the voters that have been silent for too long. Otherwise slack
// that grew later would bring them back, although nothing had come from them.
func (r *Roster) Tick() {
	if r.loop.Gap() > (SilenceTicks-ReportTicks)*consensus.TickInterval {
		r.heldUpAt = r.loop.Ticks() + 1
	}
	for voter, p := range r.Everyone() {
		if p.Report != nil && !r.heardWithin(voter, SilenceTicks+r.loop.Slack()) {
			r.Lost(voter)
		}
	}
}

// SetBoot says which boot the other voters' reports must be addressed to.
func (r *Roster) SetBoot(boot uint64) { r.boot = boot }
