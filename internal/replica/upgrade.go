package replica

import (
	"cmp"
	"errors"
	"maps"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/sandbox"
)

// A voter holds its vote this long for the observers beneath it, whose
// clients would otherwise wait at the activation until they had compiled.
const observersGraceTicks = 1000

// upgrades compiles staged modules, and says so in the log.
type upgrades struct {
	staged   map[protocol.Hash][]byte // the latest list, until compile has seen to it
	ownVotes map[protocol.Hash]*ownVote
	inUse    [2]catalogShape // of the released and the executed catalog
}

// ownVote is this host's word on a staged module.
type ownVote struct {
	machine.Vote
	sending bool
	castAt  int // tick
}

// catalogShape changes whenever the set of modules in use may have.
type catalogShape struct {
	versions, staged int
	newest           protocol.Hash
	migrating        bool
}

// compile starts on the staged modules that are new, off the command path. A replica
// that is catching up puts that off, since much of what its log stages is never run.
func (r *Replica) compile(staged map[protocol.Hash][]byte) {
	if staged != nil {
		r.staged = staged
	}
	if r.staged == nil || !r.current {
		return
	}
	staged, r.staged = r.staged, nil
	if r.ownVotes == nil {
		r.ownVotes = map[protocol.Hash]*ownVote{}
	}
	maps.DeleteFunc(r.ownVotes, func(h protocol.Hash, _ *ownVote) bool { return staged[h] == nil })
	for _, s := range r.head().catalog.Staged {
		module := staged[s.Module]
		if module == nil || r.hasRefused(s.Votes) || r.ownVotes[s.Module] != nil {
			continue
		}
		v := new(ownVote)
		r.ownVotes[s.Module] = v
		r.World.Do(CompileLane, func() func() {
			_, err := r.Programs.Load(s.Module, module)
			return func() {
				v.castAt = r.ticks
				if v.Vote = judge(err); err != nil {
					r.Log.Warn("cannot run a staged module", "module", s.Module, "error", err)
				}
				r.vote()
			}
		})
	}
	r.warmFallback()
}

// compiling reports whether a serving replica has yet to finish with a staged module.
func (r *Replica) compiling() bool {
	for _, v := range r.ownVotes {
		if !v.Cast() && r.refusal == nil {
			return true
		}
	}
	return false
}

// hasRefused reports whether this voter has logged that a module is at fault.
func (r *Replica) hasRefused(votes []machine.Vote) bool {
	return r.Self != 0 && votes[r.Self-1].Cast() && !votes[r.Self-1].Ready && !votes[r.Self-1].Incapable
}

func judge(err error) machine.Vote {
	if err == nil {
		return machine.Vote{Ready: true}
	}
	if refusal, ok := errors.AsType[*sandbox.Refusal](err); ok {
		return machine.Vote{Refusal: cmp.Or(refusal.Reason, "no reason given")}
	}
	return machine.Vote{Refusal: err.Error(), Incapable: true}
}

// vote logs each vote that the state does not show yet. An observer keeps its votes to itself.
func (r *Replica) vote() {
	if r.Self == 0 || r.refusal != nil || r.tally == nil {
		return
	}
	for _, s := range r.head().catalog.Staged {
		v, logged := r.ownVotes[s.Module], s.Votes[r.Self-1]
		if v == nil || !v.Cast() || v.sending || logged.Cast() && logged.Ready == v.Ready {
			continue
		}
		if r.feeder.Compiling() && r.ticks-v.castAt < observersGraceTicks {
			continue
		}
		v.sending = true
		c := machine.Command{Kind: machine.Ready, Module: s.Module, Voter: uint8(r.Self), Refusal: v.Refusal, Incapable: v.Incapable}
		r.admit(c.Append(nil), func(machine.Receipt, error) { v.sending = false })
	}
}

// modulesInUse lists the modules that the machine may still run, a rewind
// included, or returns nil if they are the same as last time.
func (r *Replica) modulesInUse() []protocol.Hash {
	released, head := r.released().catalog, r.head().catalog
	shapes := [2]catalogShape{shapeOf(released), shapeOf(head)}
	if shapes == r.inUse {
		return nil
	}
	r.inUse = shapes
	var modules []protocol.Hash
	for _, v := range head.Versions[max(0, len(released.Versions)-2):] {
		modules = append(modules, v.Module)
	}
	for _, c := range []*machine.Catalog{released, head} {
		if c.Migration != nil {
			modules = append(modules, c.Versions[c.Migration.Version-1].Module)
		}
		if v, obstacle := c.Fallback(); obstacle == nil {
			modules = append(modules, v.Module)
		}
		for _, s := range c.Staged {
			modules = append(modules, s.Module)
		}
	}
	return modules
}

func shapeOf(c *machine.Catalog) catalogShape {
	shape := catalogShape{versions: len(c.Versions), staged: len(c.Staged), migrating: c.Migration != nil}
	if len(c.Staged) > 0 {
		shape.newest = c.Staged[len(c.Staged)-1].Module
	}
	return shape
}
