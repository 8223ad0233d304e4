package sim

import (
	"testing"
	"time"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/machine/command"
)

// On probation, any call may bring back the previous rules. A replica that has yet to compile them would then stand still.
func TestARestartedReplicaCompilesTheFallbackBeforeItServes(t *testing.T) {
	t.Parallel()
	const compiling = 5 * time.Second
	atRest(t, 0, func(w *world) {
		code := module(2)
		hash := protocol.HashOf(code)
		for offset := 0; offset < len(code); offset += protocol.ChunkSize {
			chunk := code[offset:min(len(code), offset+protocol.ChunkSize)]
			w.issue(&request{Command: command.Command{Body: command.Stage{Module: hash, Size: uint32(len(code)), Offset: uint32(offset), Chunk: chunk}}}, false, func() {})
		}
		w.runFor(time.Second)
		activate := &request{Command: command.Command{Body: command.Activate{Module: hash, Replaces: 1, Probation: protocol.Terms{Window: 1000, Allowed: 10}}}}
		w.issue(activate, true, func() { w.activations = append(w.activations, activate.receipt.Index) })
		w.runFor(30 * time.Second) // for a snapshot, from which it will start
		h := w.machines[w.lastLeader%7+1]
		if verdict := h.boot.replica.Catalog().Active().Probation.Verdict; verdict != protocol.ProbationRunning {
			t.Fatalf("the probation is %v", verdict)
		}
		h.crash()
		h.compilesIn = compiling
		h.start()
		serves := func() bool { return h.boot.replica.Status().State == status.Serving }
		if w.runUntil(compiling, serves) {
			t.Error("it serves before it has compiled the previous rules")
		}
		if !w.runUntil(3*compiling, serves) {
			t.Error("it does not serve afterwards")
		}
	})
}
