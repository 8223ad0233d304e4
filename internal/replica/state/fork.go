package state

import (
	"errors"
	"fmt"
	"time"

	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/replica/apply"
	"example.com/rulebook/internal/replica/consensus"
)

const (
	mostStrikes  = 3
	forgetTicks  = int(10 * time.Minute / consensus.TickInterval)
	stalledTicks = 200 // of disputes without a release, before no majority agrees
)

const noMajority = "no majority got the same results"

// Forks repairs a state whose results differ from the majority's.
//
// The replica has released none of those results, so it only has to find a right
// state again. It first replays the log from its own snapshot, which a majority
// attested. If that goes wrong at the same place, the fault is in this host, and it waits
// to copy a snapshot from beyond that place. A replica that keeps going wrong stays halted.
type Forks struct {
	cfg     *Config
	keeper  *Keeper
	Inquest Inquest

	seen     uint64 // of its own, in this boot
	strikes  int
	struckAt int    // tick
	forkAt   uint64 // a batch by which the last fork had happened
	pastFork uint64 // the next state must come from a snapshot at least this new
	alarm    string

	stalledAt uint64 // the released batch, while others dispute what follows
	stalled   int    // ticks
}

// Seen counts this boot's own forks.
func (f *Forks) Seen() uint64 { return f.seen }

// Alarm tells of the last one, for some minutes after it was repaired.
func (f *Forks) Alarm() string { return f.alarm }

// Stalled reports whether disputes have long kept anything from being released.
func (f *Forks) Stalled() bool { return f.stalled > stalledTicks }

// Stranded reports whether only another replica's snapshot can get this one past a fork.
func (f *Forks) Stranded() bool { return f.pastFork != 0 }

// Split reports whether a fork keeps this replica from going on by itself.
func (f *Forks) Split() bool {
	return f.Stranded() || f.Stalled() || f.keeper.Choice.Abstains() || f.keeper.phase == Halted && f.strikes >= mostStrikes
}

// CanResolve says why this voter's results may not be made the cluster's, if they may not.
// What each replica has released, and the log's seals, keep it from contradicting an answer that is remembered.
func (f *Forks) CanResolve(logWorks bool) error {
	roster, agreed := f.cfg.Roster, f.cfg.Applier.Shown().Command
	if roster.AnyServing() {
		return errors.New("a majority agrees, and is serving: there is nothing to settle")
	}
	if _, split := roster.OutOfAction(); !logWorks || !split && !f.Split() {
		return fmt.Errorf("replica %s has met no fork that it could settle", f.cfg.Name)
	}
	for voter, p := range roster.Reporting() {
		switch {
		case p.Report.Chosen && roster.Reachable(voter):
			return fmt.Errorf("an operator has already chosen replica %s: wait for the others to copy it", roster.Name(voter))
		case p.Report.Index > agreed:
			return fmt.Errorf("replica %s agreed with a majority only through index %d, and %s through %d: choose that one",
				f.cfg.Name, agreed, roster.Name(voter), p.Report.Index)
		}
	}
	return nil
}

// CheckDisputes gives in to a majority that contradicts us. Those voters may contradict each other too.
// So after a replay it gives in only once one has released its results, and until then goes on attesting its own.
func (f *Forks) CheckDisputes() {
	if !f.keeper.Live() || f.keeper.Choice.Chosen() {
		return
	}
	voters, index := f.cfg.Applier.Tally().Dispute()
	if voters >= f.cfg.Applier.Tally().Majority() && (f.cfg.Applier.Base().Index >= f.forkAt || f.cfg.Roster.AnyReleased(index)) {
		f.strike(f.note(index, f.Inquest.newEvidence(fmt.Sprintf("%d voters got other results", voters))))
	}
}

