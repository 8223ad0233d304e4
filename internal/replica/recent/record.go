package recent

import (
	"bytes"
	"encoding/binary"
	"time"

	"example.com/rulebook/api/feed"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/entry"
	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/replica/wire"
)

// A record is one write. It leaves out what it shares with the one before it in its block:
//
//	record = flags, index step, [time step], [version], [caller], [reason], method, args, reply, count, key..., [log]
//	key    = length, then 1 + where it begins in the args, or 0 and its bytes
//
// The log has its steps and events, as the machine encoded them. A command that has only those has the outcome noCall.
const (
	outcomeBits = 3
	newTime     = 1 << (iota + 1)
	newVersion
	newCaller
	hasReason
	hasLog
)

// noCall is an outcome that no write has.
const noCall = machine.Refused

// keysWithin is how far into the arguments a key is looked for.
const keysWithin = 128

// context is what a record inherits.
type context struct {
	index   uint64
	time    int64
	version uint32
	caller  []byte
	vague   bool // the next record must not inherit the time, the version or the caller
}

// append encodes a write, and becomes the context of the next.
func (c *context) append(b []byte, r *machine.Receipt, w *machine.Written, log entry.Log) []byte {
	flags := len(b)
	b = binary.AppendUvarint(append(b, byte(r.Outcome)), r.Index-c.index)
	if c.vague || r.Time != c.time {
		b[flags] |= newTime
		b = binary.AppendUvarint(b, uint64(r.Time-c.time))
	}
	if c.vague || r.Version != c.version {
		b[flags] |= newVersion
		b = binary.AppendUvarint(b, uint64(r.Version))
	}
	if c.vague || r.Outcome != noCall && !bytes.Equal(w.By, c.caller) {
		b[flags] |= newCaller
		b = wire.AppendSized(b, w.By)
		c.caller = b[len(b)-len(w.By):]
	}
	if r.Reason != "" {
		b[flags] |= hasReason
		b = append(binary.AppendUvarint(b, uint64(len(r.Reason))), r.Reason...)
	}
	c.index, c.time, c.version, c.vague = r.Index, r.Time, r.Version, false
	b = wire.AppendSized(wire.AppendSized(binary.AppendUvarint(b, uint64(w.Method)), w.Args), r.Reply)
	b = binary.AppendUvarint(b, uint64(len(w.Accesses)))
	for i := range w.Accesses {
		key := w.Accesses[i].Key()
		at := bytes.Index(w.Args[:min(len(w.Args), keysWithin)], key)
		if b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(len(key))), uint64(at+1)); at < 0 {
			b = append(b, key...)
		}
	}
	if len(log) > 0 {
		b[flags] |= hasLog
		b = wire.AppendSized(b, log)
	}
	return b
}

// stepsOnly returns what the feed shows of the receipt of a command that is no write.
func stepsOnly(r *machine.Receipt) *machine.Receipt {
	return &machine.Receipt{Index: r.Index, Time: r.Time, Version: r.Version, Outcome: noCall}
}

// record is a decoded one. It shares memory with its block.
type record struct {
	context
	outcome             machine.Outcome
	method              int
	reason, args, reply []byte
	keys                [][]byte
	log                 entry.Log
	decoder             logDecoder
}

// next replaces the record with the one that follows it.
func (r *record) next(from *wire.Reader) {
	flags := from.Byte()
	r.outcome, r.index, r.reason = machine.Outcome(flags&outcomeBits), r.index+from.Number(), nil
	if flags&newTime != 0 {
		r.time += int64(from.Number())
	}
	if flags&newVersion != 0 {
		r.version = uint32(from.Number())
	}
	if flags&newCaller != 0 {
		r.caller = from.Sized()
	}
	if flags&hasReason != 0 {
		r.reason = from.Sized()
	}
	r.method, r.args, r.reply, r.keys = int(from.Number()), from.Sized(), from.Sized(), r.keys[:0]
	for range from.Number() {
		if length, at := from.Number(), from.Number(); at > 0 {
			r.keys = append(r.keys, r.args[at-1:][:length])
		} else {
			r.keys = append(r.keys, from.Take(length))
		}
	}
	if r.log = nil; flags&hasLog != 0 {
		r.log = from.Sized()
	}
}

var outcomes = [...]feed.Outcome{machine.OK: feed.OK, machine.Declined: feed.Declined, machine.Failed: feed.Failed}

// fill makes a write of the record. It allocates only for a caller or a reason that w does not already have.
func (r *record) fill(w *feed.Write, catalog *lifecycle.Catalog) {
	if r.outcome == noCall {
		*w = feed.Write{Index: r.index, Time: time.Unix(0, r.time).UTC()}
	} else {
		r.fillCall(w, catalog)
	}
	r.decoder.fill(w, r.log, catalog)
}

func (r *record) fillCall(w *feed.Write, catalog *lifecycle.Catalog) {
	method := &catalog.Versions[r.version-1].Description.Methods[r.method]
	w.Index, w.Version, w.Time, w.Method, w.Keys = r.index, r.version, time.Unix(0, r.time).UTC(), method.Name, r.keys
	w.Outcome, w.Args, w.Reply = outcomes[r.outcome], feed.Value{Type: method.Args, Wire: r.args}, feed.Value{}
	if r.outcome != machine.Failed {
		w.Reply = feed.Value{Type: method.Reply, Wire: r.reply}
	}
	if w.Caller != string(r.caller) {
		w.Caller = string(r.caller)
	}
	if w.Reason != string(r.reason) {
		w.Reason = string(r.reason)
	}
}

// WriteOf is for a replay, which has no window. Called from a batch's Emit, it reports whether the
// command belongs in the feed, and if so fills in w, which is valid until Emit returns.
func WriteOf(m *machine.Machine, r *machine.Receipt, w *feed.Write) bool {
	ran, ok := m.Written()
	if !ok && len(m.Log()) == 0 {
		return false
	} else if !ok {
		r = stepsOnly(r)
	}
	own := record{
		context: context{index: r.Index, time: r.Time, version: r.Version, caller: ran.By},
		outcome: r.Outcome, method: ran.Method, reason: []byte(r.Reason), args: ran.Args, reply: r.Reply, keys: w.Keys[:0], log: m.Log(),
	}
	for i := range ran.Accesses {
		own.keys = append(own.keys, ran.Accesses[i].Key())
	}
	own.fill(w, m.Catalog())
	return true
}
