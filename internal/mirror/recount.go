package mirror

import (
	"bytes"
	"context"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/machine/table"
	"example.com/rulebook/internal/size"
)

// A recount books what a new version changes by counting the same entries in another way. No command stores anything for that.
//
// Nearly every version counts as the last did, but only counting every entry proves it. The history waits for that, so that no position
// has a version without its recount. An entry whose steps are overdue is left until they have run: see countingVersion.
type recount struct {
	after    uint64 // the index
	from, to *lifecycle.Catalog
	booked   bool // The database has its rows, but may lack the entries' new shares.
	// A snapshot can be taken only at the end of a turn, so it remembers how the entries were that change until then.
	remembered map[string]table.Record

	// These have one for each worker.
	rows []rows
	keys []keyList // whose shares differ
}

// noteCatalog takes the catalog that rules after an index.
func (f *follower) noteCatalog(c *lifecycle.Catalog, after uint64) {
	old := f.catalog
	if f.catalog = c; c.Registry == old.Registry {
		return
	}
	r := &recount{after: after, from: old, to: c, booked: !f.caughtUp && c.Active().Number <= f.from.recounted, remembered: map[string]table.Record{}}
	if r.concerns(old.Stamp) && (!r.booked || int64(after)+1 >= f.from.entries.index) {
		f.recounts = append(f.recounts, r)
	}
}

func (r *recount) concerns(layout uint32) bool {
	return versionFor(r.from, layout) != versionFor(r.to, layout)
}

func (r *recount) mark() mark { return mark{int64(max(r.after, 1)) - 1, r.to.Active().ActivatedAt} }

func (r *recount) remember(image *machine.Image) {
	if _, known := r.remembered[string(image.Key)]; !known {
		var was table.Record
		if b := image.Before; b.Key != nil && r.concerns(b.Layout) {
			was = table.Record{Key: bytes.Clone(b.Key), Value: bytes.Clone(b.Value), Layout: b.Layout}
		}
		r.remembered[string(image.Key)] = was
	}
}

// runRecounts runs those that the commands so far have called for.
func (f *follower) runRecounts() error {
	m := f.state.Machine()
	f.noteCatalog(m.Catalog(), m.Index())
	for _, r := range f.recounts {
		if err := r.run(f.ctx, m.Snapshot(), &f.programs); err != nil {
			return err
		}
		for i := range r.rows {
			if f.changed.swept = append(f.changed.swept, r.keys[i]...); len(r.rows[i].history) > 0 && !r.booked {
				f.rows = append(f.rows, &r.rows[i])
				f.inHand.Add(int64(r.rows[i].size))
			}
		}
	}
	f.recounts = nil
	return nil
}

func (r *recount) run(ctx context.Context, snapshot *machine.Snapshot, ps *programs) error {
	r.rows, r.keys = make([]rows, size.Cores()+1), make([]keyList, size.Cores()+1)
	err := eachEntry(ctx, snapshot, func(worker int) (func(table.Record) error, func()) {
		visit, end := r.visitor(worker, ps)
		return func(stored table.Record) error {
			if _, changed := r.remembered[string(stored.Key)]; changed {
				return nil
			}
			return visit(stored)
		}, end
	})
	visit, end := r.visitor(size.Cores(), ps)
	defer end()
	for _, stored := range r.remembered {
		if err == nil {
			err = visit(stored)
		}
	}
	return err
}

// afterItsCall is a part that comes after all those of a call and its steps.
const afterItsCall = 1 << 30

// visitor returns a function that counts an entry in both ways, and one to end with.
func (r *recount) visitor(worker int, ps *programs) (visit func(table.Record) error, end func()) {
	active := r.to.Active()
	first := event{index: active.First - 1, part: -1}
	switch active.Why {
	case protocol.BySchedule: // which takes no index of its own
		first.index++
	case protocol.ByProbation: // which a call ends
		first.part = afterItsCall
	}
	r.rows[worker].late = true
	s, old := &scribe{reader: newReader(ps), out: &r.rows[worker]}, newReader(ps)
	s.use(r.to)
	old.use(r.from)
	return func(stored table.Record) error {
		if stored.Key == nil || !r.concerns(stored.Layout) {
			return nil
		}
		version, err := s.read(stored)
		if err == nil {
			err = old.count(&s.after, stored)
		}
		if err != nil {
			return err
		}
		e := first
		e.key = stored.Key
		differs, err := s.recountTo(&e, version)
		if differs {
			r.keys[worker].add(stored.Key, r.mark())
		}
		return err
	}, func() { s.finish(); s.close(); old.close() }
}
