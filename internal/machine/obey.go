package machine

import (
	"fmt"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine/codec"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/machine/outcomes"
	"example.com/rulebook/internal/machine/refusal"
	"example.com/rulebook/internal/machine/settings"
	"example.com/rulebook/internal/release"
)

// This file has the handler of each command that is not a call, a wake or a ping. Such a command is a block of its own.
// Packages settings and lifecycle decide what most of them come to, and the machine only adopts the result.

// administer carries out one of those commands, in its turn. An error is the host's trouble, and nothing has then changed.
func (m *Machine) administer(d *draft) error {
	before := m.catalog
	m.catalog = before.WithLateness(m.time)
	err := d.receipt.answer(m.obey(d.Command(), d))
	if err == nil && m.shadow.Of != 0 && before.Migration == nil && m.catalog.Migration != nil {
		err = m.shadowThroughPass()
	}
	if err != nil {
		m.catalog = before
	}
	m.workers[0].catalog = m.catalog // its receipt is kept at the level that it leaves
	return err
}

// obey returns a refusal, the host's trouble, or nil.
func (m *Machine) obey(cmd command.Command, d *draft) (err error) {
	c := m.catalog
	if cmd.NeedsEntries() && !release.Entries.At(c.Level) {
		return refusal.New(protocol.WrongLevel,
			"jobs, timers and kept rows need format level %d, and the cluster is at level %d; raise it first with `rulebook level --raise %[1]d`",
			release.Entries, c.Level)
	}
	switch body := cmd.Body.(type) {
	case command.Stage:
		return m.stage(body, &d.receipt)
	case command.Ready:
		return m.adopt(c.WithVote(body))
	case command.Activate:
		next, err := c.WithActivation(lifecycle.Activation{Activate: body, Request: cmd.ID, By: cmd.By}, m.turn())
		return m.adoptVersion(next, body.Rises, err)
	case command.Rollback:
		next, err := c.WithRollback(body, cmd.By, m.turn())
		return m.adoptVersion(next, outcomes.Rises{}, err)
	case command.Cancel:
		return m.adopt(c.WithCancellation())

	case command.Sweep:
		d.log, err = m.measuredSweep(body.Records)
		d.logs = len(d.log) > 0
		return err
	case command.Pause:
		return m.adopt(c.WithPause())
	case command.Resume:
		return m.resume()
	case command.Job:
		return m.adopt(c.WithJob(body, cmd.By, m.turn()))
	case command.DropTable:
		return m.adopt(c.WithDrop(body.Name, m.turn()))
	case command.PauseTimers:
		return m.adopt(c.WithTimersPaused(true), nil)
	case command.ResumeTimers:
		return m.adopt(c.WithTimersPaused(false), nil)

	case command.Revoke:
		return m.configure(c.WithRevocation(settings.Revocation{Name: body.Name, Index: d.index, Time: m.time, By: cmd.By}))
	case command.Trust:
		return m.trust(body.Name)
	case command.Distrust:
		return m.configure(c.WithTrust(body.Name, false))
	case command.SetRelays:
		return m.configure(c.WithRelays(body.Relays))
	case command.SetVoters:
		return m.configure(c.WithVoters(body.Voters))
	case command.SetPatience:
		return m.configure(c.WithPatience(body.Patience))
	case command.SetQuotas:
		return m.setQuotas(body.Quotas)
	case command.SetCeiling:
		return m.setCeiling(body.Ceiling)
	case command.RaiseLevel:
		return m.raiseLevel(int(body.Level))
	case command.NoteOutlet:
		return m.noteOutlet(body.Outlet, cmd.By, &d.receipt)
	}
	return fmt.Errorf("this binary has no handler for commands of %v", cmd.Kind())
}

// turn tells the catalog about the rest of the state, before the command at the next index.
func (m *Machine) turn() lifecycle.Turn {
	counted := m.tally
	counted.Calls -= min(m.shadow.Questions, counted.Calls) // Those prove nothing, since they have no answer.
	return lifecycle.Turn{
		Index: m.index + 1, Time: m.time, Entries: m.table.Len(), Unconverted: m.unconverted(),
		Counted: counted, Discounted: m.discounted(), Load: m.load,
	}
}

// adopt takes the result of a change of the catalog.
func (m *Machine) adopt(next *lifecycle.Catalog, err error) error {
	if err == nil {
		m.catalog = next
	}
	return err
}

// configure takes the result of a change of the settings.
func (m *Machine) configure(s settings.Settings, err error) error {
	if err == nil {
		m.catalog = m.catalog.WithSettings(s)
	}
	return err
}

func (m *Machine) stage(chunk command.Stage, r *Receipt) error {
	next, spoilt, err := m.catalog.WithChunk(chunk)
	if spoilt {
		r.Outcome, r.Reason = Failed, protocol.BadChunk
	}
	return m.adopt(next, err)
}

func (m *Machine) resume() error {
	next, overruled, err := m.catalog.WithResumption(m.tally)
	if overruled {
		m.endCount(protocol.ProbationOverruled)
	}
	return m.adopt(next, err)
}

// trust changes nothing if the name is trusted already.
func (m *Machine) trust(name string) error {
	s, err := m.catalog.WithTrust(name, true)
	if err != nil || len(s.Trusted) == len(m.catalog.Trusted) {
		return err
	}
	m.counts.Trust(outcomes.CallerOf(s.StemOf([]byte(name)), m.seed))
	return m.configure(s, nil)
}

func (m *Machine) setQuotas(q settings.Quotas) error {
	err := m.configure(m.catalog.WithQuotas(q))
	if err == nil && release.QuotaResumesSweep.At(m.catalog.Level) {
		m.catalog = m.catalog.WithRoom(m.room())
	}
	return err
}

func (m *Machine) setCeiling(c settings.Ceiling) error {
	err := m.configure(m.catalog.WithCeiling(c))
	if err == nil {
		m.catalog = m.catalog.WithRoom(m.room())
	}
	return err
}

// raiseLevel takes effect from the next index on.
func (m *Machine) raiseLevel(level int) error {
	from := m.catalog.Level
	if level == from {
		return nil
	}
	at := protocol.Moment{Index: m.index + 1, Time: m.time, Version: m.catalog.Active().Number}
	if err := m.configure(m.catalog.WithLevel(level, at)); err != nil {
		return err
	}
	if release.ProbationJudgesCallers.At(level) && !release.ProbationJudgesCallers.At(from) {
		m.leaveLevel5()
	}
	if m.tally.Calls == 0 { // Otherwise any row may be spoilt, so the probation keeps the terms under which it began.
		m.shadow = m.shadow.Cast(m.catalog)
	}
	return nil
}

// noteOutlet replies with one byte, which is 1 if it has replaced an archive.
func (m *Machine) noteOutlet(o settings.Outlet, by string, r *Receipt) error {
	o.By, o.Time = by, m.time
	s, replacedArchive, err := m.catalog.WithOutlet(o)
	if err == nil {
		r.Reply = []byte{codec.Flag(replacedArchive)}
	}
	return m.configure(s, err)
}
