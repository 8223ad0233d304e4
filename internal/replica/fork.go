package replica

import (
	"errors"
	"fmt"
	"time"

	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/replica/consensus"
)

// A replica whose results differ from the majority's has released none of
// them, so it only has to find a right state again. It first replays the log
// from its own snapshot, which a majority attested. If that goes wrong at the
// same place, the fault is in this host, and it waits to copy a snapshot from
// beyond that place. A replica that keeps going wrong stays halted.

const (
	mostStrikes  = 3
	forgetTicks  = int(10 * time.Minute / consensus.TickInterval)
	stalledTicks = 200 // of disputes without a release, before no majority agrees
)

const noMajority = "no majority got the same results"

type forks struct {
	forksSeen uint64 // of its own, in this boot

	strikes   int
	struckAt  int    // tick
	forkAt    uint64 // a batch by which the last fork had happened
	pastFork  uint64 // the next state must come from a snapshot at least this new
	forkAlarm string

	stalledAt uint64 // the released batch, while others dispute what follows
	stalled   int    // ticks

	// An operator has chosen this replica's results, where no majority agrees.
	chosen     bool
	chosenFrom uint64 // the batch that the snapshot for the others must reach
}

// Resolve makes this replica's results the cluster's, where no majority
// agrees. It writes a snapshot that the others then copy. What each replica has
// released, and the log's seals, keep it from contradicting an answer.
func (r *Replica) Resolve() error {
	_, split := r.outOfAction()
	switch {
	case r.raft == nil:
		return r.notVoter()
	case r.anyServing():
		return errors.New("a majority agrees, and is serving: there is nothing to settle")
	case r.broken || !split && !r.split():
		return fmt.Errorf("replica %s has met no fork that it could settle", r.name(r.Self))
	}
	for voter, p := range r.peers {
		switch {
		case p.report == nil:
		case p.report.Chosen && r.reachable(voter):
			return fmt.Errorf("an operator has already chosen replica %s: wait for the others to copy it", r.name(voter))
		case p.report.Index > r.shown.command:
			return fmt.Errorf("replica %s agreed with a majority only through index %d, and %s through %d: choose that one",
				r.name(r.Self), r.shown.command, r.name(voter), p.report.Index)
		}
	}
	r.Log.Warn("an operator chose this replica's results")
	r.halt, r.pastFork, r.chosen, r.chosenFrom = "", 0, true, r.raft.Commit()
	return nil
}

// split reports whether a fork keeps this replica from going on by itself.
func (r *Replica) split() bool {
	return r.pastFork != 0 || r.stalled > stalledTicks || r.halt != "" && r.strikes >= mostStrikes
}

// owesSnapshot reports whether this replica was chosen, has yet to write the
// snapshot for the others, and could do so at the given batch. An earlier one
// may not have met the seal that would prove it wrong.
func (r *Replica) owesSnapshot(index uint64) bool {
	return r.chosen && r.snapshot.Index < r.chosenFrom && index >= r.chosenFrom
}

// checkDisputes gives in to a majority that contradicts us.
func (r *Replica) checkDisputes() {
	if r.tally == nil || r.chosen {
		return
	}
	if voters, index := r.tally.Dispute(); voters >= r.majority() {
		r.diverged(index, fmt.Sprintf("%d voters got other results", voters))
	}
}

// confirm checks a batch just executed against what a majority is known to have
// attested: its seal, and what this boot released before it gave up a state.
func (r *Replica) confirm(s *stop) bool {
	index := s.seal.index
	ok := r.tally.Confirm(index, s.seal.hash, s.Term)
	if ok && s.Position == r.shown.Position {
		index, ok = s.Index, r.tally.Confirm(s.Index, r.shown.Hash, r.shownBy)
	}
	if !ok {
		r.contradicted(index)
	}
	return ok
}

// contradicted gives in to a seal.
func (r *Replica) contradicted(index uint64) {
	r.release()
	r.chosen = false
	r.diverged(index, "a majority had got other results")
}

func (r *Replica) watchForks() {
	if r.forkAlarm != "" && r.halt == "" && r.refusal == nil && r.ticks-r.struckAt > forgetTicks {
		r.strikes, r.forkAlarm = 0, ""
	}
	r.pursueInquest()
	switch {
	case r.tally == nil:
		r.stalled = 0
	case r.chosen:
		r.chosen = r.released().Index < r.chosenFrom
		pending := r.copying || r.view != nil && r.owesSnapshot(r.view.Index)
		r.viewDue = r.viewDue || r.owesSnapshot(r.head().Index) && !pending
	default:
		r.watchStall()
	}
}

// watchStall acts when nobody is outvoted, yet nothing is released. The fault
// may be ours, and a passing one, so it replays once. After that only a newer
// snapshot can help. It counts no strike, or one bad host could halt sound ones.
func (r *Replica) watchStall() {
	released := r.released().Index
	voters, index := r.tally.Dispute()
	if voters == 0 || released != r.stalledAt {
		r.stalledAt, r.stalled = released, 0
		return
	}
	if r.stalled++; r.stalled > stalledTicks && (released >= r.forkAt || r.snapshotSource(min(index, r.forkAt)) != 0) {
		r.noteFork(index, noMajority)
		r.abandonState()
	}
}

// diverged abandons a state that a majority has contradicted by the given batch.
func (r *Replica) diverged(index uint64, cause string) { r.strike(r.noteFork(index, cause)) }

// noteFork keeps the evidence, and returns what happened.
func (r *Replica) noteFork(index uint64, cause string) string {
	r.inquire(r.newEvidence(cause))
	if again := r.released().Index < r.forkAt; again {
		index = min(index, r.forkAt)
		r.pastFork = index
	}
	r.forkAt = index
	return r.raiseAlarm(fmt.Sprintf("its results differed after index %d: %s", r.released().command, cause))
}

// damaged abandons a state whose records no longer match their digest.
func (r *Replica) damaged(damage *machine.Damage) {
	e := r.newEvidence(damage.Error())
	e.Keys = damage.Keys
	r.strike(r.raiseAlarm(fmt.Sprintf("its memory was damaged: %v", damage)))
	r.saveEvidence(e)
}

func (r *Replica) raiseAlarm(what string) string {
	r.forkAlarm, r.struckAt = what+". No client saw a wrong result", r.ticks
	r.forksSeen++
	r.Log.Error("fork", "what", what, "strikes_before", r.strikes)
	return what
}

func (r *Replica) strike(what string) {
	if r.strikes++; r.strikes < mostStrikes {
		r.abandonState()
		return
	}
	r.haltBecause(fmt.Sprintf("it has gone wrong %d times, and last %s. No client saw a wrong result. "+
		"Check this machine and its binary, then start it again", r.strikes, what))
}
