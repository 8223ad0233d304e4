package replica

import (
	"errors"
	"fmt"
	"time"

	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/replica/attest"
)

const (
	// jobBytes keeps one turn of the machine lane to a few milliseconds.
	jobBytes = 64 << 10
	// A batch of a few bytes may hold a sweep step, and what that replaces stays in memory until a later turn settles it.
	jobBatches = 64

	// A command of a few bytes may have a large reply. Those that wait for a majority take
	// this much at most, and the rest are dropped. Small ones are bounded by their number.
	mostReplyBytes, smallReply = 64 << 20, 512
)

// execution is the loop's view of the state machine.
type execution struct {
	executor *executor
	working  bool // the machine lane has a job
	// era counts abandoned states, so that a job begun on one is not taken for
	// progress on the next.
	era int

	// These are nil while there is no state.
	stops []stop // the released batch, then each one executed since
	tally *attest.Tally

	busy    time.Duration // spent executing, in all
	backlog uint64        // the most batches left waiting by a job, since the last report
}

func (r *Replica) released() *stop { return &r.stops[0] }
func (r *Replica) head() *stop     { return &r.stops[len(r.stops)-1] }

// execute gives the machine lane the next stretch of the log.
func (r *Replica) execute(now time.Duration) (wait time.Duration) {
	if r.working || r.tally == nil {
		return 0
	}
	if now < r.restUntil {
		return r.restUntil - now
	}
	rewound := r.rewind()
	head := r.head()
	if head.Index < r.ordered.Base() {
		r.Log.Info("skipping ahead to a snapshot", "from", head.command)
		r.abandonState()
		return 0
	}
	j := job{settle: r.released().command, rewind: head.command, keep: r.modulesInUse(), view: r.viewDue, cue: r.cue}
	// It runs ahead of the commit, while the batches are still being saved. A
	// state from a snapshot can be ahead of the log too, and must wait for it.
	if last := r.ordered.Last(); head.Index < last && r.ordered.Holds(head.Position) {
		j.batches, j.room = r.ordered.Batches(head.Index+1, min(last, head.Index+jobBatches)+1, jobBytes), r.replyRoom()
	}
	if len(j.batches) == 0 && !rewound && !j.view && j.keep == nil {
		return 0
	}
	r.work(func() yield { return r.executor.run(j, r.Programs) }, func(y yield) {
		r.restAfter(now)
		r.onExecuted(y)
	})
	return 0
}

// replyRoom returns what the batches that wait for a majority leave of mostReplyBytes.
func (r *Replica) replyRoom() int {
	room := mostReplyBytes
	for i := 1; i < len(r.stops); i++ {
		room -= r.stops[i].replies
	}
	return room
}

// work runs f on the machine lane, and passes on its yield if the state that
// it belongs to is still wanted.
func (r *Replica) work(f func() yield, then func(yield)) {
	era := r.era
	r.working = true
	r.World.Do(MachineLane, func() func() {
		y := f()
		return func() {
			r.working = false
			if era == r.era {
				then(y)
				return
			}
			if dropScenes(y.stops); y.view != nil {
				y.view.Close()
			}
		}
	})
}

// rewind forgets the executed batches that a new leader has replaced. To replace
// a lost snapshot it goes back to the released state, since nothing later may be
// released until others have copied that.
func (r *Replica) rewind() bool {
	keep, all := len(r.stops), r.viewDue && r.snapshot.Index == 0 && !r.chosen
	for ; keep > 1 && (all || !r.ordered.Holds(r.stops[keep-1].Position)); keep-- {
		for _, p := range r.stops[keep-1].parcels {
			p.receipts = nil
		}
	}
	if keep == len(r.stops) {
		return false
	}
	dropScenes(r.stops[keep:])
	r.stops, r.attested, r.reviewedTerm = r.stops[:keep], attest.Attestation{}, 0
	r.tally.Rewind(r.head().Index)
	if r.view != nil && r.view.Index > r.head().Index {
		r.dropView()
	}
	return true
}

func (r *Replica) onExecuted(y yield) {
	if y.view != nil {
		r.holdView(y.view, r.head())
	}
	if y.halt != nil {
		r.haltBecause(haltReason(y.halt))
		return
	}
	r.busy += y.took
	r.noteHoldUp("executing", y.took)
	for i, s := range y.stops {
		for _, got := range s.receipts {
			if p := r.findParcel(got.parcel); p != nil {
				p.receipts, s.parcels = got.list, append(s.parcels, p)
			}
		}
		r.stops = append(r.stops, s)
		r.tally.Executed(s.Attestation)
		if !r.confirm(&s) {
			dropScenes(y.stops[i+1:])
			return
		}
	}
	r.backlog = max(r.backlog, r.ordered.Last()-min(r.ordered.Last(), r.head().Index))
	r.compile(y.staged)
}

func haltReason(err error) string {
	if halt, ok := errors.AsType[*machine.Halt](err); ok {
		return fmt.Sprintf("it cannot run the command at index %d: %v. Nothing from that index on was applied here. "+
			"Mend this host or install a newer rulebook, and start it again", halt.Index, halt.Cause)
	}
	return fmt.Sprintf("it cannot load its state: %v. Mend this host or install a newer rulebook, and start it again", err)
}

// abandonState gives up the state, and all who wait for it.
func (r *Replica) abandonState() {
	r.era++
	dropScenes(r.stops)
	r.abandonRehearsal("it had to give up its state")
	r.stops, r.tally, r.attested = nil, nil, attest.Attestation{}
	r.dropView()
	r.grantWishes(errors.New("the replica had to give up its state; try another"))
	r.checkHealth()
}
