package upgrade

import (
	"cmp"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/replica/apply"
	"example.com/rulebook/internal/replica/loop"
)

// This file compiles the earlier versions that may run again, so that no command waits for that.
// They are still compiled from their time, except after a restart, a rollback or a copied snapshot.

const usualMemory = 32 << 30

// warmFallback compiles the rules that a rollback would bring back, and any others that a probation asks.
func (c *Compiler) warmFallback() {
	for _, v := range c.Applier.Head().Catalog.Standbys() {
		c.warm(v, "cannot run the previous rules, and would halt at a rollback")
	}
}

// warmSteps compiles the versions that outstanding steps need, and reports whether there are any.
func (c *Compiler) warmSteps() bool {
	versions := c.stepVersions(c.Applier.Head())
	for _, v := range versions {
		c.warm(v, "cannot run earlier rules, and would halt at one of their outstanding steps")
	}
	return len(versions) > 0
}

// stepVersions returns those before the active one whose timers, job or conversion may still run after a batch.
//
// Each takes about 100 MB, and one timer that cannot run holds on to all that follow it. So beyond one for each GiB
// of memory, this leaves out those in the middle. A command that needs one of them waits for the compiler.
func (c *Compiler) stepVersions(b *apply.Batch) (versions []*machine.Version) {
	all, pass, oldest := b.Catalog.Versions, b.Catalog.Migration, b.Contents.Oldest
	atEachEnd := uint32(max(cmp.Or(c.Memory, usualMemory)>>30/2, 1))
	for i := range len(all) - 1 {
		v := &all[i]
		hasTimersLeft := oldest != 0 && v.Number >= oldest && len(v.Description.Timers) > 0
		nearAnEnd := v.Number < oldest+atEachEnd || v.Number+atEachEnd >= uint32(len(all))
		if hasTimersLeft && nearAnEnd || pass != nil && pass.Version == v.Number {
			versions = append(versions, v)
		}
	}
	return versions
}

func (c *Compiler) warm(v *machine.Version, warning string) {
	if c.warmed[v.Module] {
		return
	}
	catalog := c.Applier.Head().Catalog
	c.warmed[v.Module] = true
	c.warming++
	c.Loop.Do(loop.CompileLane, func() func() {
		if _, err := machine.LoadAt(c.Programs, catalog.Level, v.Module, catalog.Module(v.Number)); err != nil {
			c.Loop.Log.Warn(warning, "version", v.Number, "error", err)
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

// Prepared reports false while the very next command might need earlier rules that are not compiled.
// A replica that began to serve then would stand still for the compiler, and soon refuse.
func (c *Compiler) Prepared() bool {
	needed := c.warmSteps()
	if c.Applier.Head().Catalog.Active().Probation.Verdict == protocol.ProbationRunning {
		c.warmFallback()
		needed = true
	}
	return !needed || c.warming == 0
}
