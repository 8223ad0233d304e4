package lifecycle

import (
	"cmp"
	"slices"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/sandbox"
)

// This file is the one place that says which modules a command may run. All commands wait while the machine waits for a
// compiler, so a replica keeps these compiled, and compiles them before it serves. See journal/nothing-waits-for-the-compiler.md.

// A Module is one that the state holds, whether of a version or staged.
type Module struct {
	Hash protocol.Hash
	code *code
}

// Load returns the program that runs the module at a format level.
func (m Module) Load(l Loader, level int) (*sandbox.Program, error) {
	return LoadAt(l, level, m.Hash, m.code.bytes())
}

const (
	usualMemory = 32 << 30
	// RollbacksAhead is how many rollbacks by hand find their rules compiled. A replica holds back the next until it has those too.
	RollbacksAhead = 2
	// MostUnproven bounds each end of a run of unproven versions, since a restart compiles them all. Every save under `dev` adds one.
	MostUnproven = 4
)

// Needed returns the modules that may run without another vote, each once, the most urgent first. They are those of
// the running pass, the active version, the schedule, any outstanding timers, a probation and a rollback. oldest is [Contents.Oldest].
//
// Each takes about 100 MB. So of a long run of versions, this keeps at each end one for every 2 GiB of the machine's memory,
// which is 0 if unknown. A command that needs one from the middle waits for the compiler, unless the ends have moved there in time.
func (c *Catalog) Needed(oldest uint32, memory int64) (modules []Module) {
	add := func(m Module) {
		if !slices.ContainsFunc(modules, func(other Module) bool { return other.Hash == m.Hash }) {
			modules = append(modules, m)
		}
	}
	addVersions := func(versions ...*Version) {
		for _, v := range versions {
			add(Module{v.Module, c.modules[v.Number-1].code})
		}
	}
	if c.Migration != nil {
		addVersions(&c.Versions[c.Migration.Version-1])
	}
	addVersions(c.Active())
	for _, staged := range c.Complete() {
		if c.Schedule.Pending() && c.Schedule.Module == staged.Hash {
			add(staged)
		}
	}
	atEachEnd := max(int(cmp.Or(memory, usualMemory)>>31), 1)
	addVersions(c.withTimersLeft(oldest, uint32(atEachEnd))...)
	addVersions(c.Referees()...)
	addVersions(c.wayBack(min(atEachEnd, MostUnproven))...)
	return modules
}

// Complete returns the modules that are completely staged, the newest first.
func (c *Catalog) Complete() (modules []Module) {
	for _, s := range slices.Backward(c.Staged) {
		if s.Complete {
			modules = append(modules, Module{s.Module, s.code})
		}
	}
	return modules
}

// withTimersLeft returns the versions whose timers may still run. One timer that cannot run holds on to all that follow it.
func (c *Catalog) withTimersLeft(oldest, atEachEnd uint32) (versions []*Version) {
	for number := oldest; number != 0 && number < c.Active().Number; number++ {
		nearAnEnd := number < oldest+atEachEnd || number+atEachEnd >= c.Active().Number
		if v := &c.Versions[number-1]; nearAnEnd && len(v.Description.Timers) > 0 {
			versions = append(versions, v)
		}
	}
	return versions
}

// wayBack returns the versions that one rollback after another would bring back. It goes on to the first that is proven, whatever
// has become of the active one. Probations may fail all the way there, and those of this version and the next take their referees from it.
func (c *Catalog) wayBack(atEachEnd int) (versions []*Version) {
	v, obstacle := c.Previous()
	for ; obstacle == nil; v, obstacle = c.before(v) {
		if versions = append(versions, v); len(versions) >= RollbacksAhead && !c.unproven(v) {
			break
		}
	}
	if near, far := max(atEachEnd, RollbacksAhead), len(versions)-atEachEnd; near < far {
		return slices.Delete(versions, near, far)
	}
	return versions
}
