package machine

import (
	"fmt"
	"math"

	"example.com/rulebook/internal/machine/codec"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/machine/entry"
	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/machine/table"
)

// A Settler runs steps and calls on copies of entries, with the machine's own code, and changes no state.
// One goroutine uses it. All that it returns is valid until its next use, and while the entries that it was given are.
type Settler struct {
	worker  worker
	entry   entry.Entry
	copies  copies
	encoded []byte
}

// NewSettler returns a settler for the entries of a catalog. It loads a module only when it needs it.
func NewSettler(c *lifecycle.Catalog, l lifecycle.Loader) *Settler {
	m := &Machine{options: Options{Loader: l, OnFailure: func(uint64, string, string, []byte) {}}}
	return &Settler{worker: worker{m: m, catalog: c, settler: settler{machine: m}}}
}

// Close closes its instances.
func (s *Settler) Close() { s.worker.closeInstances() }

// A Failure is what the rules printed in a call or a step that failed.
type Failure struct {
	What    string // such as `timer:renew of "447700900001"`
	Reason  string
	Printed []byte
}

func exportFailures(failures []failure) (all []Failure) {
	for _, f := range failures {
		all = append(all, Failure{f.method, f.reason, f.printed})
	}
	return all
}

// Settled is a copy of an entry, after its steps.
type Settled struct {
	Entry    *entry.Entry // empty if they deleted it; Catalog.TableIn gives the types of its rows
	Record   table.Record // that would store it, unless it is empty
	Log      entry.Log
	Fuel     int64
	Failures []Failure // of the timers and jobs in the log
	// Stuck is set if a conversion failed, or awaits a repair. The entry is then as the steps before that one left it.
	Stuck *Failure
	// CatchingUp says that more timers are due than one command may run. To go on, settle Record.
	CatchingUp bool
}

// Settle takes a copy of a stored entry through the running pass, and the timers that are due by a logged time.
// It does not look past a schedule that holds calls. An error is the host's trouble, or says that the entry is damaged.
func (s *Settler) Settle(stored table.Record, time int64) (Settled, error) {
	w, c := &s.worker, s.worker.catalog
	if behind := entry.Stamp(c.Stamp - stored.Layout); behind > uint32(codec.Flag(c.Migration != nil)) {
		return Settled{}, fmt.Errorf("record %q has the stamp %d, and the others have %d", stored.Key, entry.Stamp(stored.Layout), c.Stamp)
	}
	if c.Holds(time) {
		time = c.Schedule.At - 1
	}
	w.begin(c)
	done, err := w.settle(&s.entry, &stored, c.Now(time))
	if err != nil {
		return Settled{}, err
	}
	result := Settled{Entry: &s.entry, Record: stored, Log: w.log, Fuel: w.fuel, Failures: exportFailures(w.failures), CatchingUp: done.stopped == errCatchingUp}
	if done.changed {
		result.Record.Layout, result.Record.Value = s.entry.Encode(done.stamp, &s.encoded)
	}
	if stuck, ok := done.stopped.(*stuckError); ok {
		result.Stuck = &Failure{stuck.method(), stuck.reason, stuck.printed}
	}
	return result, nil
}

// Called is what a call came to, on copies.
type Called struct {
	Receipt  Receipt // without an index
	Changes  []Change
	Log      entry.Log
	Fuel     int64 // of the call itself
	Failures []Failure
}

// A Change is an entry that a call would store or delete.
type Change struct {
	table.Record
	Exists  bool
	Written bool // by the call itself; otherwise only its steps changed it
}

// Call runs a method of the active version at a logged time, on the stored entries that get returns. No quota bounds it.
func (s *Settler) Call(method string, by, args []byte, time int64, get func(key []byte) (table.Record, bool)) (Called, error) {
	w, o := &s.worker, order{Envelope: command.Envelope{Kind: command.KindCall, By: by, Method: []byte(method), Args: args}, time: time}
	var e execution
	s.copies = copies{get, &w.tx, s.copies.changes[:0]}
	w.tx.reset(w, &s.copies, &o, &e)
	if err := w.call(&o, math.MaxInt64); err != nil {
		return Called{}, err
	}
	w.tx.end(false)
	receipt := Receipt{Version: w.catalog.Active().Number, Time: time, Outcome: e.outcome, Reason: e.reason, Detail: e.detail, Retryable: e.retryable, Reply: e.reply}
	return Called{receipt, s.copies.changes, w.tx.stored, e.fuel, exportFailures(e.failures)}, nil
}

// copies is the store of a Settler's call. Its numbers are positions among the touched entries.
type copies struct {
	get     func(key []byte) (table.Record, bool)
	tx      *transaction
	changes []Change
}

func (c *copies) Get(key []byte) (table.Record, bool, int) {
	stored, found := c.get(key)
	return stored, found, len(c.tx.touched)
}

// Put copies the value, since the transaction encodes its next entry in the same memory.
func (c *copies) Put(number int, value []byte, layout uint32) {
	c.add(number, c.tx.hold(value), layout, true)
}

func (c *copies) Delete(number int) { c.add(number, nil, 0, false) }

func (c *copies) add(number int, value []byte, layout uint32, exists bool) {
	r := &c.tx.touched[number]
	c.changes = append(c.changes, Change{table.Record{Key: r.key, Value: value, Layout: layout}, exists, r.written && c.tx.outcome == OK})
}
