package replica

import (
	"slices"
	"time"

	"example.com/rulebook/internal/machine"
)

const (
	inquiryTicks = 300
	mostSteps    = 20_000
)

// inquests find where a fork began, by comparing each command's effects with
// a witness's. They only make evidence: the repair does not wait for them.
type inquests struct {
	inquest *inquest // nil unless one is open
	// disputed is what the commands did here that last found no majority. It
	// outlives the state, since the other side of the dispute will ask for it.
	disputed  []machine.Step
	testifyAt int // the tick from which it will answer an observer's inquiry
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
