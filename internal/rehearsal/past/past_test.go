package past

import (
	"fmt"
	"slices"
	"testing"

	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/machine/table"
)

// Package rehearsal tests that a stretch repeats history, and package sim that replicas agree on it.

func calls(n int) (commands [][]byte) {
	for i := range n {
		c := command.Command{ID: command.ID{1}, Body: command.Call{Method: "charge", Args: fmt.Appendf(nil, "%32d", i)}}
		commands = append(commands, c.Append(nil))
	}
	return commands
}

func TestMemoryIsBoundedAndLeavesWhatItLent(t *testing.T) {
	y, batch := Memory{Size: 64 << 10}, calls(10)
	fill := func() {
		for range 1000 {
			y.add(0, batch, nil, new(table.Undo))
			y.index += uint64(len(batch))
		}
	}
	fill()
	scene := &Scene{Pin: new(machine.Pin), Since: y.since, batches: y.lend()}
	index := y.index
	slices.Reverse(batch)
	fill()

	got := scene.After(scene.Since).Calls
	if len(got) != int(index-scene.Since) || len(got)*len(batch[0]) > y.Size || len(got)*len(batch[0]) < y.Size/2 {
		t.Fatalf("it holds %d calls, from index %d to %d", len(got), scene.Since, index)
	}
	for _, c := range got {
		if want := fmt.Sprintf("%32d", (c.Index-1)%10); string(c.Args) != want {
			t.Fatalf("the call at index %d is %q", c.Index, c.Args)
		}
	}
}

func TestLargeBatchesNeitherEmptyTheMemoryNorSwellIt(t *testing.T) {
	y := Memory{Size: 64 << 10}
	for _, batch := range [][][]byte{calls(10), calls(400), calls(10)} { // 400 take nearly half of it
		for i := range 200 {
			y.add(0, batch, nil, new(table.Undo))
			y.index += uint64(len(batch))
			var taken int
			for _, p := range slices.Concat(y.pages, y.spare) {
				taken += cap(p.bytes)
			}
			if held := int(y.index-y.since) * len(batch[0]); y.since > 0 && held < y.Size/2 || taken > 4*y.Size {
				t.Fatalf("after %d batches of %d calls, it takes %d bytes to hold %d", i+1, len(batch), taken, held)
			}
		}
	}
}

// BenchmarkRemember is what the memory adds to a batch of 60 commands, which is a millisecond at 60,000 a second.
func BenchmarkRemember(b *testing.B) {
	y, batch, records, replaced := Memory{Size: 8 << 20}, calls(60), table.New(1, 0), new(table.Undo)
	defer records.Close()
	r := records.NewRecorder()
	for range batch {
		r.Begin(records.Pending())
		_, _, access := r.Get([]byte("key"))
		r.Put(access, make([]byte, 340), 1)
		records.Accept(r.End(), replaced)
	}
	b.ReportAllocs()
	for b.Loop() {
		y.add(0, batch, nil, replaced)
	}
}
