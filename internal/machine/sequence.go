package machine

import (
	"errors"
	"time"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine/codec"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/machine/kept"
	"example.com/rulebook/internal/release"
)

// Position is how far a sequence of calls has got.
type Position struct{ Ran, Declined, Failed, Skipped uint64 }

// ParsePosition reads the reply to a ping that names a sequence.
func ParsePosition(reply []byte) (Position, error) {
	d := codec.Decoder{Rest: reply}
	p := Position{Ran: d.Uint64(), Declined: d.Uint64(), Failed: d.Uint64()}
	if len(d.Rest) > 0 {
		p.Skipped = d.Uint64()
	}
	if d.Done() {
		return p, nil
	}
	return Position{}, errors.New("the position of a sequence is malformed")
}

// isNextInSequence lets a call run only if it is the next of its sequence, and otherwise answers it. So each runs at most
// once, and in order, however often and however late it is sent. A ping asks for the position.
func (w *worker) isNextInSequence(d *draft, s standpoint) bool {
	q, recalled := s.progress(d)
	r := &d.receipt
	switch d.class = kept.Long; {
	case d.Kind == command.KindPing:
		if !w.claim(d, s, &q) {
			break
		}
		var e codec.Encoder
		e.Uint64(q.Ran)
		e.Uint64(q.Declined)
		if e.Uint64(q.Failed); q.Skipped > 0 { // never below level 3
			e.Uint64(q.Skipped)
		}
		r.Reply, r.KeptUntil = e, q.Until
	case d.Sequence != q.Ran+1:
		r.refuse(protocol.OutOfSequence, "this is call %d of its sequence, and the next to run is %d", d.Sequence, q.Ran+1)
		d.recalled = recalled
	case d.Deadline < d.time:
		r.expire()
	case q.Ran == 0 && !s.admits(d):
		w.refuseToBegin(d)
	default:
		d.sequence = q
		return true
	}
	return false
}

// advanceSequence counts a call that was the next of its sequence, unless it may be sent again.
func (d *draft) advanceSequence() {
	r, q := &d.receipt, &d.sequence
	if r.Outcome == Refused && r.Reason != protocol.Skipped {
		return
	}
	q.Ran++
	q.Declined += uint64(codec.Flag(r.Outcome == Declined))
	q.Failed += uint64(codec.Flag(r.Outcome == Failed))
	q.Skipped += uint64(codec.Flag(r.Outcome == Refused))
	q.Until = kept.SequenceUntil(d.time)
	r.KeptUntil, d.advances = q.Until, true
}

// claim has a ping's id stand for its number, if that is above 1, unless the id stands for another. It reports false if it has refused the ping.
// The number is kept as a position is, and for a day longer, so that it outlasts the sequence which its sender then begins.
func (w *worker) claim(d *draft, s standpoint, q *kept.Sequence) bool {
	switch {
	case d.Sequence == 1 || !release.Claims.At(w.catalog.Level):
	case q.Ran == 0 && !s.admits(d):
		w.refuseToBegin(d)
		return false
	case q.Ran == 0 || q.Ran == d.Sequence:
		q.Ran, q.Until = d.Sequence, kept.SequenceUntil(d.time+int64(24*time.Hour))
		d.sequence, d.advances = *q, true
	}
	return true
}

// Contested reports whether a name that is unrelated to a caller has claimed a hash. It is for inspection, between commands.
func (m *Machine) Contested(caller string, hash uint64) bool {
	return m.receipts.Contested(ownerOf(m.catalog.StemOf([]byte(caller)), m.seed), hash)
}

func (w *worker) refuseToBegin(d *draft) {
	w.refuseReceipt(d, "long-lived receipts fill their %d bytes, so no sequence can begin; have an operator raise the quota", w.catalog.ReceiptQuota(d.class))
}
