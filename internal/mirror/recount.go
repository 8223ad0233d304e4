package mirror

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/machine/table"
	"example.com/rulebook/internal/size"
)

// A recount books what a new version changes by counting the same entries in another way. No command stores anything for that.
//
// Nearly every version counts as the last did, but only counting every entry proves it. So a recount reads a snapshot on a few cores,
// while the history goes on. As soon as it finds a difference it takes all cores, and the history waits for it. The history also waits
// for its first entries, so only a difference that few entries have is booked late. Until then:
//
//   - the position's "recounted" stays below its version, and complete_before at its time;
//   - the entries' mark stays before it, so that a replay after a restart comes to it again.
type recount struct {
	after    uint64 // the index
	from, to *lifecycle.Catalog
	booked   bool // The database has its rows, but may lack the entries' new shares.
	// A snapshot can be taken only at the end of the segment, so it remembers how the entries were that change until then.
	remembered map[string]table.Record

	// These are nil until it has begun.
	sampled, differs, hurried *signal
	done                      chan struct{} // is closed once the rest is final
	rows                      []rows
	keys                      []keyList // whose shares differ
	err                       error
}

const (
	sampleEntries = 16 << 10
	// The history waits while more recounts are under way, since each keeps in memory what has changed since it began.
	mostRecounts = 2
	// One core in so many counts while the history goes on.
	calmShare = 4
)

// A signal is a channel that may be closed many times.
type signal struct {
	given chan struct{}
	give  func()
}

func newSignal() *signal {
	given := make(chan struct{})
	return &signal{given, sync.OnceFunc(func() { close(given) })}
}

func isClosed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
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
	if r.done != nil {
		return
	}
	if _, known := r.remembered[string(image.Key)]; !known {
		var was table.Record
		if b := image.Before; b.Key != nil && r.concerns(b.Layout) {
			was = table.Record{Key: bytes.Clone(b.Key), Value: bytes.Clone(b.Value), Layout: b.Layout}
		}
		r.remembered[string(image.Key)] = was
	}
}

// tendRecounts begins the new ones, and takes the results of those that have ended, in order. A census must have them all before it.
func (f *follower) tendRecounts() error {
	for _, r := range f.recounts {
		if r.done == nil {
			r.begin(f.ctx, f.state.Machine().Snapshot(), &f.programs, &f.counting)
			<-r.sampled.given
		}
	}
	for len(f.recounts) > 0 {
		differs := func(r *recount) bool { return isClosed(r.differs.given) }
		r := f.recounts[0]
		if len(f.recounts) > mostRecounts || f.censusCause != "" || slices.ContainsFunc(f.recounts, differs) {
			r.hurried.give()
			<-r.done
		} else if !isClosed(r.done) {
			break
		}
		if r.err != nil {
			return r.err
		}
		for i := range r.rows {
			if f.changed.swept = append(f.changed.swept, r.keys[i]...); len(r.rows[i].history) > 0 {
				f.rows = append(f.rows, &r.rows[i])
			}
		}
		f.recounts = slices.Delete(f.recounts, 0, 1)
	}
	return nil
}

// firstUnbooked returns the earliest version whose recount the database is yet to get, or nil.
func (f *follower) firstUnbooked() *lifecycle.Version {
	for _, r := range f.recounts {
		if !r.booked {
			return r.to.Active()
		}
	}
	return nil
}

func (r *recount) begin(ctx context.Context, snapshot *machine.Snapshot, ps *programs, running *sync.WaitGroup) {
	r.sampled, r.differs, r.hurried, r.done = newSignal(), newSignal(), newSignal(), make(chan struct{})
	r.rows, r.keys = make([]rows, size.Cores()+1), make([]keyList, size.Cores()+1)
	running.Go(func() {
		defer r.sampled.give()
		defer close(r.done)
		r.err = r.run(ctx, snapshot, ps)
	})
}

func (r *recount) run(ctx context.Context, snapshot *machine.Snapshot, ps *programs) error {
	var counted atomic.Int64
	width := func() int {
		if isClosed(r.sampled.given) && !isClosed(r.hurried.given) {
			return max(size.Cores()/calmShare, 1)
		}
		return size.Cores()
	}
	err := eachEntry(ctx, snapshot, width, func(worker int) (func(table.Record) error, func()) {
		visit, end := r.visitor(worker, ps)
		return func(stored table.Record) (err error) {
			if _, changed := r.remembered[string(stored.Key)]; !changed {
				err = visit(stored)
			}
			if !isClosed(r.sampled.given) && counted.Add(1) >= sampleEntries {
				r.sampled.give()
			}
			return err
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

// visitor returns a function that counts an entry in both ways, and one to end with.
func (r *recount) visitor(worker int, ps *programs) (visit func(table.Record) error, end func()) {
	active := r.to.Active()
	e := event{time: active.ActivatedAt, index: active.First - 1, version: active.Number, cause: causeRecount}
	if active.Why == protocol.BySchedule { // which takes no index of its own
		e.index++
	}
	r.rows[worker].late = true
	s, old := &scribe{reader: newReader(ps), out: &r.rows[worker]}, newReader(ps)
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
			r.keys[worker].add(stored.Key, r.mark())
		}
		if e.key = stored.Key; len(s.moves) > 0 && !r.booked {
			r.differs.give()
			s.write(e, nil, machine.OK, nil, nil, nil)
		}
		return err
	}, func() { s.close(); old.close() }
}
