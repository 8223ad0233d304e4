// Package history keeps what clients sent and what they got back.
//
// A run can hold hundreds of millions of commands, and the process that records
// them also times them, so it must give its collector nothing to do. Records are
// packed into blocks, and blocks go to a file. Each block knows its lowest index,
// which is enough to read everything back in order of index with little memory.
package history

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"example.com/rulebook/internal/proof/drill/workload"
)

// Fate is what became of a command.
type Fate uint8

// The fates. The first three are answers.
const (
	OK Fate = iota
	Declined
	Failed
	NotRun  // the client knows that it did not run
	Unknown // it may have run, at any time after it was sent
	Shed    // it was refused as overloaded and did not run, and its caller does not retry
)

func (f Fate) String() string {
	return [...]string{"ok", "declined", "failed", "not run", "unknown", "shed"}[f]
}

// Answered reports whether the command has a place in the order.
func (f Fate) Answered() bool { return f < NotRun }

// Receipt is an answer, or the lack of one.
type Receipt struct {
	Fate    Fate
	Index   uint64
	Version uint32
	Time    int64 // logged, in Unix nanoseconds
	Reason  []byte
	Reply   []byte
}

// Equal reports whether two receipts are the same in every part.
func (r *Receipt) Equal(o *Receipt) bool {
	return r.Fate == o.Fate && r.Index == o.Index && r.Version == o.Version && r.Time == o.Time &&
		bytes.Equal(r.Reason, o.Reason) && bytes.Equal(r.Reply, o.Reply)
}

func (r *Receipt) String() string {
	return fmt.Sprintf("%v %q at index %d, version %d, time %d, reply %x", r.Fate, r.Reason, r.Index, r.Version, r.Time, r.Reply)
}

// Record is one command.
type Record struct {
	Op     workload.Op
	Client uint32
	// Clock numbers the process whose clock gave the times, which count from the
	// start of the load. Sent is the first attempt, and Done the answer or giving up.
	Clock           uint32
	Due, Sent, Done time.Duration
	Refusal         []byte // the code of the last that any attempt met
	Receipt
	// Resent is set if the command was sent again under its id, and Again came back.
	Resent bool
	Again  Receipt
}

func (r *Record) append(b []byte) []byte {
	var resent byte
	if r.Resent {
		resent = 1
	}
	op := &r.Op
	b = appendBytes(r.Receipt.append(b), r.Refusal)
	b = append(b, resent, byte(op.Kind), op.Service, op.Zone, op.Offer, op.Session)
	for _, n := range [...]uint32{op.Account, op.To, op.Amount, op.Want, r.Clock, r.Client} {
		b = binary.AppendUvarint(b, uint64(n))
	}
	if op.Kind.Dated() {
		b = binary.AppendUvarint(binary.AppendUvarint(append(b, byte(op.Step)), op.Serial), uint64(op.Number))
		b = binary.AppendUvarint(b, uint64(op.Made))
	}
	for _, d := range [...]time.Duration{r.Due, r.Sent - r.Due, r.Done - r.Sent} {
		b = binary.AppendVarint(b, int64(d))
	}
	if r.Resent {
		b = r.Again.append(b)
	}
	return b
}

func (r *Receipt) append(b []byte) []byte {
	b = append(b, byte(r.Fate))
	b = binary.AppendUvarint(b, r.Index)
	b = binary.AppendUvarint(b, uint64(r.Version))
	b = binary.AppendVarint(b, r.Time)
	return appendBytes(appendBytes(b, r.Reason), r.Reply)
}

func appendBytes(b, more []byte) []byte {
	return append(binary.AppendUvarint(b, uint64(len(more))), more...)
}

var errDamaged = errors.New("a block of the history is damaged")

// unpack visits the records in some bytes, with the bytes that each begins at.
func unpack(bytes []byte, visit func(r *Record, packed []byte)) error {
	var r Record
	for d := (decoder{rest: bytes}); len(d.rest) > 0; {
		packed := d.rest
		if d.record(&r); d.err != nil {
			return d.err
		}
		visit(&r, packed)
	}
	return nil
}

// decoder reads records that share memory with its bytes. After an error it reads zeros.
type decoder struct {
	rest []byte
	err  error
}

func (d *decoder) record(r *Record) {
	d.receipt(&r.Receipt)
	r.Refusal, r.Resent = d.bytes(), d.byte() != 0
	r.Op = workload.Op{
		Kind: workload.Kind(d.byte()), Service: d.byte(), Zone: d.byte(), Offer: d.byte(), Session: d.byte(),
		Account: d.uint32(), To: d.uint32(), Amount: d.uint32(), Want: d.uint32(),
	}
	r.Clock, r.Client = d.uint32(), d.uint32()
	if r.Op.Kind.Dated() {
		r.Op.Step, r.Op.Serial, r.Op.Number, r.Op.Made = workload.CreditStep(d.byte()), d.uint64(), d.uint32(), d.uint32()
	}
	r.Due = time.Duration(d.int64())
	r.Sent = r.Due + time.Duration(d.int64())
	r.Done = r.Sent + time.Duration(d.int64())
	if r.Again = (Receipt{}); r.Resent {
		d.receipt(&r.Again)
	}
}

func (d *decoder) receipt(r *Receipt) {
	*r = Receipt{Fate: Fate(d.byte()), Index: d.uint64(), Version: d.uint32(), Time: d.int64(), Reason: d.bytes(), Reply: d.bytes()}
}

func (d *decoder) fail() {
	d.rest, d.err = nil, errDamaged
}

func (d *decoder) byte() byte {
	if len(d.rest) == 0 {
		d.fail()
		return 0
	}
	b := d.rest[0]
	d.rest = d.rest[1:]
	return b
}

func (d *decoder) uint64() uint64 {
	n, size := binary.Uvarint(d.rest)
	if size <= 0 {
		d.fail()
		return 0
	}
	d.rest = d.rest[size:]
	return n
}

func (d *decoder) uint32() uint32 { return uint32(d.uint64()) }

func (d *decoder) int64() int64 {
	n := d.uint64()
	return int64(n>>1) ^ -int64(n&1)
}

func (d *decoder) bytes() []byte {
	n := d.uint64()
	if n > uint64(len(d.rest)) {
		d.fail()
		return nil
	}
	b := d.rest[:n:n]
	d.rest = d.rest[n:]
	return b
}
