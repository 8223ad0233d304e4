package sim

import (
	"testing"
	"time"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/machine/lifecycle"
)

// However long a restarted host takes to compile, its old word must not count against the module meanwhile. Its new word must follow.
func TestARestartedVoterWithdrawsItsWordThatItCannotRunAModule(t *testing.T) {
	t.Parallel()
	const compiling = 40 * time.Second
	for _, mended := range []bool{true, false} {
		atRest(t, 0, func(w *world) {
			self := w.lastLeader%7 + 1
			h, other := w.machines[self], w.machines[self%7+1]
			h.programs.newest = 1
			code := module(2)
			for offset := 0; offset < len(code); offset += protocol.ChunkSize {
				chunk := code[offset:min(len(code), offset+protocol.ChunkSize)]
				w.issue(&request{Command: command.Command{Body: command.Stage{Module: protocol.HashOf(code), Size: uint32(len(code)), Offset: uint32(offset), Chunk: chunk}}}, false, func() {})
			}
			await := func(what string, within time.Duration, holds func(lifecycle.Vote) bool) {
				if !w.runUntil(within, func() bool {
					staged := other.boot.replica.Catalog().Staged
					return len(staged) == 1 && holds(staged[0].Votes[self-1])
				}) {
					t.Errorf("mended %v: the voter has not %s", mended, what)
				}
			}
			await("said that it is incapable", 5*time.Second, func(v lifecycle.Vote) bool { return v.Incapable })
			h.crash()
			if h.compilesIn = compiling; mended {
				h.programs.newest = 2
			}
			h.start()
			await("withdrawn that", 10*time.Second, func(v lifecycle.Vote) bool { return v == lifecycle.Withdrawn })
			await("voted again", 2*compiling, func(v lifecycle.Vote) bool { return v.Cast() && v != lifecycle.Withdrawn && v.Ready == mended })
		})
	}
}
