// Package command defines the entries of the ledger's log, and their encoding.
//
// A Command is a header, which says who sent it and how a resend is recognized, and a Body. Each kind of body is a type
// with its own encoder and decoder: calls.go has those that run the rules, versions.go and passes.go those that package
// lifecycle carries out, and settings.go those that change the settings. kind.go lists them all.
//
// The package holds no state. Parsing trusts no byte, and checks only the form of a command: the machine judges its meaning.
// Every encoding here is in stored logs, so none may change. A new field needs a new format level.
package command

import (
	"encoding/binary"
	"math"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine/codec"
	"example.com/rulebook/internal/machine/kept"
)

// ID names a command, so that a resend of it does not run again. A command
// with the zero ID keeps no receipt.
type ID [16]byte

// Command is one entry of the ordered history.
type Command struct {
	ID ID
	// Deadline goes with an ID. The command does not run later, and its receipt is kept
	// at least until then. It is rounded down to the millisecond.
	Deadline int64
	// Life may go with an ID too. The receipt is kept at least this long after the
	// command's logged time. It is rounded up to the second.
	Life int64
	// Grace may go with a Life, from level 3 on. The receipt is then kept for protocol.Grace
	// longer than it says, so that a copy which is sent in time finds it, even after a wait.
	Grace bool
	// Sequence may go with the ID of a call, in place of Life. The ID then names a series
	// of calls, numbered from 1. On a ping, any number asks how far that series has got.
	Sequence uint64
	// By names the credentials that sent the command. It is empty on a replica's own.
	By string

	Body Body
}

// A Body says what a command does. It is a value of one of this package's types, and not a pointer to one.
type Body interface {
	Kind() Kind
	// appendTo takes and returns the encoder, since a pointer that passes through an interface would be allocated.
	appendTo(codec.Encoder) codec.Encoder
}

// The first byte of a command holds its kind and three flags.
const (
	hasID, hasBy, hasLife = 0x80, 0x40, 0x20
	kindBits              = 0x1f
)

const (
	millisecond = 1_000_000
	second      = 1000 * millisecond
	// A deadline travels as six bytes of milliseconds, and must fit in nanoseconds.
	deadlineBytes = 6
	lastDeadline  = math.MaxInt64 / millisecond
	// hasGrace is a bit of the life's seconds. Before level 3 it only makes the life too long.
	hasGrace = 1 << 31
)

// Kind returns that of the body.
func (c *Command) Kind() Kind { return c.Body.Kind() }

// Append appends the command's encoding to dst: the kind, the id, deadline and life
// if there is an id, the sender if there is one, and then the body.
// A life of zero is followed by the number in a sequence.
func (c *Command) Append(dst []byte) []byte { return c.Body.appendTo(c.appendHeader(dst, c.Kind())) }

// AppendCall is Append with a call in place of the Body. It allocates nothing, whereas to store a call in Body does.
func (c *Command) AppendCall(dst []byte, call Call) []byte {
	return call.appendTo(c.appendHeader(dst, KindCall))
}

// Encode returns the encoding of a command that has no id and no sender, as a replica's own have not.
func Encode(body Body) []byte { return (&Command{Body: body}).Append(nil) }

func (c *Command) appendHeader(dst []byte, kind Kind) []byte {
	first := len(dst)
	e := codec.Encoder(append(dst, byte(kind)))
	if c.ID != (ID{}) {
		e[first] |= hasID
		ms := uint64(max(c.Deadline, 0) / millisecond)
		e = binary.LittleEndian.AppendUint32(append(e, c.ID[:]...), uint32(ms))
		e = binary.LittleEndian.AppendUint16(e, uint16(ms>>32))
		if c.Sequence > 0 {
			e[first] |= hasLife
			e.Uint64(0)
			e.Uint64(c.Sequence)
		} else if c.Life > 0 {
			e[first] |= hasLife
			seconds := min((c.Life-1)/second+1, hasGrace)
			e.Uint64(uint64(seconds) | uint64(codec.Flag(c.Grace))*hasGrace)
		}
	}
	if c.By != "" {
		e[first] |= hasBy
		e.String(c.By)
	}
	return e
}

// Parse reads what Append wrote, and passes over any stamps. The body's slices of bytes share memory with encoded.
// After an error the command is as it was.
func (c *Command) Parse(encoded []byte) error {
	var e Envelope
	if err := e.Parse(encoded); err != nil {
		return err
	}
	*c = e.Command()
	return nil
}

// NeedsEntries reports whether a command needs format level 4. It must not be ordered at a lower level, where
// the binaries of older releases would halt at it.
func (c *Command) NeedsEntries() bool {
	activate, _ := c.Body.(Activate)
	return activate.KeepOld || c.Kind().traits().needsEntries
}

// Remembered bounds the time until which no copy can run again, if a command with an id ran at the given time.
func (c *Command) Remembered(ranAt int64) (least, most int64) {
	if c.Sequence > 0 {
		return ranAt + kept.SequenceLife, math.MaxInt64 // each later call prolongs it
	}
	least = max(c.Deadline, ranAt+c.Life)
	return least, max(least, kept.Until(least, kept.Long)+int64(protocol.Grace))
}

// IsCallOrPing reports whether an encoded command is a well-formed one of those.
// Its sender must not be protocol.NoRelays, which below level 3 a list of relays takes for a name.
func IsCallOrPing(encoded []byte) bool {
	var e Envelope
	kind := KindOf(encoded)
	return (kind == KindCall || kind == KindPing) && e.Parse(encoded) == nil && string(e.By) != protocol.NoRelays
}

// IsVoteBy reports whether an encoded command is a well-formed vote of one voter on a module.
func IsVoteBy(encoded []byte, voter int) bool {
	var c Command
	return KindOf(encoded) == KindReady && c.Parse(encoded) == nil && int(c.Body.(Ready).Voter) == voter
}
