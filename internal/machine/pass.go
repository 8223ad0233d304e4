package machine

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine/entry"
	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/release"
	"example.com/rulebook/internal/sandbox"
)

// This file has the step that each kind of pass takes on one entry. settle.go says when.

// runPass takes an entry through the running pass, or stops it there.
func (s *settler) runPass(key []byte, e *entry.Entry, done *settlement) (err error) {
	c, fuel := s.step.catalog, s.fuel
	switch g := c.Migration; {
	case s.spent >= catchUpFuel:
		done.stopped = errCatchingUp
	case g.Kind == lifecycle.Dropping:
		e.DeleteRow(g.Dropped)
	case g.Kind == lifecycle.RunningJob:
		err = s.runJob(key, e, done)
	default:
		err = s.convert(key, e, done)
	}
	if err != nil {
		s.converter.close()
	}
	// A conversion that fails makes no progress, so to count it could keep a call catching up for ever.
	if done.stopped == nil && release.PassesCountAsCatchingUp.At(c.Level) {
		s.spent += s.fuel - fuel
	}
	return err
}

// runJob skips an entry that has no row for the job, and marks one for which the job fails.
func (s *settler) runJob(key []byte, e *entry.Entry, done *settlement) error {
	c := s.step.catalog
	g, job := c.Migration, c.RunningJob()
	if _, found := e.Row(job.Table); !found || job.Stopped || job.Retry && !e.Skipped.Has(job.Mark) {
		return nil
	}
	if c.RepairNeeded {
		done.stopped = held(key, "job:"+job.Name)
		return nil
	}
	if err := s.beginStep(&s.converter, e, c.PassPlace(), g.Version); err != nil {
		return err
	}
	position, _ := c.Versions[g.Version-1].Description.Job(job.Name)
	result, err := s.converter.instance.RunJob(position, key, job.Args, g.StartedAt, &s.step)
	if errors.Is(err, sandbox.ErrBadArguments) {
		result = sandbox.Result{Outcome: sandbox.Failed, Reason: protocol.BadArguments, Printed: []byte(err.Error())}
	} else if err != nil {
		return fmt.Errorf("running job %s on %q: %w", job.Name, key, err)
	}
	done.jobFailed = !s.endStep(e, &result, entry.Step{Kind: entry.JobStep, Key: key, Version: g.Version, Position: position, Time: g.StartedAt})
	if !done.jobFailed {
		e.Skipped = e.Skipped.Without(func(mark uint32) bool { return mark == job.Mark })
	} else if job.Mark != 0 {
		e.Skipped = e.Skipped.With(job.Mark)
	}
	return nil
}

// convert converts all of an entry's rows whose layouts change, or none.
func (s *settler) convert(key []byte, e *entry.Entry, done *settlement) error {
	c := s.step.catalog
	g := c.Migration
	if !slices.ContainsFunc(e.Rows, func(r entry.Row) bool { return slices.Contains(g.Tables, r.Table) }) {
		return nil
	}
	if c.RepairNeeded {
		done.stopped = stuckIn(g, key, protocol.RepairNeeded, nil)
		return nil
	}
	if err := s.beginStep(&s.converter, e, c.PassPlace(), g.Version); err != nil {
		return err
	}
	logged := len(s.log)
	result, err := s.convertRows(key)
	if err != nil {
		return fmt.Errorf("converting record %q: %w", key, err)
	}
	if s.judge(&result); result.Outcome != sandbox.OK {
		s.log, done.stopped = s.log[:logged], stuckIn(g, key, result.Reason, bytes.Clone(result.Printed))
		return nil
	}
	e.Set(&s.step.copy.Entry)
	return nil
}

// convertRows converts the step's copy, up to the first row that fails.
func (s *settler) convertRows(key []byte) (result sandbox.Result, err error) {
	c, e := s.step.catalog, &s.step.copy.Entry
	g := c.Migration
	keepRows(g, e)
	s.step.converting = g.Tables
	for position, id := range s.step.binding.Tables {
		old, found := e.Row(id)
		if !found || !slices.Contains(g.Tables, id) {
			continue
		}
		result, err = s.converter.instance.ConvertRow(position, key, old, g.StartedAt, &s.step)
		if s.fuel += result.Fuel; err != nil || result.Outcome != sandbox.OK {
			return result, err
		}
		e.PutRow(id, s.step.hold(result.Reply))
		if len(s.step.events) > 0 {
			s.note(&entry.Step{Kind: entry.ConversionStep, Key: key, Version: g.Version, Position: position, Time: g.StartedAt, Events: s.step.events})
			s.step.events = s.step.events[:0]
		}
	}
	shedKept(c, e)
	return result, nil
}
