package command

import (
	"encoding/binary"
	"errors"
	"fmt"

	"example.com/rulebook/internal/machine/codec"
)

// An Envelope is a command that has been parsed in place. It shares memory with the encoding,
// so to parse a call, a ping or a wake allocates nothing. The machine executes those from their envelopes.
type Envelope struct {
	Kind           Kind
	ID             ID
	Deadline, Life int64
	Grace          bool
	Sequence       uint64
	Stamps, By     []byte
	Method         []byte // of a call
	Args           []byte // a call's arguments, a wake's key, or any other kind's encoded body
	Request        []byte // all that a resend must repeat, which leaves out the deadline and the life
}

// Parse reads an encoded command, and checks the form of all of it.
func (e *Envelope) Parse(stamped []byte) error {
	b := WithoutStamps(stamped)
	*e = Envelope{Kind: KindOf(b), Stamps: stamped[:len(stamped)-len(b)]}
	if len(b) == 0 {
		return errors.New("the command is empty")
	}
	d := codec.Decoder{Rest: b[1:]}
	if b[0]&hasID != 0 {
		copy(e.ID[:], d.Take(len(e.ID)))
		e.Deadline = decodeDeadline(&d)
		d.Require(e.ID != ID{})
		if b[0]&hasLife != 0 {
			e.decodeLife(&d)
		}
	}
	e.Request = d.Rest
	if b[0]&hasBy != 0 {
		e.By = d.Bytes()
	}
	switch e.Kind {
	case KindCall:
		e.Method, e.Args = d.Bytes(), d.All()
	case KindPing:
	case KindWake:
		e.Args = d.All()
	default:
		if e.Kind.traits().decode == nil {
			return fmt.Errorf("this binary does not know commands of %v; install a newer rulebook", e.Kind)
		}
		e.Args = d.All()
		_, wellFormed := e.body()
		d.Require(wellFormed)
	}
	if !d.Done() {
		return fmt.Errorf("the %v command is malformed", e.Kind)
	}
	return nil
}

// Glance returns what Parse would find of a call or a wake, in a fraction of the time. For any other bytes it returns anything.
func Glance(stamped []byte) (kind Kind, method, args []byte) {
	b := WithoutStamps(stamped)
	if len(b) == 0 {
		return KindCall, nil, nil
	}
	d, kind := codec.Decoder{Rest: b[1:]}, Kind(b[0]&kindBits)
	if b[0]&hasID != 0 {
		if d.Take(len(ID{}) + deadlineBytes); b[0]&hasLife != 0 && d.Uint64() == 0 {
			d.Uint64()
		}
	}
	if b[0]&hasBy != 0 {
		d.Bytes()
	}
	if kind == KindCall {
		method = d.Bytes()
	}
	return kind, method, d.Rest
}

func decodeDeadline(d *codec.Decoder) int64 {
	b := d.Take(deadlineBytes)
	if b == nil {
		return 0
	}
	ms := uint64(binary.LittleEndian.Uint32(b)) | uint64(binary.LittleEndian.Uint16(b[4:]))<<32
	return int64(min(ms, lastDeadline)) * millisecond
}

func (e *Envelope) decodeLife(d *codec.Decoder) {
	seconds := int64(d.Uint32())
	e.Grace = seconds > hasGrace
	if e.Grace {
		seconds -= hasGrace
	}
	e.Life = seconds * second
	if e.Life == 0 {
		e.Sequence = d.Uint64()
		d.Require(e.Sequence > 0 && (e.Kind == KindCall || e.Kind == KindPing))
	}
}

// Command returns the command in an envelope that has been parsed without an error.
func (e *Envelope) Command() Command {
	body, _ := e.body()
	return Command{ID: e.ID, Deadline: e.Deadline, Life: e.Life, Grace: e.Grace, Sequence: e.Sequence, By: string(e.By), Body: body}
}

func (e *Envelope) body() (_ Body, wellFormed bool) {
	switch e.Kind {
	case KindCall:
		return Call{string(e.Method), e.Args}, true
	case KindPing:
		return Ping{}, true
	case KindWake:
		return Wake{e.Args}, true
	}
	d := &codec.Decoder{Rest: e.Args}
	body := e.Kind.traits().decode(d)
	return body, d.Done()
}
