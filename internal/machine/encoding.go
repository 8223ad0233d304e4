package machine

import (
	"example.com/rulebook/api/protocol"
	"example.com/rulebook/api/voters"
	"example.com/rulebook/internal/machine/table"
	"example.com/rulebook/internal/release"
	"example.com/rulebook/internal/schema"
)

// The digest and a snapshot use these same encodings, so neither can leave out
// what the other holds. A blob appears as its hash; a snapshot carries its bytes apart.

func (c *constants) encode(e *encoder) {
	e.uint64(c.seed)
	e.count(c.founders)
}

func (c *constants) decode(d *decoder) {
	c.seed, c.founders = d.uint64(), int(d.uint32())
	d.require(c.check() == nil)
}

func (u *upgrades) encodeVersions(e *encoder) {
	e.count(len(u.versions))
	for i := range u.versions {
		v := &u.versions[i]
		e.hash(v.Module)
		e.sum(u.modules[i].code.sum)
		e.sum(u.modules[i].description.sum)
		e.uint64(v.First)
		e.uint64(v.Last)
		e.int64(v.ActivatedAt)
		e.id(v.Request)
		e.string(v.By)
		e.string(v.Rehearsal)
		e.flag(v.Repair)
		e.uint64(v.MigratedAt)
		e.string(string(v.Why))
		e.uint32(v.Restores)
		e.string(string(v.Probation.Verdict))
		e.terms(v.Probation.Terms)
		e.tally(v.Probation.Tally)
		e.comparison(&v.Probation, u.level)
	}
}

func (e *encoder) id(id ID) {
	if e.flag(id != ID{}); id != (ID{}) {
		*e = append(*e, id[:]...)
	}
}

func (e *encoder) terms(t protocol.Terms) {
	e.uint32(t.Window)
	e.uint32(t.Allowed)
}

func (e *encoder) tally(t protocol.Tally) {
	e.uint32(t.Calls)
	e.uint32(t.Failures)
}

func (d *decoder) id() (id ID) {
	if d.flag() {
		copy(id[:], d.take(len(id)))
	}
	return id
}

func (d *decoder) terms() protocol.Terms {
	return protocol.Terms{Window: d.uint32(), Allowed: d.uint32()}
}

func (d *decoder) tally() protocol.Tally {
	return protocol.Tally{Calls: d.uint32(), Failures: d.uint32()}
}

// blobs are the ones that a snapshot carried, by their hashes.
type blobs struct {
	plain map[table.Sum][]byte
	codes map[table.Sum]*code
}

// decode reads a blob's hash. The zero hash stands for no blob.
func (b blobs) decode(d *decoder) blob {
	sum := d.sum()
	bytes, ok := b.plain[sum]
	d.require(ok || sum == table.Sum{})
	return blob{bytes, sum}
}

// decodeCode reads a module's hash. The zero hash stands for none.
func (b blobs) decodeCode(d *decoder) *code {
	sum := d.sum()
	d.require(b.codes[sum] != nil || sum == table.Sum{})
	return b.codes[sum]
}

func (u *upgrades) decodeVersions(d *decoder, b blobs) error {
	var versions []Version
	var modules []module
	descriptions := map[table.Sum]*schema.Description{}
	for i := range d.count() {
		hash, mod := d.hash(), module{b.decodeCode(d), b.decode(d)}
		if d.require(mod.code != nil); d.bad {
			return nil
		}
		v := Version{
			Number: uint32(i + 1), Module: hash, Size: mod.code.size, First: d.uint64(), Last: d.uint64(),
			ActivatedAt: d.int64(), Request: d.id(), By: d.string(), Rehearsal: d.string(), Repair: d.flag(), MigratedAt: d.uint64(),
			Why: protocol.Why(d.string()), Restores: d.uint32(),
			Probation:   protocol.Probation{Verdict: protocol.Verdict(d.string()), Terms: d.terms(), Tally: d.tally()},
			Description: descriptions[mod.description.sum],
		}
		d.comparison(&v.Probation, u.level)
		d.require(v.Restores < v.Number)
		if v.Description == nil {
			var err error
			if v.Description, err = schema.Parse(mod.description.bytes); err != nil {
				return err
			}
			descriptions[mod.description.sum] = v.Description
		}
		versions, modules = append(versions, v), append(modules, mod)
	}
	d.require(len(versions) > 0)
	u.setVersions(versions, modules)
	return nil
}

// encodeWork encodes all but the versions: the voters, the limits, the relays, the staged modules, the migration and the schedule.
func (u *upgrades) encodeWork(e *encoder) {
	if release.VotersInState.At(u.level) {
		e.count(u.level)
		e.voters(u.voters)
	}
	if release.PatienceInState.At(u.level) {
		e.int64(int64(u.patience))
	}
	if release.RemovedLearnersKnown.At(u.level) {
		e.uint64(u.neverVoted)
	}
	if release.DiskCeiling.At(u.level) {
		e.ceiling(u.ceiling)
	}
	for _, f := range u.limits.each(u.level) {
		e.int64(*f.value)
	}
	e.strings(u.relays.list)
	if release.ProbationJudgesCallers.At(u.level) {
		e.strings(u.trusted)
	}
	e.count(len(u.staged))
	for i := range u.staged {
		u.staged[i].encode(e)
	}
	if e.flag(u.migration != nil); u.migration != nil {
		u.migration.encode(e)
	}
	if e.flag(u.schedule != nil); u.schedule != nil {
		u.schedule.encode(e, u.level)
	}
	u.encodeSteps(e)
}

