package node

import (
	"bytes"
	"fmt"
	"runtime"
	"strings"
	"testing"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/build"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/replica/consensus"
	"example.com/rulebook/internal/replica/wire"
)

// Small batches that each replace all of the state are settled as they go, and a replay still ends just at its bound.
func TestAReplayHoldsFewCopiesOfTheState(t *testing.T) {
	const records, recordBytes, rounds = 200, 60_000, 24
	wasm, err := build.Module(t.Context(), "../machine/testdata/rules")
	if err != nil {
		t.Fatal(err)
	}
	r := &Replay{programs: newPrograms(), results: map[uint64]result{}}
	genesis := machine.Genesis{Voters: 1, Module: bytes.Replace(wasm, []byte("variant=_____"), []byte("variant=whole"), 1)}
	if r.machine, err = machine.New(genesis, machine.Options{Loader: r.programs}); err != nil {
		t.Fatal(err)
	}
	defer r.Close()
	var parcel []byte
	for i := range records {
		args, err := r.Catalog().Active().Description.Find("set").Args.FromJSON(nil, fmt.Appendf(nil, `{"key": "%d", "pad": %d}`, i, recordBytes))
		if err != nil {
			t.Fatal(err)
		}
		parcel = wire.AppendSized(parcel, command.Encode(command.Call{Method: "set", Args: args}))
	}
	var batches []consensus.Batch
	for i := range uint64(rounds) {
		data := wire.AppendParcel(wire.AppendBatchHeader(nil, 1, wire.Seal{}), 1, i+1, parcel)
		batches = append(batches, consensus.Batch{Position: consensus.Position{Term: 1, Index: i + 1}, Data: data})
	}

	live := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	until, heard, before := End, uint64(0), live()
	until.Index = rounds*records - 1
	reached, err := r.Run(batches, until, func(_ []byte, receipt *machine.Receipt) {
		if heard++; receipt.Index != heard || receipt.Outcome != machine.OK {
			t.Fatalf("command %d got %+v", heard, receipt)
		}
	})
	if err != nil || !reached || heard != until.Index || r.Position().Index != rounds-1 {
		t.Fatalf("got %v, %v after %d commands, at %+v", reached, err, heard, r.Position())
	}
	if held := (live() - before) >> 20; held > 160 {
		t.Errorf("a replay on %d MiB of records holds %d MiB", r.machine.Usage().Bytes>>20, held)
	}
}

// A schedule takes no index, so one call can begin a version and fail its probation. At level 4, any call that fails does.
func TestAReplayGivesNoOtherVersionThanItsBound(t *testing.T) {
	const midnight = 1000
	wasm, err := build.Module(t.Context(), "../machine/testdata/rules")
	if err != nil {
		t.Fatal(err)
	}
	wasm = bytes.Replace(wasm, []byte("variant=_____"), []byte("variant=whole"), 1)
	r := &Replay{programs: newPrograms(), results: map[uint64]result{}}
	if r.machine, err = machine.New(machine.Genesis{Voters: 1, Level: 4, Module: wasm}, machine.Options{Loader: r.programs}); err != nil {
		t.Fatal(err)
	}
	defer r.Close()
	var batches []consensus.Batch
	log := func(at int64, c command.Command) {
		index := uint64(len(batches) + 1)
		data := wire.AppendParcel(wire.AppendBatchHeader(nil, at, wire.Seal{}), 1, index, wire.AppendSized(nil, c.Append(nil)))
		batches = append(batches, consensus.Batch{Position: consensus.Position{Term: 1, Index: index}, Data: data})
	}
	next := append(bytes.Clone(wasm), 0, 2, 1, 'x') // an empty custom section
	module := protocol.HashOf(next)
	for offset := 0; offset < len(next); offset += protocol.ChunkSize {
		log(1, command.Command{Body: command.Stage{Module: module, Size: uint32(len(next)), Offset: uint32(offset), Chunk: next[offset:min(len(next), offset+protocol.ChunkSize)]}})
	}
	log(1, command.Command{Body: command.Ready{Module: module, Voter: 1}})
	log(1, command.Command{Body: command.Activate{Module: module, Replaces: 1, At: midnight, Probation: protocol.Terms{Window: 10}}})
	log(midnight, command.Command{Body: command.Call{Method: "crash"}})

	until := End
	until.Version = 2
	if _, err := r.Run(batches, until, nil); err == nil || !strings.Contains(err.Error(), "no state has version 2") {
		t.Errorf("it gave version %d, with %v", r.Catalog().Active().Number, err)
	}
}
