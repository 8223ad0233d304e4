package replica

import (
	"time"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine"
)

const nudgeEvery = 500 * time.Millisecond

// prospects prepares for the changes of version that are not staged just before.
type prospects struct {
	warmed    protocol.Hash // the fallback, once it has been sent to the compiler
	warming   int           // fallbacks that the compiler has yet to finish
	nextNudge time.Duration
}

// warmFallback compiles the rules that a rollback would bring back, so that no command waits
// for that. They are still compiled from their time, except after a restart or a rollback.
func (r *Replica) warmFallback() {
	c := r.head().catalog
	v, obstacle := c.Fallback()
	if obstacle != nil {
		r.warmed = protocol.Hash{}
		return
	}
	if r.warmed == v.Module {
		return
	}
	r.warmed = v.Module
	r.warming++
	r.World.Do(CompileLane, func() func() {
		if _, err := r.Programs.Load(v.Module, c.Module(v.Number)); err != nil {
			r.Log.Warn("cannot run the previous rules, and would halt at a rollback", "version", v.Number, "error", err)
		}
		return func() { r.warming-- }
	})
}

// onceWarm puts off a rollback until its rules are compiled here. The others began when
// this replica did, so then the rollback waits for the compiler, and the calls behind it do not.
func (r *Replica) onceWarm(then func()) {
	if r.refusal == nil && r.tally != nil {
		if r.warmFallback(); r.warming > 0 {
			r.World.Do(CompileLane, func() func() { return then }) // a lane keeps its order
			return
		}
	}
	then()
}

// unprepared reports whether the very next command might bring back rules that are not compiled.
// A replica that began to serve then would stand still for the compiler, and soon refuse.
func (r *Replica) unprepared() bool {
	if r.head().catalog.Active().Probation.Verdict != protocol.ProbationRunning {
		return false
	}
	r.warmFallback()
	return r.warming > 0
}

// nudge orders a ping when a schedule is due, since only a command moves the logged time.
func (r *Replica) nudge() {
	if !r.raft.Leads() || r.refusal != nil || r.tally == nil || !r.head().catalog.Due(r.Now().UnixNano()) {
		return
	}
	if now := r.World.Elapsed(); now >= r.nextNudge {
		r.nextNudge = now + nudgeEvery
		r.admit((&machine.Command{Kind: machine.Ping}).Append(nil), func(machine.Receipt, error) {})
	}
}
