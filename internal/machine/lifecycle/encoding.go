package lifecycle

import (
	"errors"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine/codec"
	"example.com/rulebook/internal/machine/outcomes"
	"example.com/rulebook/internal/machine/settings"
	"example.com/rulebook/internal/machine/table"
	"example.com/rulebook/internal/release"
	"example.com/rulebook/internal/schema"
)

// The digest and a snapshot use these same encodings, so neither can leave out
// what the other holds. A blob appears as its hash; a snapshot carries its bytes apart.

// EncodeVersions writes the list of versions.
func (c *Catalog) EncodeVersions(e *codec.Encoder) {
	e.Count(len(c.Versions))
	for i := range c.Versions {
		v := &c.Versions[i]
		e.Hash(v.Module)
		e.Sum(c.modules[i].code.sum)
		e.Sum(c.modules[i].description.sum)
		e.Uint64(v.First)
		e.Uint64(v.Last)
		e.Int64(v.ActivatedAt)
		e.ID(v.Request)
		e.String(v.By)
		e.String(v.Rehearsal)
		e.Flag(v.Repair)
		e.Uint64(v.MigratedAt)
		e.String(string(v.Why))
		e.Uint32(v.Restores)
		e.String(string(v.Probation.Verdict))
		e.Terms(v.Probation.Terms)
		e.Tally(v.Probation.Tally)
		encodeComparison(e, &v.Probation, c.Level)
	}
}

func (c *Catalog) decodeVersions(d *codec.Decoder, b Attachments) error {
	var versions []Version
	var modules []module
	descriptions := map[table.Sum]*schema.Description{}
	for i := range d.Count() {
		hash, mod := d.Hash(), module{b.decodeCode(d), b.decode(d)}
		if d.Require(mod.code != nil); d.Bad {
			return nil
		}
		v := Version{
			Number: uint32(i + 1), Module: hash, Size: mod.code.size, First: d.Uint64(), Last: d.Uint64(),
			ActivatedAt: d.Int64(), Request: d.ID(), By: d.String(), Rehearsal: d.String(), Repair: d.Flag(), MigratedAt: d.Uint64(),
			Why: protocol.Why(d.String()), Restores: d.Uint32(),
			Probation:   protocol.Probation{Verdict: protocol.Verdict(d.String()), Terms: d.Terms(), Tally: d.Tally()},
			Description: descriptions[mod.description.sum],
		}
		decodeComparison(d, &v.Probation, c.Level)
		d.Require(v.Restores < v.Number)
		if v.Description == nil {
			var err error
			if v.Description, err = schema.Parse(mod.description.bytes); err != nil {
				return err
			}
			descriptions[mod.description.sum] = v.Description
		}
		versions, modules = append(versions, v), append(modules, mod)
	}
	d.Require(len(versions) > 0)
	c.setVersions(versions, modules)
	return nil
}

// encodeWork encodes all but the versions and the registry: the settings, the staged modules, the migration and the schedule.
func (c *Catalog) encodeWork(e *codec.Encoder) {
	c.Settings.Encode(e)
	e.Count(len(c.Staged))
	for i := range c.Staged {
		c.Staged[i].encode(e)
	}
	if e.Flag(c.Migration != nil); c.Migration != nil {
		c.Migration.encode(e)
	}
	if e.Flag(c.Schedule != nil); c.Schedule != nil {
		c.Schedule.encode(e, c.Level)
	}
	c.encodeSteps(e)
}

func (c *Catalog) decodeWork(d *codec.Decoder, b Attachments) {
	c.Settings = settings.Decode(d, c.Settings)
	for n := d.Count(); n > 0 && !d.Bad; n-- {
		c.Staged = append(c.Staged, decodeStaged(d, b, c.HighestVoter()))
	}
	if d.Flag() {
		c.Migration = decodeMigration(d)
		d.Require(c.Migration.Version > 0 && int(c.Migration.Version) <= len(c.Versions))
		d.Require(c.Migration.state != awaitsRepair || release.DroppedRepairHolds.At(c.Level))
	}
	if d.Flag() {
		c.Schedule = decodeSchedule(d, c.Level)
	}
	c.decodeSteps(d)
	d.Require(d.Bad || c.checkPass() == nil)
}

func (s *Schedule) encode(e *codec.Encoder, level int) {
	e.Int64(s.At)
	e.Hash(s.Module)
	e.String(s.Name)
	e.String(s.Label)
	e.Uint32(s.Layout)
	e.Uint32(s.Replaces)
	e.Flag(s.Repair)
	e.ID(s.Request)
	e.String(s.By)
	e.String(s.Rehearsal)
	e.Terms(s.Probation)
	e.String(s.Lapsed)
	if release.ProbationComparesMethods.At(level) {
		s.Rises.Encode(e)
	}
}

