package machine

import "example.com/rulebook/internal/machine/table"

// Written is what a receipt does not say of a write that ran.
type Written struct {
	Method   int // its position in the description of the receipt's version
	By, Args []byte
	Accesses []table.Access // in the order in which the call first touched each key
}

// Written returns the command whose receipt Emit is hearing, if that is a call of a method that may write, and
// has just run. It returns nil for a read, a resend or a refusal. The result is valid until Emit returns.
func (m *Machine) Written() *Written {
	if !m.isWrite {
		return nil
	}
	return &m.write
}

// noteWrite follows a call's turn, before that can change the active version.
func (m *Machine) noteWrite(o *order, e *execution) {
	m.isWrite = e.outcome != Refused && !m.upgrades.active().Description.Methods[e.position].ReadOnly
	m.write = Written{int(e.position), o.by, o.args, e.accesses}
}
