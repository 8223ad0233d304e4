package upgrade

import (
	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/replica/loop"
)

// warmFallback compiles the rules that a rollback would bring back, so that no command waits
// for that. They are still compiled from their time, except after a restart or a rollback.
func (c *Compiler) warmFallback() {
	catalog := c.Applier.Head().Catalog
	v, obstacle := catalog.Previous()
	if obstacle != nil {
		c.warmed = protocol.Hash{}
		return
	}
	if c.warmed == v.Module {
		return
	}
	c.warmed = v.Module
	c.warming++
	c.Loop.Do(loop.CompileLane, func() func() {
		if _, err := machine.LoadAt(c.Programs, catalog.Level, v.Module, catalog.Module(v.Number)); err != nil {
			c.Loop.Log.Warn("cannot run the previous rules, and would halt at a rollback", "version", v.Number, "error", err)
		}
		return func() { c.warming-- }
	})
}

// OnceWarm puts off a rollback until its rules are compiled here. The others began when
// this replica did, so then the rollback waits for the compiler, and the calls behind it do not.
func (c *Compiler) OnceWarm(then func()) {
	if c.Serving() {
		if c.warmFallback(); c.warming > 0 {
			c.Loop.Do(loop.CompileLane, func() func() { return then }) // a lane keeps its order
			return
		}
	}
	then()
}

// Prepared reports false while the very next command might bring back rules that are not compiled.
// A replica that began to serve then would stand still for the compiler, and soon refuse.
func (c *Compiler) Prepared() bool {
	if c.Applier.Head().Catalog.Active().Probation.Verdict != protocol.ProbationRunning {
		return true
	}
	c.warmFallback()
	return c.warming == 0
}
