//go:build faults

package machine

import (
	"errors"
	"io"
	"testing"
)

func TestAMiscomputedWriteShowsInTheChain(t *testing.T) {
	m, healthy := startBank(t), startBank(t)
	add := call(t, m, "add", `{"key": "a", "amount": 1}`)
	m.Miscompute()
	apply(t, m, add)
	apply(t, healthy, add)
	if m.Chain() == healthy.Chain() || m.Digest() == healthy.Digest() {
		t.Error("the wrong write left no mark")
	}
	apply(t, m, call(t, m, "get", `{"key": "a"}`))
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
