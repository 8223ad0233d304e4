package upgrade

import (
	"cmp"
	"errors"
	"slices"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/sandbox"
)

// A voter holds its vote this long for the observers beneath it, whose
// clients would otherwise wait at the activation until they had compiled.
const observersGraceTicks = 1000

// It may have had the module compiled before that was staged. So it first gives them this long to say that they lack it, from any depth.
const observersWordTicks = 50

// vote is this host's word on a module. It is logged if that is staged.
type vote struct {
	lifecycle.Vote
	sending bool
	castAt  int // tick
	owedAt  int // the tick since which the state has lacked it, or 0
	level   int // the format level that it is for; a refusal may not hold at another
}

// cast takes the reason why the module should not become a version here, or nil.
func (v *vote) cast(flaw error, level, now int) {
	word := lifecycle.Vote{Ready: true}
	if refusal, ok := errors.AsType[*sandbox.Refusal](flaw); ok {
		word = lifecycle.Vote{Refusal: cmp.Or(refusal.Reason, "no reason given")}
	} else if flaw != nil {
		word = lifecycle.Vote{Refusal: flaw.Error(), Incapable: true}
	}
	if word != v.Vote {
		v.castAt = now
	}
	v.Vote, v.level = word, level
}

func (v *vote) holdsAt(level int) bool { return v.Ready || v.Cast() && v.level == level }

// undecided reports whether this host owes its word on a staged module.
func (c *Compiler) undecided(staged lifecycle.Module) bool {
	catalog := c.head.catalog
	return !c.of(staged.Hash).holdsAt(catalog.Level) && !c.hasRefused(catalog.Find(staged.Hash).Votes)
}

// hasRefused reports whether this voter has logged that a module is at fault.
func (c *Compiler) hasRefused(votes []lifecycle.Vote) bool {
	return c.Self != 0 && c.Self <= len(votes) && votes[c.Self-1].Cast() && !votes[c.Self-1].Ready && !votes[c.Self-1].Incapable
}

// Busy reports whether a serving replica has yet to finish with a staged module.
func (c *Compiler) Busy() bool { return c.Serving() && slices.ContainsFunc(c.head.staged, c.undecided) }

// Incapable reports whether this host has known for so many ticks that it would halt if a staged module were activated.
// It leaves out a module that too many voters have declined.
func (c *Compiler) Incapable(ticks int) bool {
	catalog := c.Applier.Catalog()
	if catalog == nil {
		return false
	}
	return slices.ContainsFunc(catalog.Staged, func(s lifecycle.Staged) bool {
		m := c.modules[s.Module]
		return m != nil && m.Incapable && c.Loop.Ticks()-m.castAt >= ticks && catalog.MayGetMajority(s.Votes)
	})
}

// Vote logs each vote that the state does not show yet.
//
// It withdraws the word of an earlier boot until it has compiled the module again. A host that was incapable may have been
// mended since. And an activation that counted on one that is no longer ready would hold up every call.
func (c *Compiler) Vote() {
	if c.Self == 0 || !c.Serving() {
		return
	}
	catalog := c.Applier.Head().Catalog
	for _, s := range catalog.Staged {
		if c.Self > len(s.Votes) { // it has yet to execute its own admission
			return
		}
		m, logged := c.of(s.Module), s.Votes[c.Self-1]
		decided, withdrawn := m.holdsAt(catalog.Level), logged == lifecycle.Withdrawn
		outdated := logged.Ready && !m.tried || logged.Incapable && !withdrawn
		if !s.Complete || logged.Cast() && !withdrawn {
			m.owedAt = 0
		} else if m.owedAt == 0 {
			m.owedAt = c.Loop.Ticks()
		}
		switch {
		case m.sending || !s.Complete:
		case !decided && outdated:
			c.send(s.Module, &m.vote, lifecycle.Withdrawn)
		case !decided || logged.Cast() && logged.Ready == m.Ready && !withdrawn:
		case !c.awaitsObservers(&m.vote):
			c.send(s.Module, &m.vote, m.Vote)
		}
	}
}

func (c *Compiler) awaitsObservers(v *vote) bool {
	now := c.Loop.Ticks()
	return !c.Childless() && (now < v.owedAt+observersWordTicks || c.ChildrenBusy() && now < max(v.castAt, v.owedAt)+observersGraceTicks)
}

func (c *Compiler) send(module protocol.Hash, v *vote, word lifecycle.Vote) {
	v.sending = true
	ready := command.Command{Body: command.Ready{Module: module, Voter: uint8(c.Self), Refusal: word.Refusal, Incapable: word.Incapable}}
	c.Intake.Admit(ready.Append(nil), func(machine.Receipt, error) { v.sending = false })
}
