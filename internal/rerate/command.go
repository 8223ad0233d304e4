package rerate

import (
	"bytes"
	"cmp"
	"fmt"
	"math/big"
	"slices"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/entry"
	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/machine/table"
)

// A worker runs events in the other course.
type worker struct {
	*World
	settlers [2]*machine.Settler // for each course
	counters map[counting]*machine.Counter
	read     *machine.Machine
	reader   *machine.Reader // of that

	// These are of one try at a chunk.
	try    int
	looked bool // for a stray
	spoilt bool // by one that it could not read, or did not hold
	err    error
	counts counts
	arena

	event *event
	slots []slot
	text  []byte
	entry entry.Entry
	share big.Int
	_     [64]byte // keeps two workers out of one cache line
}

// A slot is a key that the event in hand uses, in either course.
type slot struct {
	*machine.Image
	state
	shard         *shard // nil for a stray that this worker does not hold
	found         bool   // in that
	before, would table.Record
	settled       pair // before the call, and after any steps
	met, written  bool // by the call in the other course
}

func (k *worker) begin(try int) {
	k.try, k.looked, k.spoilt, k.err, k.counts = try, false, false, nil, counts{}
	k.reset()
}

func (k *worker) run(e *event) {
	if k.err == nil {
		if err := k.follow(e); err != nil {
			k.err = fmt.Errorf("at index %d: %w", e.index, err)
		}
	}
}

// follow does in the other course what an event did in the real one.
func (k *worker) follow(e *event) error {
	k.event, k.slots = e, k.slots[:0]
	leftOut := e.method != nil && slices.Contains(k.Without, e.method.Name)
	matters := k.course.replaced || leftOut
	for i := range e.images {
		s := k.open(&e.images[i])
		matters = matters || !s.zero() || s.Wrote && k.course.awaitsReplacedSteps(s.Before)
	}
	account, refund := k.refundIn(e)
	if !matters && refund == nil {
		return nil
	}
	takenOff, watched := refund != nil && refund.takenOff, k.course.watched()
	if takenOff {
		watched = 0
	}
	k.noteSteps(real, e.log)
	runs := e.method != nil && (e.ok() || k.AsSent) && !takenOff && !leftOut
	var receipt machine.Receipt
	var err error
	if runs {
		receipt, err = k.call()
	}
	if err = cmp.Or(err, k.keepUp()); err != nil {
		return err
	}
	if k.Flows && k.course.replaced {
		err = k.countFlows(runs)
	}
	if runs {
		k.judge(&receipt)
	}
	err = cmp.Or(err, k.traceEvent(runs && e.ok() && receipt.Outcome == machine.OK))
	if refund != nil {
		err = cmp.Or(err, k.notePaid(account, refund))
	}
	for i := range k.slots {
		if s := &k.slots[i]; s.shard != nil {
			err = cmp.Or(err, k.enter(watched, &s.state, s.before, s.Before, k.report.FlowTotals))
			if s.set(s.would, s.After); s.found || !s.zero() {
				s.shard.put(s.Key, s.state)
			}
		}
	}
	return err
}

// open adds a slot, which is valid until the next is added.
func (k *worker) open(image *machine.Image) *slot {
	k.slots = append(k.slots, slot{Image: image})
	s, shard := &k.slots[len(k.slots)-1], shardOf(image.Key)
	if k.try > sharedTries || slices.Contains(k.event.shards, shard) {
		s.shard = &k.shards[shard]
		s.state, s.found = s.shard.get(image.Key)
	} else {
		k.spoilt = true
	}
	s.before = s.record(image.Key, image.Before)
	s.would, s.settled = s.before, pair{s.before, image.Before}
	return s
}

// slot finds a key's slot, and adds one if the real command did not use it.
func (k *worker) slot(key []byte) *slot {
	for i := range k.slots {
		if bytes.Equal(k.slots[i].Key, key) {
			return &k.slots[i]
		}
	}
	e := k.event
	i := slices.IndexFunc(e.strays, func(image machine.Image) bool { return bytes.Equal(image.Key, key) })
	if k.looked = true; k.try == blind {
		k.spoilt = true
		return k.open(&machine.Image{Key: bytes.Clone(key)})
	}
	if i < 0 {
		key, r := append([]byte{}, key...), k.realAt(key, e.index)
		if r.Key != nil {
			r.Key, r.Value = key, bytes.Clone(r.Value)
		}
		i, e.strays = len(e.strays), append(e.strays, machine.Image{Key: key, Before: r, After: r})
	}
	return k.open(&e.strays[i])
}

func (k *worker) get(key []byte) (table.Record, bool) {
	if len(key) == 0 { // which no entry has, and no image names
		return table.Record{}, false
	}
	s := k.slot(key)
	s.met = true
	return s.would, s.would.Key != nil
}

// call runs the event's call. If its keys have too many steps to run first, it tries again, as a client would.
func (k *worker) call() (machine.Receipt, error) {
	for e := k.event; ; {
		called, err := k.settlers[other].Call(e.method.Name, e.by, e.args, e.time, k.get)
		if err != nil {
			return called.Receipt, err
		}
		k.noteSteps(other, called.Log)
		for i := range called.Changes {
			c := &called.Changes[i]
			s := k.slot(c.Key)
			if s.would, s.written = (table.Record{}), c.Written; c.Exists {
				s.would = k.holdRecord(s.Key, c.Record)
			}
		}
		if r := called.Receipt; r.Outcome != machine.Refused || r.Reason != protocol.CatchingUp || len(called.Changes) == 0 {
			return r, nil
		}
	}
}

// until returns the instant up to which the event in hand runs steps.
func (k *worker) until() lifecycle.Instant {
	if k.event.swept {
		return lifecycle.Instant{}
	}
	return k.course.catalogs[other].Now(k.event.time)
}

// keepUp runs the steps of each entry that the real command stored, unless the call has.
func (k *worker) keepUp() error {
	settler := k.settlers[other]
	settler.BeginCommand()
	for i := range k.slots {
		if s := &k.slots[i]; s.Wrote && !s.met && s.would.Key != nil {
			settled, log, err := settler.SettleInCommand(s.would, k.until())
			if err != nil {
				return err
			}
			s.would = k.holdRecord(s.Key, settled)
			k.noteSteps(other, log)
		}
	}
	return nil
}

// settle runs all of an entry's steps that are due by an instant, and notes them.
func (k *worker) settle(course int, r table.Record, until lifecycle.Instant, st *state) (table.Record, error) {
	for settler := k.settlers[course]; r.Key != nil; {
		settler.BeginCommand()
		settled, log, err := settler.SettleInCommand(r, until)
		if err != nil || same(settled, r) {
			return r, err
		}
		for step := range log.Steps() {
			k.noteStep(course, &step, st)
		}
		r = k.holdRecord(r.Key, settled)
	}
	return r, nil
}

func (k *worker) noteSteps(course int, log entry.Log) {
	if len(log) == 0 {
		return
	}
	for step := range log.Steps() {
		k.noteStep(course, &step, &k.slot(step.Key).state)
	}
}
