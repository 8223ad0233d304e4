//go:build faults

package machine

import (
	"errors"
	"io"
	"testing"
)

func TestAMiscomputedWriteShowsInTheChain(t *testing.T) {
	// The record ends with the note's text, or with its length if it is empty. Only the first still decodes.
	for note, decodes := range map[string]bool{"paid": true, "": false} {
		m, healthy := startBank(t), startBank(t)
		set := call(t, m, "set", `{"key": "a", "note": %q}`, note)
		m.Miscompute()
		apply(t, m, set)
		apply(t, healthy, set)
		if m.Chain() == healthy.Chain() || m.Digest() == healthy.Digest() {
			t.Error("the wrong write left no mark")
		}
		get := call(t, m, "get", `{"key": "a"}`)
		err := m.Apply(m.Time(), [][]byte{get.Append(nil)}, func(int, *Receipt) {})
		if halt, halted := errors.AsType[*Halt](err); decodes && err != nil || !decodes && !(halted && halt.Damaged()) {
			t.Errorf("reading the note %q gave %v", note, err)
		}
	}
}

func TestAFlippedBitShowsInASnapshot(t *testing.T) {
	m := startBank(t)
	apply(t, m, call(t, m, "add", `{"key": "a", "amount": 1}`))
	flipped, s := m.FlipBit(""), m.Snapshot()
	defer s.Close()
	_, err := s.WriteTo(io.Discard)
	if _, ok := errors.AsType[*Damage](err); !flipped || !ok {
		t.Errorf("FlipBit = %v, and WriteTo = %v", flipped, err)
	}
}
