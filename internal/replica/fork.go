package replica

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/rulebook/internal/consensus"
	"example.com/rulebook/internal/machine"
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
	inquiryTicks = 300
	mostSteps    = 20_000
)

const noMajority = "no majority got the same results"

type forks struct {
	forksSeen uint64 // of its own, in this boot
	testifyAt int    // the tick from which it will answer an observer's inquiry

	strikes   int
	struckAt  int    // tick
	forkAt    uint64 // a batch by which the last fork had happened
	pastFork  uint64 // the next state must come from a snapshot at least this new
	forkAlarm string
	inquest   *inquest
	// disputed is what the commands did here that last found no majority. It
	// outlives the state, since the other side of the dispute will ask for it.
	disputed []machine.Step

	stalledAt uint64 // the released batch, while others dispute what follows
	stalled   int    // ticks

	// An operator has chosen this replica's results, where no majority agrees.
	chosen     bool
	chosenFrom uint64 // the batch that the snapshot for the others must reach
}

// Evidence is the record of a fork.
type Evidence struct {
	Replica string    `json:"replica"`
	Time    time.Time `json:"time"`
	Cause   string    `json:"cause"`
	// The fork lies after AgreedThrough, and no later than ExecutedThrough.
	AgreedThrough   uint64 `json:"agreed_through"`
	ExecutedThrough uint64 `json:"executed_through"`
	// FirstDifference is 0 if no witness still remembered those commands. The witness
	// is of the majority, or of the other side if there was no majority.
	FirstDifference uint64   `json:"first_difference"`
	Keys            []string `json:"keys"`
	Witness         string   `json:"witness,omitempty"`
	WitnessKeys     []string `json:"witness_keys,omitempty"`
}

// Inquiry asks a replica what the commands from First to Last did there.
type Inquiry struct {
	First, Last uint64
	// Disputed asks for results that were never released, since no majority agreed.
	Disputed bool `json:",omitempty"`
}

// inquest looks for the first command at which this replica differed.
type inquest struct {
	Evidence
	steps    []machine.Step
	until    int // tick
	disputed bool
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

func (r *Replica) newEvidence(cause string) Evidence {
	return Evidence{
		Replica: r.who.Name, Time: r.Now().UTC(), Cause: cause,
		AgreedThrough: r.released().command, ExecutedThrough: r.head().command,
	}
}

// inquire copies what the suspect commands did here, before the state is freed.
func (r *Replica) inquire(e Evidence) {
	r.World.Do(MachineLane, func() func() {
		steps := r.executor.trace(e.AgreedThrough+1, min(e.ExecutedThrough, e.AgreedThrough+mostSteps))
		return func() {
			if r.inquest != nil {
				r.saveEvidence(r.inquest.Evidence)
			}
			r.inquest = &inquest{Evidence: e, steps: steps, until: r.ticks + inquiryTicks, disputed: e.Cause == noMajority}
			if r.inquest.disputed {
				r.disputed = steps
			}
			r.askWitness()
		}
	})
}

func (r *Replica) pursueInquest() {
	switch q := r.inquest; {
	case q == nil:
	case r.ticks > q.until:
		r.inquest = nil
		r.saveEvidence(q.Evidence)
	case r.ticks%reportTicks == 0:
		r.askWitness()
	}
}

// askWitness asks a replica that has released what we could not. If nobody
// could, it asks each in turn, until one has other results.
func (r *Replica) askWitness() {
	if q := r.inquest; len(q.steps) > 0 {
		released := q.AgreedThrough + 1
		if q.disputed {
			released = 0
		}
		r.role.consult(released, &Note{Inquiry: &Inquiry{q.steps[0].Index, q.steps[len(q.steps)-1].Index, q.disputed}})
	}
}

func (r *Replica) onInquiry(q Inquiry, reply func(*Note)) {
	if at := slices.IndexFunc(r.disputed, func(s machine.Step) bool { return s.Index == q.First }); q.Disputed && at >= 0 {
		reply(&Note{Testimony: r.disputed[at:]})
		return
	}
	if r.tally == nil {
		return
	}
	last := min(q.Last, q.First+mostSteps)
	if !q.Disputed {
		last = min(last, r.released().command)
	}
	r.World.Do(MachineLane, func() func() {
		steps := r.executor.trace(q.First, last)
		return func() { reply(&Note{Testimony: steps}) }
	})
}

func (r *Replica) onTestimony(witness string, theirs []machine.Step) {
	q := r.inquest
	if q == nil || len(q.steps) == 0 || len(theirs) == 0 || theirs[0].Index != q.steps[0].Index {
		return
	}
	for i, ours := range q.steps[:min(len(q.steps), len(theirs))] {
		if ours.Chain != theirs[i].Chain {
			q.FirstDifference, q.Keys = ours.Index, slices.Clone(ours.Keys)
			q.Witness, q.WitnessKeys = witness, theirs[i].Keys
			r.inquest = nil
			r.saveEvidence(q.Evidence)
			return
		}
	}
}

func (r *Replica) saveEvidence(e Evidence) {
	r.World.Do(CompileLane, func() func() {
		path, err := r.Disk.SaveEvidence(e)
		return func() {
			r.Log.Error("evidence of a fork", "first_difference", e.FirstDifference, "keys", e.Keys, "file", path, "error", err)
			if err == nil {
				r.forkAlarm += "; the evidence is in " + path
			}
		}
	})
}
