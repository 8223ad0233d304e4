package mirror

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/table"
	"example.com/rulebook/internal/size"
)

// A census has the shares of every key at a batch's position. The booker books whatever differs from the database's sums.
type census struct {
	cause  string
	breaks bool     // the log does not lead here from the database's position
	kept   uint64   // the last index that is the same in the database's history, at most that of the batch
	text   [][]byte // key, total and amount. A key with no share has one row of nulls
}

func (f *follower) takeCensus() (*census, error) {
	c := &census{cause: f.censusCause, breaks: f.rebase != "" && f.rebase != causeOpening, kept: min(f.kept, f.state.Index()), text: make([][]byte, size.Cores())}
	f.censusCause = ""
	keys, catalog := make([]keyList, len(c.text)), f.state.Catalog()
	err := eachEntry(f.ctx, f.state.Machine().Snapshot(), size.Cores, func(worker int) (func(table.Record) error, func()) {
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

// eachEntry visits a snapshot's entries, and closes it. It reads as many parts at once as width allows, and lets go of each when it is done.
// Each core's worker first gets a visitor of its own, and a function to end with.
func eachEntry(ctx context.Context, snapshot *machine.Snapshot, width func() int, begin func(worker int) (visit func(table.Record) error, end func())) error {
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
		if err = cmp.Or(err, await(width()-1)); err != nil {
			return err
		}
		reading = append(reading, job{part, make(chan error, 1)})
		jobs <- reading[len(reading)-1]
	}
	return await(0)
}