func decodeSchedule(d *codec.Decoder, level int) *Schedule {
	s := &Schedule{
		At: d.Int64(), Module: d.Hash(), Name: d.String(), Label: d.String(), Layout: d.Uint32(), Replaces: d.Uint32(), Repair: d.Flag(),
		Request: d.ID(), By: d.String(), Rehearsal: d.String(), Probation: d.Terms(), Lapsed: d.String(),
	}
	if release.ProbationComparesMethods.At(level) {
		s.Rises = outcomes.DecodeRises(d)
	}
	return s
}

func (s *Staged) encode(e *codec.Encoder) {
	e.Hash(s.Module)
	e.Uint32(s.Size)
	var sum table.Sum
	if s.Complete {
		sum = s.code.sum
	}
	e.Sum(sum)
	for _, chunk := range s.chunks {
		e.Sum(chunk.sum)
	}
	for _, v := range s.Votes {
		e.Flag(v.Ready)
		e.String(v.Refusal)
		e.Flag(v.Incapable)
	}
}

func decodeStaged(d *codec.Decoder, b Attachments, voters int) Staged {
	s := Staged{Module: d.Hash(), Size: d.Uint32(), code: b.decodeCode(d)}
	if s.code != nil {
		s.Complete, s.Received = true, s.code.size
	}
	for !s.Complete && len(s.chunks) < chunksIn(s.Size) && !d.Bad {
		chunk := b.decode(d)
		s.chunks, s.Received = append(s.chunks, chunk), s.Received+uint32(len(chunk.bytes))
	}
	for range voters {
		s.Votes = append(s.Votes, Vote{Ready: d.Flag(), Refusal: d.String(), Incapable: d.Flag()})
	}
	return s
}

func (g *Migration) encode(e *codec.Encoder) {
	e.Uint32(g.Version)
	e.Uint32(g.From)
	e.Uint32(g.To)
	e.Int64(g.StartedAt)
	e.Uint64(g.Total)
	e.Uint64(g.Left)
	e.Uint64(g.Stuck)
	e.Flag(g.Swept())
	*e = append(*e, byte(g.state))
	e.String(g.Cursor)
	e.Count(len(g.StuckKeys))
	for _, key := range g.StuckKeys {
		e.String(key)
	}
}

func decodeMigration(d *codec.Decoder) *Migration {
	g := &Migration{
		Version: d.Uint32(), From: d.Uint32(), To: d.Uint32(), StartedAt: d.Int64(),
		Total: d.Uint64(), Left: d.Uint64(), Stuck: d.Uint64(),
	}
	d.Require(d.Flag() == g.Swept())
	g.enter(passState(d.Byte()))
	d.Require(g.state <= awaitsRoom)
	g.Cursor = d.String()
	for range d.Count() {
		g.StuckKeys = append(g.StuckKeys, d.String())
	}
	return g
}

// encodeComparison encodes what levels 4 and 6 add to a version's probation.
func encodeComparison(e *codec.Encoder, p *protocol.Probation, level int) {
	if !release.ProbationComparesMethods.At(level) {
		return
	}
	e.String(p.ExpectedRises)
	e.String(p.Jump.Method)
	e.String(p.Jump.Outcome)
	e.Outcomes(p.Jump.Before)
	e.Outcomes(p.Jump.Now)
	if release.ProbationJudgesCallers.At(level) {
		e.Flag(p.Inconclusive)
		e.String(p.TrippedBy)
		e.Uint32(p.Discounted)
	}
}

func decodeComparison(d *codec.Decoder, p *protocol.Probation, level int) {
	if release.ProbationComparesMethods.At(level) {
		p.ExpectedRises = d.String()
		p.Jump = protocol.Jump{Method: d.String(), Outcome: d.String(), Before: d.Outcomes(), Now: d.Outcomes()}
	}
	if release.ProbationJudgesCallers.At(level) {
		p.Inconclusive, p.TrippedBy, p.Discounted = d.Flag(), d.String(), d.Uint32()
	}
}

// EncodeRest writes all that EncodeVersions and the settings' lists leave out. A snapshot has the probation's counts between the two.
func (c *Catalog) EncodeRest(e *codec.Encoder) {
	c.encodeRegistry(e)
	c.encodeWork(e)
}

// ErrMalformed says that a snapshot's header cannot be decoded.
var ErrMalformed = errors.New("its header is malformed, or names a module that is missing or damaged")

// Decode reads what EncodeVersions and EncodeRest wrote, given settings that have their level, founders and lists.
// It calls between when it has read the versions.
func Decode(d *codec.Decoder, s settings.Settings, seed uint64, a Attachments, between func(versions []Version)) (*Catalog, error) {
	c := Catalog{Settings: s, seed: seed}
	err := c.decodeVersions(d, a)
	if d.Bad {
		return nil, ErrMalformed
	}
	if err != nil {
		return nil, err
	}
	between(c.Versions)
	c.decodeRegistry(d)
	if d.Bad {
		return nil, ErrMalformed
	}
	c.decodeWork(d, a)
	if !d.Done() {
		return nil, ErrMalformed
	}
	return c.sealed(), nil
}
