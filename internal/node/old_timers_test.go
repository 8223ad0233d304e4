package node

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/build"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/release"
	"example.com/rulebook/internal/sandbox"
)

// The program of a version that has been replaced must outlast its instances, and not be compiled again for each turn.
func TestAReplayKeepsTheModuleOfOverdueTimers(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	wasm, err := build.Module(t.Context(), "../machine/testdata/steps")
	must(err)
	variant := func(name string) []byte {
		return bytes.Replace(wasm, []byte("variant=___"), []byte("variant="+name), 1)
	}
	r, compiled := &Replay{programs: newPrograms()}, 0
	r.programs.load = func(wasm []byte, _ sandbox.Options) (*sandbox.Program, error) {
		compiled++
		return sandbox.Load(wasm, sandbox.Options{Interpreter: true})
	}
	r.machine, err = machine.New(machine.Genesis{Voters: 1, Level: release.Highest, Module: variant("a11")}, machine.Options{Loader: r.programs})
	must(err)
	defer r.Close()
	run := func(seconds int64, c command.Command) (reply []byte) {
		_, _, err := r.turn(nil, End, nil)
		must(err)
		must(r.machine.Apply(seconds*1e9, [][]byte{c.Append(nil)}, func(_ int, r *machine.Receipt) { reply = bytes.Clone(r.Reply) }))
		return reply
	}
	call := func(seconds int64, name, key string) []byte {
		method := r.Catalog().Active().Description.Find(name)
		args, err := method.Args.FromJSON(nil, fmt.Appendf(nil, `{"key": %q, "once": 1}`, key))
		must(err)
		reply, err := method.Reply.ToJSON(nil, run(seconds, command.Command{Body: command.Call{Method: name, Args: args}}))
		must(err)
		return reply
	}

	keys := []string{"a", "b", "c"}
	for _, key := range keys {
		call(0, "open", key)
	}
	for active := range uint32(4) { // so that no rollback is near the first version
		next := append(variant("b11"), 0, 2, 1, 'a'+byte(active)) // a custom section
		hash := protocol.HashOf(next)
		for i, chunk := range slices.Collect(slices.Chunk(next, protocol.ChunkSize)) {
			run(2, command.Command{Body: command.Stage{Module: hash, Size: uint32(len(next)), Offset: uint32(i * protocol.ChunkSize), Chunk: chunk}})
		}
		run(2, command.Command{Body: command.Ready{Module: hash, Voter: 1}})
		run(2, command.Command{Body: command.Activate{Module: hash, Replaces: active + 1}})
	}
	compiled = 0
	for _, key := range keys {
		reply := call(3, "look", key)
		_, open := r.programs.byHash[r.Catalog().Versions[0].Module]
		if !bytes.Contains(reply, []byte(`"balance":100,`)) || compiled != 1 || !open {
			t.Fatalf("%s is %s, after %d compilations; the old program is open: %v", key, reply, compiled, open)
		}
	}
}
