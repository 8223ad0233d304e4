//go:build faults

package table

// FlipBit flips the last bit of a stored record, as failing memory might, and
// reports whether there was one under key.
func (t *Table) FlipBit(key []byte) bool {
	hash := t.hash(key)
	t.recall(hash) // or a sound copy would take its place
	_, b := t.find(t.partition(hash), hash, key, &t.scratch)
	if b != nil {
		t.body = append(t.body[:0], b...)
		t.body[len(b)-1] ^= 1
		t.store(&t.writer, hash, t.body, true, Sum{})
	}
	return b != nil
}