func (u *upgrades) decodeWork(d *decoder, b blobs, founders int) {
	if release.VotersInState.At(u.level) {
		d.require(d.uint64() == uint64(u.level))
		u.voters = d.voters()
	}
	if release.PatienceInState.At(u.level) {
		u.patience = voters.Patience(d.int64())
	}
	if release.RemovedLearnersKnown.At(u.level) {
		u.neverVoted = d.uint64()
	}
	if release.DiskCeiling.At(u.level) {
		u.ceiling = d.ceiling()
	}
	for _, f := range u.limits.each(u.level) {
		*f.value = d.int64()
	}
	d.require(u.limits.completeAt(u.level) == nil)
	var err error
	u.relays, err = newRelays(d.strings(), u.level)
	d.require(err == nil)
	if release.ProbationJudgesCallers.At(u.level) {
		u.trusted = d.strings()
	}
	for n := d.count(); n > 0 && !d.bad; n-- {
		u.staged = append(u.staged, decodeStaged(d, b, u.highestVoter(founders)))
	}
	if d.flag() {
		u.migration = decodeMigration(d)
		d.require(u.migration.Version > 0 && int(u.migration.Version) <= len(u.versions))
		d.require(u.migration.state != awaitsRepair || release.DroppedRepairHolds.At(u.level))
	}
	if d.flag() {
		u.schedule = decodeSchedule(d, u.level)
	}
	u.decodeSteps(d)
	d.require(d.bad || u.checkPass() == nil)
}

func (s *Schedule) encode(e *encoder, level int) {
	e.int64(s.At)
	e.hash(s.Module)
	e.string(s.Name)
	e.string(s.Label)
	e.uint32(s.Layout)
	e.uint32(s.Replaces)
	e.flag(s.Repair)
	e.id(s.Request)
	e.string(s.By)
	e.string(s.Rehearsal)
	e.terms(s.Probation)
	e.string(s.Lapsed)
	if release.ProbationComparesMethods.At(level) {
		e.rises(s.Rises)
	}
}

func decodeSchedule(d *decoder, level int) *Schedule {
	s := &Schedule{
		At: d.int64(), Module: d.hash(), Name: d.string(), Label: d.string(), Layout: d.uint32(), Replaces: d.uint32(), Repair: d.flag(),
		Request: d.id(), By: d.string(), Rehearsal: d.string(), Probation: d.terms(), Lapsed: d.string(),
	}
	if release.ProbationComparesMethods.At(level) {
		s.Rises = d.rises()
	}
	return s
}

func (s *staged) encode(e *encoder) {
	e.hash(s.Module)
	e.uint32(s.Size)
	var sum table.Sum
	if s.Complete {
		sum = s.code.sum
	}
	e.sum(sum)
	for _, chunk := range s.chunks {
		e.sum(chunk.sum)
	}
	for _, v := range s.Votes {
		e.flag(v.Ready)
		e.string(v.Refusal)
		e.flag(v.Incapable)
	}
}

func decodeStaged(d *decoder, b blobs, voters int) staged {
	s := staged{Staged: Staged{Module: d.hash(), Size: d.uint32()}, code: b.decodeCode(d)}
	if s.code != nil {
		s.Complete, s.Received = true, s.code.size
	}
	for !s.Complete && len(s.chunks) < chunksIn(s.Size) && !d.bad {
		chunk := b.decode(d)
		s.chunks, s.Received = append(s.chunks, chunk), s.Received+uint32(len(chunk.bytes))
	}
	for range voters {
		s.Votes = append(s.Votes, Vote{Ready: d.flag(), Refusal: d.string(), Incapable: d.flag()})
	}
	return s
}

func (g *migration) encode(e *encoder) {
	e.uint32(g.Version)
	e.uint32(g.From)
	e.uint32(g.To)
	e.int64(g.StartedAt)
	e.uint64(g.Total)
	e.uint64(g.Left)
	e.uint64(g.Stuck)
	e.flag(g.Swept())
	*e = append(*e, byte(g.state))
	e.string(g.cursor)
	e.count(len(g.StuckKeys))
	for _, key := range g.StuckKeys {
		e.string(key)
	}
}

func decodeMigration(d *decoder) *migration {
	g := &migration{Migration: Migration{
		Version: d.uint32(), From: d.uint32(), To: d.uint32(), StartedAt: d.int64(),
		Total: d.uint64(), Left: d.uint64(), Stuck: d.uint64(),
	}}
	d.require(d.flag() == g.Swept())
	g.enter(passState(d.byte()))
	d.require(g.state <= awaitsRoom)
	g.cursor = d.string()
	for range d.count() {
		g.StuckKeys = append(g.StuckKeys, d.string())
	}
	return g
}

// blobs returns each description and chunk that the encodings name, once.
func (u *upgrades) blobs() []blob {
	var all []blob
	seen := map[table.Sum]bool{{}: true}
	add := func(blobs ...blob) {
		for _, b := range blobs {
			if !seen[b.sum] {
				seen[b.sum], all = true, append(all, b)
			}
		}
	}
	for _, mod := range u.modules {
		add(mod.description)
	}
	for i := range u.staged {
		add(u.staged[i].chunks...)
	}
	return all
}
