package rerate

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math/big"
	"slices"

	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/entry"
	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/machine/table"
)

// A key is owed its gap: what it would have of the total that refunds pay, less what it has.
// The gap at the end is the whole overcharge only if none of it has left the key on the way, as it does when a whole balance is paid out or moved.
// So whenever a gap falls, the command is run once more, under the other rules and on the real entries.
// What that gives is the effect of the other prices. The rest comes from the entries' differences, and has left the key.
//
// Such a key is in doubt, and so is each key that a call changes otherwise because of one in doubt. Both note how much has moved,
// so the refunds and the amounts in doubt add up to the overcharge.

// A pair is one key's entry in both courses.
type pair struct{ would, actual table.Record }

func (p pair) alike() bool { return same(p.would, p.actual) }

// defaultTotal is the one that refunds pay, unless the options name another, or the rules have only one.
const defaultTotal = "money"

// paidTotal returns the position of the total that refunds pay, or -1.
func (o *Options) paidTotal(totals []string) int {
	if o.Total == "" && len(totals) == 1 {
		return 0
	}
	return slices.Index(totals, cmp.Or(o.Total, defaultTotal))
}

// A gauge measures gaps, and keeps its first error. A gap that cannot be counted is 0.
type gauge struct {
	*worker
	uncounted bool
	err       error
}

func (g *gauge) owed(p pair) *big.Int {
	if p.alike() || g.course.paid == nil {
		return new(big.Int)
	}
	gap, err := g.gap(p.would, p.actual, g.course.paid)
	if _, failed := errors.AsType[*uncounted](err); failed {
		g.uncounted = true
		return new(big.Int)
	}
	g.err = cmp.Or(g.err, err)
	return &gap[0]
}

// loss returns how much of a gap has left a key, or nil. onReal gives what the other rules make of the real entry.
// Where no total can tell, it notes whether anything may have left.
func (g *gauge) loss(st *state, from, to pair, onReal func() table.Record, cause func() string) (lost *big.Int) {
	if from.alike() {
		return nil
	}
	g.uncounted = false
	// A gap below zero matters only to the amount in doubt. It may be a refund that was paid after what it was for had left.
	before := g.owed(from)
	if sign := before.Sign(); (sign > 0 || sign < 0 && st.inDoubt()) && before.Cmp(g.owed(to)) == sign {
		if left := g.owed(pair{to.would, onReal()}); before.Cmp(left) == sign && !g.uncounted {
			lost = before.Sub(before, left)
		}
	}
	blind := (g.course.blind || g.uncounted) && !g.AsSent && st.pastOrNone().unmeasured == nil
	if blind && g.narrows(from, to) && g.narrows(from, pair{to.would, onReal()}) {
		u := &unmeasured{reason: cause() + " may have taken away what it was owed, and the rules then had no total to tell how much"}
		if !g.uncounted {
			u.totals = g.course.paid
		}
		st.amend(func(h *history) { h.unmeasured = u })
	}
	return lost
}

// unmeasured is a doubt that stands unless refunds turn out to pay a total that was measured at the time.
type unmeasured struct {
	reason string
	totals []string
}

func (s *state) noteMoved(amount *big.Int) {
	s.amend(func(h *history) { h.moved = *new(big.Int).Add(&h.moved, amount) })
}

func (s *state) lose(amount *big.Int, cause string) {
	s.suspect("%s would have taken %v more from it, so a refund of the rest may not be all that it is owed", cause, amount)
	s.noteMoved(amount)
}

// traceEvent follows the gaps through the event in hand: through each key's steps, and then through the call, if that ran in both courses.
func (k *worker) traceEvent(called bool) error {
	g, e := gauge{worker: k}, k.event
	for i := range k.slots {
		s := &k.slots[i]
		from, to := s.settled, pair{s.would, s.After}
		if !s.Wrote && same(s.before, s.would) || !k.course.hasSteps(s.before, e.time) && !k.course.hasSteps(s.Before, e.time) {
			continue
		}
		if e.method != nil {
			to = g.settled(from, k.until())
		}
		s.settled = to
		g.traceSteps(&s.state, from, to, k.until(), e.index)
	}
	if called {
		g.traceCall()
	}
	return g.err
}

func (g *gauge) settledOne(course int, r table.Record, until lifecycle.Instant) table.Record {
	r, err := g.settle(course, r, until, new(state))
	g.err = cmp.Or(g.err, err)
	return r
}

func (g *gauge) settled(p pair, until lifecycle.Instant) pair {
	return pair{g.settledOne(other, p.would, until), g.settledOne(real, p.actual, until)}
}

