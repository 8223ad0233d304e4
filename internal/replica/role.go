package replica

import (
	"time"

	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/cluster"
	"example.com/rulebook/internal/consensus"
	"example.com/rulebook/internal/tree"
)

// orderedLog is the batches that a replica executes: a voter's *consensus.Node,
// or an observer's *consensus.Follower.
type orderedLog interface {
	Term() uint64
	Base() uint64
	Commit() uint64
	Last() uint64
	Holds(consensus.Position) bool
	Batches(lo, hi, maxBytes uint64) []consensus.Batch

	TakeWrites() []consensus.Write
	Saved()
	SetSnapshot(consensus.SnapshotMeta)
	Trim(index uint64)
}

// role is all else in which a voter and an observer differ.
type role interface {
	// tick is the role's part of Tick, and calls checkHealth.
	tick()
	// corroborate and act are its parts of Flush, before and after results are
	// released. act calls forward, and returns how soon it wants to run again, or 0.
	corroborate()
	act(now time.Duration) (wait time.Duration)

	// route returns the term to which parcels can go now, or 0, and whether they
	// are already where they must be. deliver sends them there.
	route() (term uint64, here bool)
	deliver(Parcel)

	// furthest returns the last batch that others are known to have released. It
	// reports false while this replica cannot count as having caught up.
	furthest() (index uint64, ok bool)
	// obstacle says what keeps the cluster from serving through this replica, or returns nil.
	obstacle() *Unserved
	describe(*status.Status)
	// needed reports whether others would wait if this replica stopped now.
	needed() bool

	// snapshotWanted returns the least batch that a snapshot must hold for the log to go on, or 0.
	snapshotWanted() uint64
	sourceOf(needed uint64) (from cluster.Replica, ok bool)
	// consult sends a note to a replica that has released the given command.
	consult(released uint64, n *Note)

	// supply returns the last batch that children may be fed, and the latest seal.
	supply() (last uint64, seal tree.Seal)
	stock() tree.Stock
}

// voting is the role of a voter.
type voting struct {
	*Replica
	servedAt time.Duration
}

func (r *voting) tick() {
	if r.ticks%reportTicks == 1 {
		r.sendReports()
		r.paceSweep()
	}
	r.raft.SetSlack(r.slack)
	r.setClock()
	if r.leaderless++; r.raft.Leads() || r.reachable(r.raft.Leader()) {
		r.leaderless = 0
	}
	if r.checkHealth(); r.refusal == nil {
		r.servedAt = r.World.Elapsed()
	}
	r.placeLeader()
	r.reviewSpare()
	r.raft.Tick()
	r.vote()
	r.nudge()
}

func (r *voting) corroborate() { r.attest() }

func (r *voting) act(now time.Duration) time.Duration {
	wait := sooner(r.sweep(now), r.forward(now))
	return sooner(wait, r.order(now))
}

func (r *voting) route() (term uint64, here bool) {
	if r.raft.Leader() == 0 {
		return 0, false
	}
	return r.raft.Term(), r.raft.Leader() == r.Self
}

func (r *voting) deliver(p Parcel) {
	if leader := r.raft.Leader(); leader == r.Self {
		r.enqueue(p)
	} else {
		r.send(leader, Packet{Parcel: p})
	}
}

func (r *voting) furthest() (index uint64, ok bool) {
	for voter, p := range r.peers {
		if r.reachable(voter) {
			index = max(index, p.report.Released)
		}
	}
	return index, r.raft.Standing() == consensus.Proven
}

func (r *voting) describe(s *status.Status) {
	s.Role, s.Blank = status.Follower, r.raft.Standing() == consensus.Blank
	if r.raft.Leads() && r.halt == "" {
		s.Role = status.Leader
	}
	if leader := r.raft.Leader(); leader != 0 {
		s.Leader = r.name(leader)
	}
	for voter := 1; voter <= r.voters(); voter++ {
		if voter != r.Self {
			s.Peers = append(s.Peers, r.peerStatus(voter))
		}
	}
}

// needed lasts until a successor orders commands, so that this leader's own
// clients wait for the election or for their move, and not for both.
func (r *voting) needed() bool {
	if r.raft.Leads() {
		return r.successor() != 0
	}
	return r.ticks < r.handOverAt && r.shown.Term < r.raft.Term()
}

func (r *voting) snapshotWanted() uint64 { return r.raft.SnapshotWanted() }

func (r *voting) sourceOf(needed uint64) (from cluster.Replica, ok bool) {
	if voter := r.snapshotSource(needed); voter != 0 {
		return r.File.Voter(voter), true
	}
	return from, false
}

// consult asks the voters in turn.
func (r *voting) consult(released uint64, n *Note) {
	for i := range r.voters() {
		voter := (r.ticks/reportTicks+i)%r.voters() + 1
		if r.reachable(voter) && r.peers[voter].report.Index >= released {
			r.send(voter, Packet{Note: n})
			return
		}
	}
}

// supply offers what a majority has attested, if this voter's log leads there.
// It need not have executed that itself, so a slow one delays no child.
func (r *voting) supply() (last uint64, seal tree.Seal) {
	if r.tally != nil {
		if a := r.tally.Ahead(); a.Index > r.shown.Index && r.raft.Holds(a.Position) {
			return a.Index, tree.Seal{Index: a.Index, Decided: a.Term, Hash: a.Hash}
		}
	}
	if r.raft.Holds(r.shown.Position) {
		last = r.shown.Index
	}
	return last, tree.Seal{Index: r.shown.Index, Decided: r.shownBy, Hash: r.shown.Hash}
}

// stock spares the leader, if a neighbour can feed the site.
func (r *voting) stock() tree.Stock {
	s := tree.Stock{Path: []string{r.who.Name}, Age: r.World.Elapsed() - r.servedAt, Base: r.raft.Base()}
	s.Last, _ = r.supply()
	for voter, p := range r.peers {
		if r.reachable(voter) && p.report.State == status.Serving && r.File.Voter(voter).Site == r.who.Site {
			s.Reluctant, s.Vacancy = r.raft.Leads(), sooner(s.Vacancy, p.report.Vacancy)
		}
	}
	s.Vacancy = sooner(s.Vacancy, r.own.Vacancy)
	return s
}
