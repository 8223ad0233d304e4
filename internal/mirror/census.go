package mirror

import (
	"bytes"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/machine/table"
	"example.com/rulebook/internal/size"
)

// This file has the two occasions on which every entry is counted.

// A census has the shares of every key at a batch's position. The booker books whatever differs from the database's sums.
type census struct {
	cause  string
	breaks bool     // the log does not lead here from the database's position
	text   [][]byte // key, total and amount. A key with no share has one row of nulls
}

func (f *follower) takeCensus() (*census, error) {
	c := &census{cause: f.censusCause, breaks: f.rebase != "" && f.rebase != causeOpening, text: make([][]byte, size.Cores())}
	f.censusCause = ""
	keys, catalog := make([]keyList, len(c.text)), f.state.Catalog()
	err := f.eachEntry(func(worker int) (func(table.Record) error, func()) {
		r := newReader(&f.programs)
		r.use(catalog)
		var s, none shares
		var moves []move
		return func(stored table.Record) error {
			keys[worker].add(stored.Key, unloaded)
			err := r.count(&s, stored)
			b := c.text[worker]
			if moves = appendMoves(moves[:0], &none, &s); len(moves) == 0 {
				b = endRow(appendNull(appendNull(appendText(b, stored.Key))))
			}
			for _, m := range moves {
				b = endRow(appendNumber(appendName(appendText(b, stored.Key), m.total), m.after))
			}
			c.text[worker] = b
			return err
		}, r.close
	})
	f.changed = changed{swept: slices.Concat(keys...)}
	return c, err
}

// eachEntry visits the machine's entries on all cores. Each worker first gets a visitor of its own, and a function to end with.
func (f *follower) eachEntry(begin func(worker int) (visit func(table.Record) error, end func())) error {
	snapshot := f.state.Machine().Snapshot()
	defer snapshot.Close()
	group, ctx := errgroup.WithContext(f.ctx)
	parts := make(chan table.Part, size.Cores())
	for worker := range size.Cores() {
		group.Go(func() error {
			visit, end := begin(worker)
			defer end()
			var buf []byte
			for part := range parts {
				if err := part.Read(&buf, visit); err != nil {
					return err
				}
			}
			return nil
		})
	}
	group.Go(func() error {
		defer close(parts)
		for part, err := range snapshot.Parts() {
			if err != nil {
				return err
			}
			select {
			case parts <- part:
			case <-ctx.Done():
				return context.Cause(ctx)
			}
		}
		return nil
	})
	return group.Wait()
}

// A recount books what a new version changes by counting the same entries in another way. No command stores anything for that.
// The machine can be scanned only at the end of the segment, so the recount remembers how the entries were that change until then.
type recount struct {
	after      uint64 // the index
	from, to   *lifecycle.Catalog
	booked     bool // The database has its rows, but may lack the entries' new shares.
	remembered map[string]table.Record
}

// noteCatalog takes the catalog that rules after an index.
func (f *follower) noteCatalog(c *lifecycle.Catalog, after uint64) {
	old := f.catalog
	if f.catalog = c; c.Registry == old.Registry {
		return
	}
	r := &recount{after: after, from: old, to: c, booked: !f.caughtUp, remembered: map[string]table.Record{}}
	if r.concerns(old.Stamp) && (f.caughtUp || int64(after)+1 >= f.from.entries.index) {
		f.recounts = append(f.recounts, r)
	}
}

func (r *recount) concerns(layout uint32) bool {
	return versionFor(r.from, layout) != versionFor(r.to, layout)
}

func (r *recount) remember(image *machine.Image) {
	if _, known := r.remembered[string(image.Key)]; !known {
		var was table.Record
		if b := image.Before; b.Key != nil && r.concerns(b.Layout) {
			was = table.Record{Key: bytes.Clone(b.Key), Value: bytes.Clone(b.Value), Layout: b.Layout}
		}
		r.remembered[string(image.Key)] = was
	}
}

func (f *follower) runRecounts() error {
	for ; len(f.recounts) > 0; f.recounts = f.recounts[1:] {
		if err := f.runRecount(f.recounts[0]); err != nil {
			return err
		}
	}
	f.recounts = nil
	return nil
}

func (f *follower) runRecount(r *recount) error {
	out, keys := make([]rows, size.Cores()+1), make([]keyList, size.Cores()+1)
	active := r.to.Active()
	e := event{time: active.ActivatedAt, index: active.First - 1, version: active.Number, cause: causeRecount}
	if active.Why == protocol.BySchedule { // which takes no index of its own
		e.index++
	}
	begin := func(worker int) (func(table.Record) error, func()) {
		s, old, e := &scribe{reader: newReader(&f.programs), out: &out[worker]}, newReader(&f.programs), e
		s.use(r.to)
		old.use(r.from)
		return func(stored table.Record) error {
			if stored.Key == nil || !r.concerns(stored.Layout) {
				return nil
			}
			if err := old.count(&s.after, stored); err != nil {
				return err
			}
			err := s.reach(stored)
			if len(s.moves) > 0 || s.before.failed != s.after.failed {
				keys[worker].add(stored.Key, mark{int64(max(r.after, 1)) - 1, e.time})
			}
			if e.key = stored.Key; len(s.moves) > 0 && !r.booked {
				s.write(e, nil, machine.OK, nil, nil, nil)
			}
			return err
		}, func() { s.close(); old.close() }
	}
	err := f.eachEntry(func(worker int) (func(table.Record) error, func()) {
		visit, end := begin(worker)
		return func(stored table.Record) error {
			if _, changed := r.remembered[string(stored.Key)]; changed {
				return nil
			}
			return visit(stored)
		}, end
	})
	visit, end := begin(size.Cores())
	defer end()
	for _, stored := range r.remembered {
		if err == nil {
			err = visit(stored)
		}
	}
	for i := range out {
		if f.changed.swept = append(f.changed.swept, keys[i]...); len(out[i].history) > 0 {
			f.rows = append(f.rows, &out[i])
		}
	}
	return err
}
