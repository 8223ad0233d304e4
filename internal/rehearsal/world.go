package rehearsal

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/zeebo/xxh3"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/entry"
	"example.com/rulebook/internal/machine/table"
	"example.com/rulebook/internal/rehearsal/past"
	"example.com/rulebook/internal/sandbox"
)

// A world is one course, and the entries as its calls have left them.
// It settles each entry itself before a call gets it, so that what a call changes is known apart from what steps do.
type world struct {
	*runner
	*course
	calls, steps *machine.Settler
	earlier      *machine.Settler // ends the running pass before the next rules come; nil if there is no need
	activated    int64
	usesStuck    bool // a call may replace or delete an entry that the running pass has left stuck
	stretch      *past.Stretch

	records map[string]table.Record // those touched so far
	bytes   int                     // that it has had to keep

	// Of the call in hand.
	time      int64
	absent    []string     // the keys that it found empty
	refusal   string       // why one of its entries cannot be used
	stuck     table.Record // the latest such entry
	usedStuck []string     // the keys of those that it was given
	failure   error
	writes    *xxh3.Hasher
	changes   []change // once it has ended
	events    entry.Events
}

// A change is what a call did to one entry.
type change struct {
	key           string
	before, after table.Record
}

// newWorld returns one that must be opened, and then closed.
func (j *job) newWorld(rules *sandbox.Program, next bool, stretch *past.Stretch) *world {
	w := &world{runner: j.newRunner(), course: j.course(rules, next), activated: j.activated, stretch: stretch, records: map[string]table.Record{}, writes: xxh3.New()}
	w.calls, w.steps = w.settler(w.course), w.settler(w.course)
	w.calls.Watch(w.note)
	w.usesStuck = !j.changesLayouts()
	if next && j.catalog.Migration != nil && !j.request.Repair {
		w.earlier = w.settler(j.course(j.active, false))
	}
	return w
}

// open starts the instances beforehand, since one takes as long as a thousand calls, and must not count as one's cost.
func (w *world) open() error {
	return errors.Join(w.calls.PrepareCalls(), w.steps.PrepareSteps(), cmp.Or(w.earlier, w.steps).PrepareSteps())
}

// An answer is what a call came to.
type answer struct {
	outcome         machine.Outcome
	reason, printed string
	reply           []byte
	fuel            int64
	hash            uint64 // of all this but what was printed, and of the writes and events
}

// forfeit stands for the fuel of a call that the host ended for one of these reasons, which is unknown.
const forfeit = 1_000_000

var interruptions = []string{protocol.TooManyRecords, protocol.BadKey, protocol.RecordTooLarge, protocol.RecordStuck, protocol.CatchingUp}

func (w *world) call(c *past.Call) (answer, error) {
	w.time, w.absent, w.refusal, w.changes = c.Time, w.absent[:0], "", w.changes[:0]
	w.usedStuck = w.usedStuck[:0]
	w.writes.Reset()
	called, err := w.calls.Call(c.Method, []byte(c.Caller), c.Args, c.Time, w.get)
	if err = cmp.Or(w.failure, err); err != nil {
		return answer{}, err
	}
	if w.refusal != "" {
		called = machine.Called{Receipt: machine.Receipt{Outcome: machine.Refused, Reason: w.refusal}}
	}
	a := answerOf(&called)
	if w.events = called.Log.Events(); a.outcome == machine.OK {
		w.commit(&called)
	}
	w.refusal = ""
	w.note([]byte(a.reason), a.reply)
	w.writes.Write(binary.AppendVarint([]byte{byte(a.outcome)}, a.fuel))
	a.hash, w.fuel, w.bytes = w.writes.Sum64(), w.fuel+a.fuel, w.bytes+len(a.reply)
	return a, w.pace()
}

func answerOf(called *machine.Called) answer {
	r := &called.Receipt
	a := answer{outcome: r.Outcome, reason: r.Reason, reply: bytes.Clone(r.Reply), fuel: called.Fuel}
	if a.outcome == machine.Failed && len(called.Failures) > 0 {
		a.printed = firstLine(called.Failures[0].Printed)
	}
	if a.fuel == 0 && slices.Contains(interruptions, a.reason) {
		a.fuel = forfeit
	}
	return a
}

