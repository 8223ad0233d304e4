// Package figures turns a history into waits.
//
// A wait starts when the command was due, not when it was sent, so a stalled
// client or generator lengthens it. It includes every retry, and is infinite if
// there was no answer. A command counts in the window in which it was due.
package figures

import (
	"time"

	"example.com/rulebook/internal/proof/drill/history"
)

// Window is the length of the windows that figures are given for.
const Window = 5 * time.Second

// Waits are those of some commands.
type Waits struct{ Writes, Reads Histogram }

// All returns the waits of writes and reads together.
func (w *Waits) All() *Histogram {
	var all Histogram
	all.Merge(&w.Writes)
	all.Merge(&w.Reads)
	return &all
}

func (w *Waits) add(r *history.Record, wait time.Duration) {
	if r.Op.Kind.ReadOnly() {
		w.Reads.Add(wait)
	} else {
		w.Writes.Add(wait)
	}
}

// Span holds the waits of the commands due from From until To.
type Span struct {
	From, To time.Duration
	Histogram
	longest []time.Duration // by client
}

func (s *Span) add(client uint32, wait time.Duration) {
	s.Add(wait)
	for len(s.longest) <= int(client) {
		s.longest = append(s.longest, 0)
	}
	s.longest[client] = max(s.longest[client], wait)
}

// ServedWithin returns the share of clients that never waited longer than limit.
func (s *Span) ServedWithin(limit time.Duration, clients int) float64 {
	late := 0
	for _, wait := range s.longest {
		countIf(&late, wait > limit)
	}
	return float64(clients-late) / float64(clients)
}

// Tally gathers the figures of one load.
type Tally struct {
	Commands, Unanswered, Refused, Resent, Declined, Failed int
	// Unknown counts the unanswered commands that may have run.
	Unknown int
	// Shed counts the commands that their callers dropped when refused. They have no wait.
	Shed int
	// Refusals counts the refused commands by the code of their last refusal.
	Refusals map[string]int
	// Lag is how long after they were due commands were sent: the generator's own part of the wait.
	Lag Histogram

	seconds []Waits
	due     []int // the commands of each second
	spans   []*Span
	// answers counts those that arrived in each second, by client.
	answers [][]uint32
	// firstDue holds, for each millisecond, the earliest that a command answered in it was due.
	firstDue []time.Duration
}

// NewTally returns a Tally for a load of the given length.
func NewTally(length time.Duration) *Tally {
	seconds := (length + time.Second - 1) / time.Second
	return &Tally{Refusals: map[string]int{}, seconds: make([]Waits, seconds), due: make([]int, seconds), answers: make([][]uint32, seconds)}
}

// Follow returns a Span that later calls of Add fill.
func (t *Tally) Follow(from, to time.Duration) *Span {
	span := &Span{From: from, To: to}
	t.spans = append(t.spans, span)
	return span
}

// Add counts one command of the load.
func (t *Tally) Add(r *history.Record) {
	t.Commands++
	wait := Forever
	if r.Fate.Answered() {
		wait = r.Done - r.Due
		t.noteAnswer(r)
	}
	if len(r.Refusal) > 0 {
		t.Refused++
		t.Refusals[string(r.Refusal)]++
	}
	countIf(&t.Resent, r.Resent)
	countIf(&t.Unknown, r.Fate == history.Unknown)
	countIf(&t.Declined, r.Fate == history.Declined)
	countIf(&t.Failed, r.Fate == history.Failed)
	t.Lag.Add(r.Sent - r.Due)
	if t.due[r.Due/time.Second]++; r.Fate == history.Shed {
		t.Shed++
		return
	}
	countIf(&t.Unanswered, wait == Forever)
	t.seconds[r.Due/time.Second].add(r, wait)
	for _, span := range t.spans {
		if r.Due >= span.From && r.Due < span.To {
			span.add(r.Client, wait)
		}
	}
}

func countIf(counter *int, condition bool) {
	if condition {
		*counter++
	}
}

func (t *Tally) noteAnswer(r *history.Record) {
	slot := int(r.Done / time.Millisecond)
	for len(t.firstDue) <= slot {
		t.firstDue = append(t.firstDue, Forever)
	}
	t.firstDue[slot] = min(t.firstDue[slot], r.Due)
	if second := int(r.Done / time.Second); second < len(t.answers) {
		for len(t.answers[second]) <= int(r.Client) {
			t.answers[second] = append(t.answers[second], 0)
		}
		t.answers[second][r.Client]++
	}
}

// Length is that of the load, rounded up to a second.
func (t *Tally) Length() time.Duration { return time.Duration(len(t.seconds)) * time.Second }

// Between returns the waits of the commands due between two whole seconds.
func (t *Tally) Between(from, to time.Duration) *Waits {
	var sum Waits
	for s := from / time.Second; s < min(to, t.Length())/time.Second; s++ {
		sum.Writes.Merge(&t.seconds[s].Writes)
		sum.Reads.Merge(&t.seconds[s].Reads)
	}
	return &sum
}

// WorstWindow returns the highest write p99 of the windows that overlap the
// time from from until to. Windows start at multiples of step.
func (t *Tally) WorstWindow(from, to, step time.Duration) time.Duration {
	var worst time.Duration
	for at := time.Duration(0); at < min(to, t.Length()); at += step {
		if at+Window > from {
			worst = max(worst, t.Between(at, at+Window).Writes.Percentile(99))
		}
	}
	return worst
}

// LongestSilence returns, to a millisecond, the longest time for which some
// command was waiting and no client got any answer.
func (t *Tally) LongestSilence() time.Duration {
	if t.Unanswered > 0 && len(t.firstDue) == 0 {
		return Forever
	}
	var longest time.Duration
	waitingSince, nextAnswer := Forever, time.Duration(0)
	for slot := len(t.firstDue) - 1; slot >= 0; slot-- {
		if t.firstDue[slot] == Forever {
			continue
		}
		now := time.Duration(slot) * time.Millisecond
		longest = max(longest, nextAnswer-max(now, waitingSince))
		waitingSince, nextAnswer = min(waitingSince, t.firstDue[slot]), now
	}
	return max(longest, nextAnswer-waitingSince)
}