// Confirm checks a batch just executed against what a majority is known to have attested: its
// seal, and what this boot released before it gave up a state. If they differ, it says by which batch.
func (f *Forks) Confirm(b *apply.Batch) (index uint64, ok bool) {
	a := f.cfg.Applier
	index, ok = b.Seal.Index, a.Tally().Confirm(b.Seal.Index, b.Seal.Hash, b.Term)
	if ok && b.Position == a.Shown().Position {
		return b.Index, a.Tally().Confirm(b.Index, a.Shown().Hash, a.ShownBy())
	}
	return index, ok
}

// Contradicted gives in to a seal.
func (f *Forks) Contradicted(index uint64) {
	f.strike(f.note(index, f.Inquest.newEvidence("a majority had got other results")))
}

// unreadable gives up a state in which a command of the given batch met a record that does not decode.
// Either a write was miscomputed and has been read before anyone could dispute it, or the record rotted.
func (f *Forks) unreadable(index uint64, halt *machine.Halt) {
	e := f.Inquest.newEvidence(fmt.Sprintf("at index %d, %v", halt.Index, halt.Cause))
	e.ExecutedThrough = halt.Index - 1
	f.strike(f.note(index, e))
}

// Tick takes whether the replica serves.
func (f *Forks) Tick(serving bool) {
	if f.alarm != "" && serving && f.cfg.Loop.Ticks()-f.struckAt > forgetTicks {
		f.strikes, f.alarm = 0, ""
	}
	f.Inquest.pursue()
	if f.keeper.Choice.tick(serving); f.keeper.Live() && !f.keeper.Choice.Chosen() {
		f.watchStall()
	} else {
		f.stalled = 0
	}
}

// watchStall acts when nobody is outvoted, yet nothing is released. The fault
// may be ours, and a passing one, so it replays once. After that only a newer
// snapshot can help. It counts no strike, or one bad host could halt sound ones.
func (f *Forks) watchStall() {
	released := f.cfg.Applier.Base().Index
	voters, index := f.cfg.Applier.Tally().Dispute()
	if voters == 0 || released != f.stalledAt {
		f.stalledAt, f.stalled = released, 0
		return
	}
	if f.stalled++; !f.Stalled() {
		return
	}
	if _, newer := f.keeper.source(min(index, f.forkAt)); released >= f.forkAt || newer != 0 {
		f.stalled = 0 // the replay may end the dispute, so it is too soon to call for an operator
		f.note(index, f.Inquest.newEvidence(noMajority))
		f.keeper.abandon(Empty)
	}
}

// note keeps the evidence of a fork that had happened by the given batch, and returns what happened.
func (f *Forks) note(index uint64, e Evidence) string {
	released := f.cfg.Applier.Base()
	f.Inquest.open(e)
	if again := released.Index < f.forkAt; again {
		index = min(index, f.forkAt)
		f.pastFork = index
	}
	f.forkAt = index
	return f.raiseAlarm(fmt.Sprintf("its results differed after index %d: %s", released.Command, e.Cause))
}

// damaged abandons a state whose records no longer match their digest.
func (f *Forks) damaged(damage *machine.Damage) {
	e := f.Inquest.newEvidence(damage.Error())
	e.Keys = damage.Keys
	f.strike(f.raiseAlarm(fmt.Sprintf("its memory was damaged: %v", damage)))
	f.Inquest.save(e)
}

func (f *Forks) raiseAlarm(what string) string {
	f.alarm, f.struckAt = what+". No client saw a wrong result", f.cfg.Loop.Ticks()
	f.seen++
	f.cfg.Loop.Log.Error("fork", "what", what, "strikes_before", f.strikes)
	return what
}

func (f *Forks) strike(what string) {
	f.keeper.Choice.withdraw(what)
	if f.strikes++; f.strikes < mostStrikes {
		f.keeper.abandon(Empty)
		return
	}
	f.keeper.Halt(fmt.Sprintf("it has gone wrong %d times, and last %s. No client saw a wrong result. "+
		"Check this machine and its binary, then start it again", f.strikes, what))
}