func (w *world) commit(called *machine.Called) {
	for _, key := range w.absent {
		w.keep(key, table.Record{})
	}
	hasParts := w.Active().Description.HasParts() // or the settler has told of every write
	for _, c := range called.Changes {
		key, after := string(c.Key), table.Record{}
		if c.Exists {
			after = table.Record{Key: []byte(key), Value: bytes.Clone(c.Value), Layout: c.Layout}
		}
		if before := w.records[key]; !sameEntry(before, after) {
			w.changes = append(w.changes, change{key, before, after})
		}
		if w.keep(key, after); hasParts {
			w.note(c.Key, c.Value)
		}
	}
	w.writes.Write(called.Log)
}

// get gives the call in hand an entry. If that cannot be used, the call runs on without it, and its answer is thrown away.
func (w *world) get(key []byte) (table.Record, bool) {
	if w.refusal != "" || w.failure != nil {
		return table.Record{}, false
	}
	var r table.Record
	if r, w.refusal, w.failure = w.current(string(key)); w.refusal == protocol.RecordStuck && w.usesStuck {
		w.refusal, w.usedStuck = "", append(w.usedStuck, string(key))
		return w.stuck, true // The machine knows which calls may use it.
	} else if !exists(r) {
		w.absent = append(w.absent, string(key))
	}
	return r, exists(r)
}

// current returns an entry as it is at the time of the latest call, or the reason for which a call on it would be refused.
func (w *world) current(key string) (r table.Record, refusal string, err error) {
	r, touched := w.records[key]
	if !touched {
		if r, refusal, err = w.load(key); refusal != "" {
			return table.Record{}, refusal, nil
		}
	}
	if err != nil || !exists(r) {
		return table.Record{}, "", err
	}
	settled, err := w.settleForCall(w.steps, r, w.time)
	if err == nil && settled.Stuck == nil {
		w.keep(key, settled.Record)
	}
	if err != nil || unfinished(&settled) {
		return table.Record{}, refusalOf(&settled), err
	}
	return settled.Record, "", nil
}

// load returns an entry that no call has touched yet, as the course finds it.
func (w *world) load(key string) (r table.Record, refusal string, err error) {
	r, found := w.stretch.Get([]byte(key))
	if !found {
		return table.Record{}, "", nil
	}
	if r.Key, r.Value = []byte(key), bytes.Clone(r.Value); w.earlier == nil {
		return r, "", nil
	}
	settled, err := w.settleForCall(w.earlier, r, w.activated)
	return settled.Record, refusalOf(&settled), err
}

// settleForCall tries until the keys have caught up, as the real call did, but only while the replay has fuel left.
func (w *world) settleForCall(s *machine.Settler, r table.Record, time int64) (machine.Settled, error) {
	settled, err := w.settle(s, r, time)
	for err == nil && settled.CatchingUp && w.fuel < replayFuel {
		if err = w.pace(); err == nil {
			settled, err = w.settle(s, settled.Record, time)
		}
	}
	if settled.Stuck != nil {
		w.stuck = settled.Record
	}
	return settled, err
}

func refusalOf(s *machine.Settled) string {
	switch {
	case s.Stuck != nil:
		return protocol.RecordStuck
	case s.CatchingUp:
		return protocol.CatchingUp
	}
	return ""
}

func (w *world) keep(key string, r table.Record) {
	const overhead = 64
	old, had := w.records[key]
	if w.records[key], w.bytes = r, w.bytes+len(r.Value)-len(old.Value); !had {
		w.bytes += len(key) + overhead
	}
}

// note adds to the call's hash, unless it should have ended already.
func (w *world) note(a, b []byte) {
	if w.refusal == "" {
		var sums [2 * table.SumBytes]byte
		w.writes.Write(table.Hash(b, 0).Append(table.Hash(a, 0).Append(sums[:0])))
	}
}
