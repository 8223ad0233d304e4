package machine

// Peek returns a record as it is stored, without converting it. It is for inspection, and is not
// ordered with any command. The value is valid until the machine next changes.
func (m *Machine) Peek(key []byte) (value []byte, layout uint32, found bool) {
	r, found := m.table.Get(key)
	return r.Value, r.Layout, found
}