// traceSteps also looks for steps that took another turn and emitted nothing to show it.
func (g *gauge) traceSteps(st *state, from, to pair, until lifecycle.Instant, index uint64) {
	if c := g.course.catalogs[real]; c.Converting() && (c.AwaitsPass(from.would.Layout) || c.AwaitsPass(from.actual.Layout)) {
		from = g.settled(from, lifecycle.Instant{}) // A conversion may change a total's unit.
	}
	if same(from.would, to.would) && same(from.actual, to.actual) {
		return
	}
	turns := g.turns(from, to, until)
	if turns == nil && from.alike() && to.alike() {
		return
	}
	cause := func() string { return fmt.Sprintf("by index %d, its timers or a job", index) }
	onReal := func() table.Record { return g.settledOne(other, from.actual, until) }
	if turns != nil {
		g.traceTurns(st, turns, until, cause)
	} else if lost := g.loss(st, from, to, onReal, cause); lost != nil {
		st.lose(lost, cause())
	}
	if g.sameParts(from) && !g.sameParts(to) {
		st.suspect("%s would have left it other tables or timers", cause())
	}
	if st.inDoubt() || st.pastOrNone().ifOwed != "" {
		return
	}
	was, would := g.owed(pair{to.actual, from.actual}), g.owed(pair{to.would, from.would})
	if was.Sign() == 0 && would.Sign() < 0 {
		st.amend(func(h *history) { h.ifOwed = cause() + " would have charged it, and really did not" })
	} else if was.Cmp(would) < 0 && g.owed(from).Sign() < 0 && g.owed(pair{to.would, onReal()}).Cmp(g.owed(from)) > 0 {
		st.amend(func(h *history) { h.ifOwed = cause() + " took more from it only because it had too much" })
	}
}

// sameParts reports whether two entries have rows of the same tables, and the same timers set.
func (g *gauge) sameParts(p pair) bool {
	var a, b entry.Entry
	g.decode(&a, p.would)
	g.decode(&b, p.actual)
	return slices.EqualFunc(a.Rows, b.Rows, func(x, y entry.Row) bool { return x.Table == y.Table }) &&
		slices.EqualFunc(a.Timers, b.Timers, func(x, y entry.Timer) bool { return x.ID == y.ID })
}

func (g *gauge) decode(e *entry.Entry, r table.Record) {
	if r.Key != nil {
		g.err = cmp.Or(g.err, g.course.catalogs[real].Decode(e, r))
	}
}

// traceCall goes by positions, since running the call again may add slots.
func (g *gauge) traceCall() {
	e, used := g.event, len(g.slots)
	cause := func() string { return fmt.Sprintf("%s at index %d", e.method.Name, e.index) }
	var results []table.Record
	onReal := func(i int) table.Record {
		if results == nil {
			results, _ = g.rerun(other, realEntry)
		}
		return results[i]
	}
	var losers []int
	for i := range used {
		s := g.slots[i]
		if !s.Wrote && !s.written {
			continue
		}
		to := pair{s.would, s.After}
		lost := g.loss(&s.state, s.settled, to, func() table.Record { return onReal(i) }, cause)
		if lost != nil && (lost.Sign() < 0 || !g.isPrice(i, onReal(i))) {
			s.lose(lost, cause())
			losers = append(losers, i)
		}
		if g.course.replaced && !s.inDoubt() && to.alike() && g.empties(s.settled.actual, to.actual) && g.repliesOtherwise() {
			s.suspect("%s emptied it, and would have replied otherwise", cause())
		}
		g.slots[i].state = s.state
	}
	for i := 0; losers != nil && i < used; i++ { // Those that are not in doubt yet get their share from spread.
		if s := g.slots[i]; s.inDoubt() && (s.Wrote || s.written) && !slices.Contains(losers, i) {
			g.slots[i].noteMoved(new(big.Int).Sub(g.owed(s.settled), g.owed(pair{s.would, onReal(i)})))
		}
	}
	g.spread(cause)
}

func realEntry(s *slot) table.Record { return s.settled.actual }

// isPrice reports whether a slot's gap has fallen only because its subscriber has really paid too little for this call. No other key may have gained.
// It tries a refund just before the call. That comes through whole if the gap had no part, as when a reservation had fixed a price that was too low.
// If the real entry had run dry, the call takes some of the refund, which the real entry must then have booked as unpaid.
func (g *gauge) isPrice(i int, onReal table.Record) bool {
	for j, s := range g.slots {
		if j != i && g.owed(pair{s.would, s.After}).Cmp(g.owed(s.settled)) > 0 {
			return false
		}
	}
	s := g.slots[i]
	owed := g.owed(s.settled)
	refund := Refund{Account: string(s.Key), Amount: owed, Incident: "trial"}
	refunded, refusal, err := g.tryRefund(refund, g.event.by, g.event.time, func(key []byte) table.Record {
		if bytes.Equal(key, s.Key) {
			return s.settled.actual
		}
		return table.Record{}
	})
	if g.err = cmp.Or(g.err, err); refusal != "" || refunded.Key == nil || !g.closesGap(s.settled, refunded, owed) {
		return false
	}
	results, _ := g.rerun(other, func(t *slot) table.Record {
		if bytes.Equal(t.Key, s.Key) {
			return refunded
		}
		return t.settled.actual
	})
	taken := new(big.Int).Sub(owed, g.owed(pair{results[i], onReal}))
	credited := g.owed(pair{onReal, s.settled.actual}).Sign() > 0 // as by paying a bill, which leaves nothing unpaid
	return taken.Sign() == 0 || !credited && g.booksShortfall(pair{refunded, s.settled.actual}, pair{results[i], onReal}, taken)
}

