package mirror

import (
	"cmp"
	"context"
	"maps"
	"sync"
	"time"

	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/table"
	"example.com/rulebook/internal/size"
)

// A census has the shares of every key at a batch's position. The booker books whatever differs from the database's sums.
//
// A key's difference is dated no later than its steps that are overdue, so that its rows still come in the order of their times.
type census struct {
	cause  string
	breaks bool    // the log does not lead here from the database's position
	kept   uint64  // the last index that is the same in the database's history, at most that of the batch
	text   []block // key, time, total and amount. The time is null for the batch's own, and the rest for a key with no share
	hours  hours   // of those times
}

func (f *follower) takeCensus() (*census, error) {
	c := &census{cause: f.censusCause, breaks: f.rebase != "" && f.rebase != causeOpening, kept: min(f.kept, f.state.Index()), hours: hours{}}
	f.censusCause = ""
	takers, m := make([]censusTaker, size.Cores()), f.state.Machine()
	catalog, now := m.Catalog(), m.Time()
	err := eachEntry(f.ctx, m.Snapshot(), func(worker int) (func(table.Record) error, func()) {
		t := &takers[worker]
		t.reader, t.now = newReader(&f.programs), now
		t.use(catalog)
		return t.visit, t.close
	})
	f.changed = changed{}
	for _, t := range takers {
		text, _ := t.text.finish()
		c.text, f.changed.swept = append(c.text, text...), append(f.changed.swept, t.keys...)
		maps.Copy(c.hours, t.hours)
	}
	return c, err
}

// A censusTaker does one worker's share of a census.
type censusTaker struct {
	*reader
	now   int64
	keys  keyList
	text  draft
	hours hours
	// These are of the entry in hand.
	shares shares
	moves  []move
	head   []byte
}

func (t *censusTaker) visit(stored table.Record) error {
	t.keys.add(stored.Key, unloaded)
	if err := t.count(&t.shares, stored); err != nil {
		return err
	}
	t.head = appendText(t.head[:0], stored.Key)
	if at := nextStepTime(t.catalog, &t.entry, stored.Layout, t.now); at < t.now {
		t.hours.add(timeOf(at))
		t.head = append(timeOf(at).AppendFormat(t.head, time.RFC3339Nano), '\t')
	} else {
		t.head = appendNull(t.head)
	}
	if t.moves = appendMoves(t.moves[:0], &shares{}, &t.shares); len(t.moves) == 0 {
		t.text.keep(endRow(appendNull(appendNull(append(t.text.tail, t.head...)))))
	}
	for _, m := range t.moves {
		t.text.keep(endRow(appendNumber(appendName(append(t.text.tail, t.head...), m.total), m.after)))
	}
	return nil
}

// eachEntry visits a snapshot's entries, and closes it. It reads a part on each core, and lets go of each when it is done.
// Each core's worker first gets a visitor of its own, and a function to end with.
func eachEntry(ctx context.Context, snapshot *machine.Snapshot, begin func(worker int) (visit func(table.Record) error, end func())) error {
	defer snapshot.Close()
	type job struct {
		table.Part
		read chan error
	}
	var workers sync.WaitGroup
	defer workers.Wait()
	jobs := make(chan job)
	defer close(jobs)
	for worker := range size.Cores() {
		workers.Go(func() {
			visit, end := begin(worker)
			defer end()
			var buf []byte
			for j := range jobs {
				j.read <- j.Read(&buf, visit)
			}
		})
	}
	var reading []job
	await := func(most int) (err error) {
		for ; len(reading) > most && err == nil; reading = reading[1:] {
			if err = <-reading[0].read; err == nil {
				err = reading[0].Done()
			}
		}
		return cmp.Or(err, context.Cause(ctx))
	}
	for part, err := range snapshot.Parts() {
		if err = cmp.Or(err, await(size.Cores()-1)); err != nil {
			return err
		}
		reading = append(reading, job{part, make(chan error, 1)})
		jobs <- reading[len(reading)-1]
	}
	return await(0)
}
