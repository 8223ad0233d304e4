package replay

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"testing"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/sandbox"
)

// miscompiledRules charge a fee of 100 if 0 < flags&4. Without the meter's detours, both processors find that false.
// They are written by hand, so that their digests do not depend on Go's compiler.
//
// The arguments are the flags, which are also the key. Method book stores the fee, and show reads it.
// In layout 2, the conversion works out the fee again. Any further code runs at the start.
func miscompiledRules(layout int, atStart ...byte) []byte {
	const (
		i32, i64, getLocal, call, ifTrue, orElse, end = 0x7f, 0x7e, 0x20, 0x10, 0x04, 0x05, 0x0b
		describe, get, put, fee                       = 0, 1, 2, 6 // functions
		record, answer                                = 2048, 3072 // addresses
	)
	load, store, host := []byte{0x28, 0, 0}, []byte{0x36, 0, 0}, wasmSized([]byte("rulebook"))

	const one = `{"kind": "struct", "size": 4, "fields": [{"name": "n", "offset": 0, "type": {"kind": "uint32"}}]}`
	previous := map[int]string{2: `"previous": ` + one + `,`}[layout]
	description := fmt.Appendf(nil, `{"name": "fees", "layout": %d, %s "record": %[3]s, "methods": [
		{"name": "book", "args": %[3]s, "reply": %[3]s}, {"name": "show", "args": %[3]s, "reply": %[3]s}]}`, layout, previous, one)
	key := slices.Concat([]byte{getLocal, 1}, wasmNumber(4))
	return slices.Concat([]byte("\x00asm\x01\x00\x00\x00"),
		wasmSection(1, []byte{0x60, 4, i32, i32, i32, i32, 0}, []byte{0x60, 2, i32, i32, 1, i32}, []byte{0x60, 3, i32, i32, i32, 0}, []byte{0x60, 0, 0},
			[]byte{0x60, 3, i32, i32, i64, 1, i32}, []byte{0x60, 4, i32, i32, i32, i64, 1, i32}, []byte{0x60, 1, i32, 1, i32}),
		wasmSection(2, slices.Concat(host, wasmFunction("describe", 0)), slices.Concat(host, wasmFunction("get", 1)), slices.Concat(host, wasmFunction("put", 2))),
		wasmSection(3, []byte{3}, []byte{4}, []byte{5}, []byte{6}),
		wasmSection(5, []byte{0, 1}),
		wasmSection(7, wasmFunction("rulebook_level_1", 3), wasmFunction("rulebook_call", 4), wasmFunction("rulebook_convert", 5)),
		wasmSection(10,
			wasmBody(atStart, wasmNumber(0), wasmNumber(len(description)), wasmNumber(4096), wasmNumber(4096), []byte{call, describe}),
			wasmBody(wasmNumber(answer), []byte{getLocal, 0, ifTrue, i32},
				key, []byte{call, get}, wasmNumber(1), []byte{0x6b, orElse}, // less the bit that says that it was found
				key, []byte{getLocal, 1, call, fee, call, put}, wasmNumber(record), []byte{end}, store, wasmNumber(answer)),
			wasmBody([]byte{getLocal, 0, call, fee}),
			wasmBody(wasmNumber(record), wasmNumber(0), []byte{getLocal, 0}, load, wasmNumber(4), []byte{0x71, 0x48, ifTrue, i32}, // and, then less than
				wasmNumber(100), []byte{orElse}, wasmNumber(0), []byte{end}, store, wasmNumber(record))),
		wasmSection(11, slices.Concat([]byte{0}, wasmNumber(0), []byte{end}, wasmSized(description))))
}

const feeRecords = 200

// feeCall is a call whose flags ask for the fee.
func feeCall(method string, n int) command.Command {
	return command.Command{Body: command.Call{Method: method, Args: binary.AppendUvarint([]byte{8}, uint64(8*n+4))}}
}

// sealedLog books every record, changes the layout, and converts 50 records.
func sealedLog() (log []command.Command) {
	for n := range feeRecords {
		log = append(log, feeCall("book", n))
	}
	next := miscompiledRules(2)
	hash := protocol.HashOf(next)
	return append(log,
		command.Command{Body: command.Stage{Module: hash, Size: uint32(len(next)), Chunk: next}},
		command.Command{Body: command.Ready{Module: hash, Voter: 1}},
		command.Command{Body: command.Activate{Module: hash, Replaces: 1}},
		command.Command{Body: command.Sweep{Records: 50}},
		feeCall("book", feeRecords))
}

