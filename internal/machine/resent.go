package machine

import (
	"slices"

	"example.com/rulebook/internal/machine/command"
)

// AnswerAgain returns what an encoded command would be answered now, if it plainly repeats one that has run. It is for use between commands, and changes nothing.
func (m *Machine) AnswerAgain(encoded []byte) (_ Receipt, found bool) {
	var d draft
	if d.Parse(encoded) != nil || d.ID == (command.ID{}) || d.Sequence > 0 || d.refuseSender(&m.catalog.Settings) {
		return Receipt{}, false
	}
	w := m.workers[0]
	w.catalog = m.catalog
	w.identify(&d)
	m.receipts.Look(&d.lookup)
	first, found := m.receipts.Find(&d.lookup)
	if !found || !first.Matches(d.fingerprint) {
		return Receipt{}, false
	}
	w.answerResend(&d, &first)
	d.receipt.Reply = slices.Clone(d.receipt.Reply)
	return d.receipt, true
}
