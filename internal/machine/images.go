package machine

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"iter"
	"slices"

	"example.com/rulebook/internal/machine/entry"
	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/machine/table"
)

// This file tells a copy of the state outside any cluster what each command did to the entries. None of it changes a result.

// An Image is one entry before and after a command. A record without a key stands for none.
type Image struct {
	Key           []byte
	Before, After table.Record
	Wrote         bool // by a call or by steps. Otherwise the command only read it
}

// onlooker holds the images of the latest sweep step, which has no accesses to take them from.
type onlooker struct {
	keeps    bool
	sweptAt  uint64
	under    *lifecycle.Catalog
	swept    []Image
	watch    func(Applied)
	recorder *table.Recorder // for Current
}

// KeepImages has Images include what the sweep stores, which slows that. It must come between commands, and may be repeated.
func (m *Machine) KeepImages() {
	if !m.onlooker.keeps {
		m.endSweep()
		m.onlooker.keeps = true
		m.beginSweep()
	}
}

// Images appends the entries that the command whose receipt Emit is hearing has read or written, and returns the catalog
// under which it did so. They are valid until Emit returns.
func (m *Machine) Images(dst []Image) ([]Image, *lifecycle.Catalog) {
	return m.imagesOf(m.latest(), dst)
}

func (m *Machine) imagesOf(d *draft, dst []Image) ([]Image, *lifecycle.Catalog) {
	if o := &m.onlooker; o.sweptAt == d.index && !d.called {
		return append(dst, o.swept...), o.under
	}
	accesses := d.writes()
	for i := range accesses {
		if a := &accesses[i]; len(a.Key()) > 0 {
			dst = append(dst, Image{a.Key(), orNone(a.Before()), orNone(a.After()), a.Wrote()})
		}
	}
	return dst, m.workers[0].catalog
}

func orNone(r table.Record, exists bool) table.Record {
	if !exists {
		return table.Record{}
	}
	return r
}

// Current returns a copy of an entry as the latest command has left it, or a record without a key. Unlike Peek, Emit may call it.
func (m *Machine) Current(key []byte) table.Record {
	o := &m.onlooker
	if o.recorder == nil {
		o.recorder = m.table.NewRecorder()
	}
	defer o.recorder.Reset()
	o.recorder.Begin(m.table.Pending())
	r, found, _ := o.recorder.Get(key)
	r.Key, r.Value = bytes.Clone(r.Key), bytes.Clone(r.Value)
	return orNone(r, found)
}

// sweptImage copies an entry, and what a pass has made of it.
func sweptImage(before table.Record, layout uint32, value []byte, exists bool) *Image {
	all := slices.Concat(before.Key, before.Value, value)
	k, v := len(before.Key), len(before.Key)+len(before.Value)
	key := all[:k:k]
	after := orNone(table.Record{Key: key, Value: all[v:], Layout: layout}, exists)
	return &Image{key, table.Record{Key: key, Value: all[k:v:v], Layout: before.Layout}, after, true}
}

// noteSwept takes the remarks of the sweep step at the next index.
func (m *Machine) noteSwept(remarks []*remark) {
	o := &m.onlooker
	if !o.keeps {
		return
	}
	o.sweptAt, o.under, o.swept = m.index+1, m.catalog, o.swept[:0]
	for _, r := range remarks {
		if r.image != nil {
			o.swept = append(o.swept, *r.image)
		}
	}
}

// A Stage is an entry as one step has left it.
type Stage struct {
	// Step is only its kind, version and time if it ran no timer or job. It is then a conversion, a drop, or a job that had no row to run on.
	Step entry.Step
	// Ran says that it is a timer or a job that ran, and so is in its command's log.
	Ran    bool
	Record table.Record // without a key, if nothing is left
}

// Steps splits an image: it runs again the steps that its command stored, one at a time, and gives each to visit.
// Whatever the last leaves, or else the image's Before, is what the call itself saw. The settler must have the catalog
// that Images gave, and the time is the command's. A stage is valid during its visit.
//
// The steps are the same as the command's by the argument in settle.go. The command may have stopped short of those that were due,
// so they end where the entry is as it left it.
func (s *Settler) Steps(image *Image, time int64, visit func(*Stage) error) error {
	w, c, e := &s.worker, s.worker.catalog, &s.entry
	if !image.Wrote || image.Before.Key == nil {
		return nil
	}
	if err := c.Decode(e, image.Before); err != nil {
		return err
	}
	done := settlement{stamp: c.Stamp}
	if c.AwaitsPass(image.Before.Layout) {
		done.stamp--
	}
	for w.begin(c); ; w.log, w.spent = w.log[:0], 0 {
		stage, err := s.nextStage(image.Key, time, &done)
		if err != nil || done.stopped != nil || stage == nil {
			return err
		}
		for step := range w.log.Steps() {
			if step.Kind != entry.ConversionStep {
				step.Time = max(step.Time, stage.Step.Time)
				stage.Step, stage.Ran = step, true
			}
		}
		if !e.Empty() {
			stage.Record.Key = image.Key
			stage.Record.Layout, stage.Record.Value = e.Encode(done.stamp, &s.encoded)
		}
		if err := visit(stage); err != nil || sameRecord(stage.Record, image.After) {
			return err
		}
	}
}

// nextStage runs the next step that settle would, if there is one. A timer that waited for a later version has the time at which that began.
func (s *Settler) nextStage(key []byte, time int64, done *settlement) (*Stage, error) {
	w, c, e := &s.worker, s.worker.catalog, &s.entry
	awaits, until := done.stamp != c.Stamp, c.Now(time)
	if awaits {
		until = c.PassStart()
	}
	switch t, at, found := c.NextTimer(e, until); {
	case found && c.HoldsTimer(t, at.Version):
	case found:
		step := entry.Step{Kind: entry.TimerStep, Key: key, Version: at.Version, Time: max(t.Due, c.Versions[at.Version-1].ActivatedAt)}
		return &Stage{Step: step}, w.runTimer(key, e, t, at.Version, c.TimerCode(t.ID, at.Version, awaits && c.Converting()))
	case awaits:
		done.stamp = c.Stamp
		return &Stage{Step: PassStep(c, key)}, w.runPass(key, e, done)
	}
	return nil, nil
}

// PassStep describes the running pass as a Stage does, for an entry on which it ran no job.
func PassStep(c *lifecycle.Catalog, key []byte) entry.Step {
	return entry.Step{Kind: entry.ConversionStep, Key: key, Version: c.Migration.Version, Time: c.Migration.StartedAt}
}

func sameRecord(a, b table.Record) bool {
	return (a.Key == nil) == (b.Key == nil) && a.Layout == b.Layout && bytes.Equal(a.Value, b.Value)
}

// Parts yields the records in parts of some hundreds, which must be read before the snapshot is closed. It can then not be written.
func (s *Snapshot) Parts() iter.Seq2[table.Part, error] { return s.records.Parts(pieceBytes) }

// Origin is the same for a cluster and for all that were restored from it, and differs for any other.
func (m *Machine) Origin() [32]byte {
	return sha256.Sum256(binary.LittleEndian.AppendUint64([]byte("origin"), m.seed))
}

// Follow has the settler go on under another catalog with the same registry and level, with the instances that it has.
func (s *Settler) Follow(c *lifecycle.Catalog) { s.worker.catalog = c }
