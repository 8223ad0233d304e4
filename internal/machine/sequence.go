package machine

import (
	"errors"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine/kept"
)

// Position is how far a sequence of calls has got.
type Position struct{ Ran, Declined, Failed, Skipped uint64 }

// ParsePosition reads the reply to a ping that names a sequence.
func ParsePosition(reply []byte) (Position, error) {
	d := decoder{rest: reply}
	p := Position{Ran: d.uint64(), Declined: d.uint64(), Failed: d.uint64()}
	if len(d.rest) > 0 {
		p.Skipped = d.uint64()
	}
	if d.done() {
		return p, nil
	}
	return Position{}, errors.New("the position of a sequence is malformed")
}

// applyInSequence runs a call only if it is the next of its sequence. So each runs at most
// once, and in order, however often and however late it is sent. A ping asks for the position.
func (m *Machine) applyInSequence(o *order, r *result) error {
	q := m.receipts.Sequence(r.lookup.ID)
	quota := m.upgrades.limits.LongReceiptBytes
	switch {
	case o.Kind == Ping:
		var e encoder
		e.uint64(q.Ran)
		e.uint64(q.Declined)
		if e.uint64(q.Failed); q.Skipped > 0 { // never below level 3
			e.uint64(q.Skipped)
		}
		m.receipt.Reply, m.receipt.KeptUntil = e, q.Until
	case o.Sequence != q.Ran+1:
		m.refuse(protocol.OutOfSequence, "this is call %d of its sequence, and the next to run is %d", o.Sequence, q.Ran+1)
		if o.Sequence <= q.Ran {
			m.recalled = m.recall.find(q.ID, o.Sequence, r.fingerprint)
		}
	case o.Deadline < m.time:
		m.expire()
	case q.Ran == 0 && !m.hasRoom(kept.Long, quota, q.ID):
		m.refuseForNow(protocol.ReceiptsFull, "long-lived receipts fill their %d bytes, so no sequence can begin; have an operator raise the quota", quota)
	default:
		if err := m.execute(o, r); err != nil || m.receipt.Outcome == Refused && m.receipt.Reason != protocol.Skipped {
			return err
		}
		q.Ran++
		q.Declined += uint64(flag(m.receipt.Outcome == Declined))
		q.Failed += uint64(flag(m.receipt.Outcome == Failed))
		q.Skipped += uint64(flag(m.receipt.Outcome == Refused))
		m.receipt.KeptUntil = m.receipts.KeepSequence(q, &m.undo.receipts)
		m.recall.note(q.ID, q.Ran, r.fingerprint, &m.receipt)
	}
	return nil
}