// traceRefund looks for a refund that went to another field than the gap. The two then only cancel out, and the gap opens again if the refund is paid out.
func (k *worker) traceRefund(s *slot, incident string) error {
	g := gauge{worker: k}
	if amount := g.owed(pair{s.After, s.settled.actual}); amount.Sign() > 0 && !g.closesGap(s.settled, s.After, amount) {
		s.amend(func(h *history) {
			h.ifOwed = "the refund " + incident + " went to another field than the one that was short, and may be all that it is owed"
		})
	}
	return g.err
}

// empties reports whether an entry has been deleted, or has lost all that it had of the total.
func (g *gauge) empties(before, after table.Record) bool {
	return before.Key != nil && (after.Key == nil || g.owed(pair{would: after}).Sign() == 0 && g.owed(pair{would: before}).Sign() > 0)
}

// repliesOtherwise reports whether the other prices change the reply, which may be all that tells what an emptied key was paid.
func (g *gauge) repliesOtherwise() bool {
	_, was := g.rerun(real, realEntry)
	_, would := g.rerun(other, realEntry)
	return !bytes.Equal(was.Reply, would.Reply)
}

// spread casts doubt on each key that the call changes otherwise because of a key in doubt. It needs no totals.
// A transfer of a stated amount spreads none. If it did, a few busy keys would spread doubt to most others.
func (g *gauge) spread(cause func() string) {
	g.spreadFrom(func(s *slot) bool { return s.inDoubt() }, func(heir, source *slot, without table.Record) {
		heir.notes = &notes{spread: true, doubt: fmt.Sprintf("%s would have changed it otherwise, and also used %q, which is in doubt", cause(), source.Key)}
		heir.noteMoved(g.owed(pair{without, heir.would}))
	})
	g.spreadFrom(func(s *slot) bool { return s.past != nil && s.past.unmeasured != nil }, func(heir, source *slot, _ table.Record) {
		u := unmeasured{fmt.Sprintf("%s may have passed to it what %q was owed", cause(), source.Key), source.past.unmeasured.totals}
		heir.amend(func(h *history) { h.unmeasured = &u })
	})
}

// spreadFrom gives mark each unmarked slot that would have ended otherwise if the marked ones had been real, and how.
func (g *gauge) spreadFrom(marked func(*slot) bool, mark func(heir, source *slot, without table.Record)) {
	used := len(g.slots)
	if used < 2 {
		return
	}
	source := slices.IndexFunc(g.slots, func(s slot) bool { return marked(&s) && !s.settled.alike() })
	if source < 0 || !slices.ContainsFunc(g.slots, func(s slot) bool { return (s.Wrote || s.written) && !marked(&s) }) {
		return
	}
	results, _ := g.rerun(other, func(s *slot) table.Record {
		if marked(s) {
			return s.settled.actual
		}
		return s.settled.would
	})
	for i := range used {
		if s := &g.slots[i]; (s.Wrote || s.written) && !marked(s) && !same(results[i], s.would) {
			mark(s, &g.slots[source], results[i])
		}
	}
}

// rerun runs the call in hand under one course's rules, on the entries that pick gives. It returns what each slot would then hold, and stores nothing.
func (g *gauge) rerun(course int, pick func(*slot) table.Record) ([]table.Record, machine.Receipt) {
	e := g.event
	called, err := g.settlers[course].Call(e.method.Name, e.by, e.args, e.time, func(key []byte) (r table.Record, found bool) {
		if len(key) > 0 {
			r = pick(g.slot(key))
		}
		return r, r.Key != nil
	})
	g.err = cmp.Or(g.err, err)
	results := make([]table.Record, len(g.slots))
	for i := range g.slots {
		results[i] = g.changed(called.Changes, g.slots[i].Key, pick(&g.slots[i]))
	}
	called.Receipt.Reply = g.hold(called.Receipt.Reply)
	return results, called.Receipt
}

// changed returns a key's entry after a call, given the one before.
func (k *worker) changed(changes []machine.Change, key []byte, r table.Record) table.Record {
	for _, c := range changes {
		if bytes.Equal(c.Key, key) {
			if r = (table.Record{}); c.Exists {
				r = k.holdRecord(key, c.Record)
			}
		}
	}
	return r
}
