package machine

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/machine/table"
)

// collidingKey returns the nth of some keys that have one hash under the seed 0. XXH3 sums two words of a
// long key, and adds products that are zero if their low halves equal those of its first two masks.
func collidingKey(n int) []byte {
	key := make([]byte, table.MaxKey)
	binary.LittleEndian.PutUint64(key, uint64(n)<<32|0x396cfeb8)
	binary.LittleEndian.PutUint64(key[64:], uint64(-n)<<32|0x2c81017c)
	return key
}

// A write that would add one key too many to a crowd is refused, by the keys alone: not by batches, workers, rewinds or snapshots.
func TestAFullCrowdRefusesOnlyItsNewKeys(t *testing.T) {
	const keys, rounds, calls = 500, 6, 1000
	alone := startBank(t)
	together := start(t, Genesis{Voters: 1, Module: variant(t, "whole")}, Options{Workers: 3, Grain: 1, PartitionBits: 6})
	defer func() { together.Close() }()
	random, stored, refusals := rand.New(rand.NewPCG(1, 2)), map[int]bool{}, 0
	for round := range rounds {
		var batch [][]byte
		for range calls {
			n, c, want := random.IntN(keys), command.Call{Method: "add"}, ""
			switch {
			case random.IntN(10) == 0:
				c.Method = "remove"
				delete(stored, n)
			case stored[n] || len(stored) < table.MaxCrowd:
				stored[n] = true
			default:
				want, refusals = protocol.KeyCollides, refusals+1
			}
			c.Args = append(binary.AppendUvarint([]byte{1<<3 | 2}, table.MaxKey), collidingKey(n)...)
			batch = append(batch, command.Encode(c))
			var got string
			if err := alone.Apply(0, batch[len(batch)-1:], func(_ int, r *Receipt) { got = r.Reason }); err != nil || got != want {
				t.Fatalf("with %d keys, %s got %q, %v; want %q", len(stored), c.Method, got, err, want)
			}
		}
		before := observe(together)
		together.Apply(0, batch, nil)
		if together.Rewind(before.Index); observe(together) != before {
			t.Fatalf("round %d was rewound to %+v, want %+v", round, observe(together), before)
		}
		together.Apply(0, batch, nil)
		restored := restore(t, save(t, together.Snapshot()), together.options)
		together.Close()
		if together = restored; observe(together) != observe(alone) {
			t.Fatalf("round %d led to %+v, want %+v", round, observe(together), observe(alone))
		}
	}
	if refusals == 0 {
		t.Error("the crowd never filled")
	}
	apply(t, alone, call(t, alone, "add", `{"key": "another"}`))
	upgrade(t, alone, variant(t, "tenths"))
	if apply(t, alone, command.Command{Body: command.Sweep{}}); alone.Catalog().Migration != nil {
		t.Errorf("the sweep left %+v", alone.Catalog().Migration)
	}
}
