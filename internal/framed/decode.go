package framed

import (
	"bytes"
	"slices"
	"sync"
	"unicode/utf8"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"example.com/rulebook/api"
)

// Protobuf's decoder allocates four times for each command, and three for each answer. These
// decoders reuse their memory. They know only the usual fields, and leave any other to it.

// A field's tag is its number, times eight, plus one of these.
const (
	varint = uint64(protowire.VarintType)
	fixed  = uint64(protowire.Fixed64Type)
	sized  = uint64(protowire.BytesType)
)

// keptMessages is the most that a decoder keeps room for, since no budget counts that.
const keptMessages = 256

// decoders are shared by all connections, so an idle one holds nothing.
var decoders = sync.Pool{New: func() any { return new(decoder) }}

type decoder struct {
	commands api.Commands
	answers  api.Answers
	words    [16]string // names of methods, and the like, that were seen lately
}

// DecodeCommands calls use with the first so many commands in b. They are valid until it returns.
func DecodeCommands(b []byte, most int, use func(*api.Commands)) error {
	d := decoders.Get().(*decoder)
	defer decoders.Put(d)
	m := &d.commands
	*m = api.Commands{Commands: m.Commands[:0]}
	defer reset(&m.Commands)
	for r := (fields{rest: b}); len(m.Commands) < most && r.next(); {
		switch r.tag {
		case 1<<3 | sized:
			r.err = d.command(r.bytes, extend(&m.Commands))
		case 15<<3 | sized:
			m.History = d.word(&r, m)
		default:
			r.leaveTo(m)
		}
		if r.err != nil {
			return r.err
		}
	}
	use(m)
	return nil
}

func (d *decoder) command(b []byte, c *api.Command) error {
	r := fields{rest: b}
	for r.err == nil && r.next() {
		switch r.tag {
		case 1<<3 | varint:
			c.Tag = r.number
		case 2<<3 | sized:
			c.Method = d.word(&r, c)
		case 3<<3 | sized:
			c.Arguments = r.bytes
		case 5<<3 | sized:
			c.Id = r.bytes
		case 6<<3 | fixed:
			c.Deadline = int64(r.number)
		case 7<<3 | varint:
			c.LifetimeSeconds = uint32(r.number)
		case 11<<3 | varint:
			c.FixedDeadline = r.number != 0
		case 12<<3 | fixed:
			c.FirstSent = int64(r.number)
		default:
			r.leaveTo(c)
		}
	}
	return r.err
}

// DecodeAnswers calls use with the answers in b. It may keep what an answer holds, but not the answer.
func DecodeAnswers(b []byte, use func(*api.Answers) error) error {
	d := decoders.Get().(*decoder)
	defer decoders.Put(d)
	m := &d.answers
	*m = api.Answers{Answers: m.Answers[:0]}
	defer reset(&m.Answers)
	for r := (fields{rest: b}); r.next(); {
		switch r.tag {
		case 1<<3 | sized:
			r.err = d.answer(r.bytes, extend(&m.Answers))
		case 2<<3 | fixed:
			m.Time = int64(r.number)
		case 5<<3 | varint:
			m.Limit = uint32(r.number)
		case 9<<3 | varint:
			m.GapMicroseconds = uint32(r.number)
		case 10<<3 | varint:
			m.LeastGapMicroseconds = uint32(r.number)
		case 15<<3 | sized:
			m.History = d.word(&r, m)
		default:
			r.leaveTo(m)
		}
		if r.err != nil {
			return r.err
		}
	}
	return use(m)
}

func (d *decoder) answer(b []byte, a *api.Answer) error {
	r := fields{rest: b}
	for r.err == nil && r.next() {
		switch r.tag {
		case 1<<3 | varint:
			a.Tag = r.number
		case 2<<3 | varint:
			a.Index = r.number
		case 3<<3 | varint:
			a.Version = uint32(r.number)
		case 4<<3 | fixed:
			a.Time = int64(r.number)
		case 5<<3 | varint:
			a.Outcome = api.Outcome(r.number)
		case 6<<3 | sized:
			a.Reason = d.word(&r, a)
		case 7<<3 | sized:
			a.Reply = bytes.Clone(r.bytes)
		case 10<<3 | fixed:
			a.KeptUntil = int64(r.number)
		default:
			r.leaveTo(a)
		}
	}
	return r.err
}

// word returns the field as a string, which is most likely one that it has returned before.
func (d *decoder) word(r *fields, in proto.Message) string {
	if at := slices.IndexFunc(d.words[:], func(w string) bool { return w == string(r.bytes) }); at >= 0 {
		return d.words[at]
	}
	if !utf8.Valid(r.bytes) {
		r.leaveTo(in) // which refuses it
		return ""
	}
	word := string(r.bytes)
	if len(word) <= keptBytes/len(d.words) {
		copy(d.words[1:], d.words[:])
		d.words[0] = word
	}
	return word
}

// extend adds an empty message to a list, reusing one that reset has left beyond its end.
func extend[M any](list *[]*M) *M {
	n := len(*list)
	if *list = slices.Grow(*list, 1)[:n+1]; (*list)[n] == nil {
		(*list)[n] = new(M)
	}
	return (*list)[n]
}

func reset[M any](list *[]*M) {
	if len(*list) > keptMessages {
		*list = nil
	}
	for _, m := range *list {
		*m = *new(M)
	}
}

// fields reads a message one field at a time.
type fields struct {
	rest []byte
	err  error

	whole       []byte
	tag, number uint64
	bytes       []byte
}

// next reports whether there is another field. From one that is malformed, or of
// a rare kind, all the rest counts as a single field with no tag.
func (r *fields) next() bool {
	if len(r.rest) == 0 {
		return false
	}
	tag, n := protowire.ConsumeVarint(r.rest)
	value, size := r.rest[max(n, 0):], -1
	switch tag & 7 {
	case varint:
		r.number, size = protowire.ConsumeVarint(value)
	case fixed:
		r.number, size = protowire.ConsumeFixed64(value)
	case sized:
		r.bytes, size = protowire.ConsumeBytes(value)
	default:
		size = protowire.ConsumeFieldValue(protowire.Number(tag>>3), protowire.Type(tag&7), value)
	}
	if r.tag = tag; n < 0 || size < 0 {
		r.tag, n, size = 0, 0, len(r.rest)
	}
	r.whole, r.rest = r.rest[:n+size], r.rest[n+size:]
	return true
}

func (r *fields) leaveTo(m proto.Message) {
	r.err = proto.UnmarshalOptions{Merge: true}.Unmarshal(r.whole, m)
}
