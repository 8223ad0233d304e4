//go:build faults

package table

// FlipBit flips the last bit of a stored record, as failing memory might, and
// reports whether there was one under key.
func (t *Table) FlipBit(key []byte) bool {
	hash := t.hash(key)
	t.recall(hash) // or a sound copy would take its place
	p := t.partition(hash)
	pos, b := t.find(p, hash, key, &t.scratch)
	if b != nil {
		t.pool.Peek(t.pool.Skip(cellOf(p.Slots[pos]), cellHeader+len(b)-1))[0] ^= 1
	}
	return b != nil
}