// feesPaid applies one batch, and counts its replies that hold a fee.
func feesPaid(t *testing.T, m *machine.Machine, commands ...command.Command) (paid int) {
	t.Helper()
	var batch [][]byte
	for _, c := range commands {
		batch = append(batch, c.Append(nil))
	}
	check(t, m.Apply(0, batch, func(i int, r *machine.Receipt) {
		if r.Outcome != machine.OK {
			t.Errorf("%v: %+v", commands[i].Kind(), r)
		}
		if bytes.Equal(r.Reply, []byte{8, 100}) {
			paid++
		}
	}))
	return paid
}

// A wrong result that level 3 has sealed must replay as it ran, and every result from the raise on must be right.
func TestAMiscompiledResultReplaysAndEndsAtTheRaise(t *testing.T) {
	const sealedByRelease120 = "bc5589fdd20c0a0dcc0cc3ac0fa474c0"
	raise := command.Command{Body: command.RaiseLevel{Level: 4}}
	afterwards := []command.Command{raise, {Body: command.Sweep{Records: 100}}}
	for n := range feeRecords {
		afterwards = append(afterwards, feeCall("show", n))
	}
	afterwards = append(afterwards, feeCall("book", 0))

	chains := map[[16]byte]bool{}
	for _, workers := range []int{1, 4} { // The others convert ahead of the sweep.
		options := machine.Options{Loader: &loader{options: sandbox.Options{Spares: 1}}, Workers: workers, Grain: 1}
		m := must(machine.New(machine.Genesis{Seed: 1, Voters: 1, Level: 3, Module: miscompiledRules(1)}, options))(t)
		defer m.Close()
		if paid := feesPaid(t, m, sealedLog()...); paid != 0 || fmt.Sprintf("%x", m.Chain()) != sealedByRelease120 {
			t.Fatalf("level 3 charged %d fees, and its chain is %x", paid, m.Chain())
		}
		m.Settle(m.Index())
		sealed, restored := m.Index(), copyOf(t, m, options)

		if feesPaid(t, m, raise, feeCall("book", 0)) != 1 {
			t.Error("the command after the raise was miscompiled")
		}
		if m.Rewind(sealed); feesPaid(t, m, feeCall("book", 0)) != 0 {
			t.Error("a raise that was undone changed a result")
		}
		m.Rewind(sealed)

		for _, m := range []*machine.Machine{m, restored} {
			// The 50 records that level 3 converted stay wrong. The rest, and the new booking, are right.
			if paid, want := feesPaid(t, m, afterwards...), feeRecords-50+1; paid != want {
				t.Errorf("with %d workers, %d replies hold a fee, not %d", workers, paid, want)
			}
			chains[m.Chain()] = true
		}
		if m.Settle(m.Index()); feesPaid(t, copyOf(t, m, options), feeCall("book", 1)) != 1 {
			t.Error("a snapshot of level 4 was miscompiled")
		}
	}
	if len(chains) != 1 {
		t.Errorf("the replicas end with %d chains", len(chains))
	}
}

// Rules that release 1.2.0 let in must open and run, even if correct code would stop them from starting.
func TestRulesThatStartOnlyWhenMiscompiledStillOpen(t *testing.T) {
	// if 0 < memory.size&1 { unreachable }
	module := miscompiledRules(1, 0x41, 0, 0x3f, 0, 0x41, 1, 0x71, 0x48, 0x04, 0x40, 0x00, 0x0b)
	options := machine.Options{Loader: &loader{options: sandbox.Options{Screened: true}}}
	m := must(machine.New(machine.Genesis{Seed: 1, Voters: 1, Level: 3, Module: module}, options))(t)
	defer m.Close()
	if feesPaid(t, m, feeCall("book", 0), command.Command{Body: command.RaiseLevel{Level: 4}}, feeCall("book", 1)) != 0 {
		t.Error("they ran as other code than they started as")
	}
	check(t, lifecycle.Vet(options.Loader, 3, protocol.HashOf(module), module))
	if err := lifecycle.Vet(options.Loader, 4, protocol.HashOf(module), module); !strings.Contains(fmt.Sprint(err), "did not finish starting") {
		t.Errorf("offered at level 4, they get %v", err)
	}
}

func copyOf(t *testing.T, m *machine.Machine, o machine.Options) *machine.Machine {
	var saved bytes.Buffer
	view := m.Snapshot()
	defer view.Close()
	must(view.WriteTo(&saved))(t)
	restored := must(machine.Restore(&saved, o))(t)
	t.Cleanup(restored.Close)
	return restored
}
