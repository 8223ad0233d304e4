package rehearsal

import (
	"bytes"
	"encoding/binary"
	"errors"

	"github.com/zeebo/xxh3"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/table"
	"example.com/rulebook/internal/rehearsal/past"
	"example.com/rulebook/internal/sandbox"
	"example.com/rulebook/internal/schema"
)

// A world is one version of the rules, and the records as its calls have left them.
// It answers as the machine would, and a test holds it to that.
type world struct {
	*runner
	description *schema.Description
	rules       *sandbox.Instance
	conversions []conversion
	stretch     *past.Stretch

	records map[string][]byte // those touched so far, converted; nil if there is none
	bytes   int               // that it has had to keep

	// Of the call in hand.
	touched map[string][]byte
	writes  *xxh3.Hasher
	changes []change // once it has ended, in no order
}

// A change is what a call did to one record. Either value is nil if there was no record.
type change struct {
	key           string
	before, after []byte
}

// newWorld returns one that must be opened, and then closed.
func (j *job) newWorld(rules *sandbox.Program, next bool, stretch *past.Stretch, activated int64) *world {
	return &world{
		runner: j.newRunner(), description: rules.Description(), conversions: j.conversions(rules, next, activated),
		stretch: stretch, records: map[string][]byte{}, touched: map[string][]byte{}, writes: xxh3.New(),
	}
}

// open starts every instance beforehand, since one takes as long as a thousand calls, and must not count as one's cost.
func (w *world) open(rules *sandbox.Program) (err error) {
	w.rules, err = w.start(rules)
	for i := 0; i < len(w.conversions) && err == nil; i++ {
		w.conversions[i].instance, err = w.start(w.conversions[i].program)
	}
	return err
}

// An answer is what a call came to.
type answer struct {
	outcome         machine.Outcome
	reason, printed string
	reply           []byte
	fuel            int64
	hash            uint64 // of all this but what was printed, and of the writes
}

// interruption ends a call before the rules do.
type interruption struct {
	outcome machine.Outcome
	reason  string
}

func (i *interruption) Error() string { return i.reason }

func (w *world) call(c *past.Call) (answer, error) {
	clear(w.touched)
	w.writes.Reset()
	w.changes = w.changes[:0]
	a, err := w.run(c)
	if stop, ok := errors.AsType[*interruption](err); ok {
		const forfeit = 1_000_000 // what it had burnt is unknown
		a, err = answer{outcome: stop.outcome, reason: stop.reason, fuel: forfeit}, nil
	} else if errors.Is(err, sandbox.ErrBadArguments) {
		a, err = answer{outcome: machine.Refused, reason: protocol.BadArguments}, nil
	}
	if err != nil {
		return a, err
	}
	if a.outcome == machine.OK {
		for key, value := range w.touched {
			if before := w.records[key]; !sameRecord(before, value) {
				w.changes = append(w.changes, change{key, before, value})
			}
			w.keep(key, value)
		}
	}
	w.note([]byte(a.reason), a.reply)
	w.writes.Write(binary.AppendVarint([]byte{byte(a.outcome)}, a.fuel))
	a.hash, w.fuel, w.bytes = w.writes.Sum64(), w.fuel+a.fuel, w.bytes+len(a.reply)
	return a, w.pace()
}

// sameRecord tells a record of no bytes from none at all.
func sameRecord(a, b []byte) bool { return (a == nil) == (b == nil) && bytes.Equal(a, b) }

// current returns a record as it is between calls.
func (w *world) current(key string) (value []byte, stuck bool, err error) {
	if value, ok := w.records[key]; ok {
		return value, false, nil
	}
	value, err = w.load([]byte(key))
	if _, stuck = errors.AsType[*interruption](err); stuck {
		err = nil
	}
	return value, stuck, err
}

func (w *world) run(c *past.Call) (answer, error) {
	method, ok := w.description.Method(c.Method)
	if !ok {
		return answer{outcome: machine.Refused, reason: protocol.UnknownMethod}, nil
	}
	result, err := w.rules.Call(method, []byte(c.Caller), c.Args, c.Time, w)
	a := answer{reason: result.Reason, fuel: result.Fuel}
	switch {
	case result.Outcome == sandbox.Failed:
		a.outcome, a.printed = machine.Failed, firstLine(result.Printed)
	case int64(len(result.Reply)) > w.limits.ReplyBytes:
		a.outcome, a.reason = machine.Failed, protocol.ReplyTooLarge
	case result.Outcome == sandbox.Declined:
		a.outcome, a.reply = machine.Declined, bytes.Clone(result.Reply)
	default:
		a.reply = bytes.Clone(result.Reply)
	}
	return a, err
}

func (w *world) keep(key string, value []byte) {
	const overhead = 64
	old, had := w.records[key]
	if w.records[key], w.bytes = value, w.bytes+len(value)-len(old); !had {
		w.bytes += len(key) + overhead
	}
}

// Get implements sandbox.Records.
func (w *world) Get(key []byte) ([]byte, bool, error) {
	value, ok := w.touched[string(key)]
	if ok {
		return value, value != nil, nil
	}
	if int64(len(w.touched)) == w.limits.Touches {
		return nil, false, &interruption{machine.Failed, protocol.TooManyRecords}
	}
	value, ok = w.records[string(key)]
	if !ok {
		var err error
		if value, err = w.load(key); err != nil {
			return nil, false, err
		}
	}
	w.touched[string(key)] = value
	return value, value != nil, nil
}

// load returns a record that no call has touched yet, in the layout of the rules.
func (w *world) load(key []byte) ([]byte, error) {
	r, found := w.stretch.Get(key)
	if !found {
		return nil, nil
	}
	for i := range w.conversions {
		if result, err := w.convert(&w.conversions[i], &r); err != nil {
			return nil, err
		} else if result.Outcome != sandbox.OK {
			return nil, &interruption{machine.Refused, protocol.RecordStuck}
		}
	}
	value := append([]byte{}, r.Value...)
	w.keep(string(key), value)
	return value, nil
}

// Put implements sandbox.Records.
func (w *world) Put(key, value []byte) error {
	switch {
	case len(key) == 0 || int64(len(key)) > w.limits.KeyBytes:
		return &interruption{machine.Failed, protocol.BadKey}
	case int64(len(value)) > w.limits.RecordBytes:
		return &interruption{machine.Failed, protocol.RecordTooLarge}
	}
	return w.write(key, append([]byte{}, value...))
}

// Delete implements sandbox.Records.
func (w *world) Delete(key []byte) error { return w.write(key, nil) }

func (w *world) write(key, value []byte) error {
	_, _, err := w.Get(key)
	w.touched[string(key)] = value
	w.note(key, value)
	return err
}

// note adds to the call's hash.
func (w *world) note(a, b []byte) {
	var sums [2 * table.SumBytes]byte
	w.writes.Write(table.Hash(b, 0).Append(table.Hash(a, 0).Append(sums[:0])))
}
