package machine

import (
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/machine/kept"
	"example.com/rulebook/internal/machine/lifecycle"
)

// A standpoint tells a decision all that depends on the commands before it in its block.
// Ahead of the command's turn it guesses (type ahead), and in that turn it knows (type inTurn).
//
// Whatever else a decision reads is fixed for the block: the command, its index and time, and the worker's catalog.
// So a new kind of state needs a method here, a check in suspect, and a step in accept.
type standpoint interface {
	// firstCopy returns the receipt that is kept under a draft's id.
	firstCopy(d *draft) (kept.Receipt, bool)
	// admits reports whether the receipts of a draft's class have room for it.
	admits(d *draft) bool
	// progress returns how far a draft's sequence has got, and the answer that its call had, if that is remembered.
	progress(d *draft) (kept.Sequence, *Receipt)
	// call fills in a call's execution.
	call(d *draft) error
}

// decide makes up a parsed draft. It changes no state, unless the command is of a kind that is not drafted.
// Such a one is decided only in its turn. An error is the host's trouble.
func (w *worker) decide(d *draft, s standpoint) (err error) {
	c := w.catalog
	d.decision, d.recalled = decision{}, nil
	d.receipt = Receipt{Index: d.index, Version: c.Active().Number, Time: d.time}
	switch {
	case d.refuseSender(&c.Settings):
	case d.ID == command.ID{}:
		err = w.carryOut(d, s)
	case d.Sequence > 0:
		err = w.carryOutInSequence(d, s)
	default:
		err = w.carryOutOnce(d, s)
	}
	w.link(d)
	return err
}

// carryOut answers a command that is to run.
func (w *worker) carryOut(d *draft, s standpoint) error {
	switch {
	case d.Kind == command.KindPing:
		return nil
	case !d.Kind.Drafted():
		return w.m.administer(d)
	case w.catalog.Holds(d.time):
		return d.receipt.answer(lifecycle.ErrHeld)
	case d.Kind == command.KindWake && refuseWake(w.catalog, &d.receipt):
		return nil
	}
	if err := s.call(d); err != nil {
		return err
	}
	r := &d.receipt
	r.Outcome, r.Reason, r.Detail, r.Retryable, r.Reply = d.outcome, d.reason, d.detail, d.retryable, d.reply
	d.called, d.logs = true, len(d.log) > 0
	return nil
}
