package order

import "time"

// A Stage is a part of a call's wait at the replica that it came to.
type Stage int

// The stages, in order. docs/monitoring.md says what makes each one slow.
const (
	Admitting Stage = iota // until the loop takes it
	Gathering              // until its parcel first leaves for the leader
	Ordering               // until its batch is in this replica's log
	Queueing               // until the turn that executes it begins
	Executing              // until that turn ends
	Attesting              // until it is answered
	Stages
)

// StageNames has the name of each.
var StageNames = [Stages]string{"admit", "gather", "order", "queue", "execute", "attest"}

// A Timeline follows one bundle through the stages, by the loop's elapsed time. Only a sample of them have one.
type Timeline struct {
	Arrived time.Duration
	ended   [Stages]time.Duration
}

// A Turn is the executing of a batch.
type Turn struct {
	// Logged is when the batch reached this replica's log.
	Logged       time.Duration
	Began, Ended time.Duration
}

// Waits returns the length of each stage, for a bundle that is answered now. They add up to its whole wait.
func (t *Timeline) Waits(now time.Duration) (waits [Stages]time.Duration) {
	t.ended[Attesting] = now
	from := t.Arrived
	for stage, ended := range t.ended {
		waits[stage] = max(ended-from, 0) // the loop reads its clock once for several steps
		from += waits[stage]
	}
	return waits
}

// timelines are those of one parcel.
type timelines []*Timeline

func (list timelines) end(stage Stage, at time.Duration) {
	for _, t := range list {
		t.ended[stage] = at
	}
}

// executed replaces any earlier turn, which has been undone. So an election counts as Ordering.
func (list timelines) executed(turn Turn) {
	list.end(Ordering, turn.Logged)
	list.end(Queueing, turn.Began)
	list.end(Executing, turn.Ended)
}
