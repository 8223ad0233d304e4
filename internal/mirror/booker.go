package mirror

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"
)

// A booker writes the movements, their sums and the position in one transaction. One connection is too slow for the history as well,
// so several lanes commit that just before. Whatever they have left beyond the position is deleted at the next start.
//
// The transaction begins only once they have. If it waited for them with its locks held, PostgreSQL could not see a deadlock with a reader.
type booker struct {
	*service
	session  *pgx.Conn
	lanes    []*pgx.Conn
	idle     chan<- struct{} // it sends there while no batch waits
	at       position
	versions int            // that it has given views
	covered  [2][]partition // those of each series, when it last looked
	lostTo   uint64         // the highest index in history_lost
}

// A lane takes at least so many blocks, or all.
const leastBlocks = 2

const (
	eventColumns    = `time, index, part, version, key, cause`
	historyColumns  = eventColumns + `, caller, outcome, reason, args, reply, moved, after`
	movementColumns = eventColumns + `, total, moved, after, args`
)

var errOvertaken = errors.New("someone else has moved the mirror's position")

// run writes whatever batches wait in one transaction, and then passes their filings on.
func (b *booker) run(ctx context.Context, batches <-chan *batch, filings chan<- *filing) error {
	for first := b.next(batches); first != nil; first = b.next(batches) {
		group := []*batch{first}
		for len(batches) > 0 && len(group) < waitingBatches && group[len(group)-1].census == nil {
			group = append(group, <-batches)
		}
		if moving := slices.DeleteFunc(slices.Clone(group), func(b *batch) bool { return b.to == nil }); len(moving) > 0 {
			if err := b.commit(ctx, moving); err != nil {
				return err
			}
		}
		b.worked = true
		for _, done := range group {
			if b.Metrics.noteBooked(b.at, done.current); done.filing != nil {
				filings <- done.filing // The slots leave room for it.
			}
		}
	}
	return nil
}

// prepare deletes the history beyond the position. It takes one partition at a time, since release 1.5.0 may have left thousands.
func (b *booker) prepare(ctx context.Context) error {
	for i, s := range b.series() {
		var err error
		if b.covered[i], err = s.list(ctx, b.session); err == nil {
			err = identify(ctx, b.session, b.covered[i])
		}
		if err != nil {
			return err
		}
	}
	for _, p := range b.covered[0] { // Stale statistics must not have it read the whole history.
		sql := fmt.Sprintf(`SET LOCAL enable_seqscan = off; DELETE FROM %s WHERE index > %d`, p.Name, b.at.index)
		if _, err := b.session.Exec(ctx, sql); err != nil {
			return err
		}
	}
	if _, err := b.session.Exec(ctx, `SET work_mem = '64MB'; SET temp_buffers = '64MB'`); err != nil {
		return err
	}
	return b.findLost(ctx, b.session)
}

// next returns nil after the last batch.
func (b *booker) next(batches <-chan *batch) *batch {
	for len(batches) == 0 {
		select {
		case next := <-batches:
			return next
		case b.idle <- struct{}{}:
		}
	}
	return <-batches
}

func (b *booker) commit(ctx context.Context, group []*batch) error {
	last := group[len(group)-1]
	all, err := gather(group)
	if err != nil {
		return err
	}
	times := slices.Collect(maps.Keys(all.hours))
	if b.anyTooOld(times) { // Their partitions are due to go, but not before the rows are in.
		b.dropping.Lock()
		defer b.dropping.Unlock()
		b.covered = [2][]partition{}
	}
	for i, s := range b.series() {
		if b.covered[i], err = s.cover(ctx, b.session, b.covered[i], times, last.to.time); err != nil {
			return err
		}
	}
	if len(last.catalog.Versions) != b.versions || last.census != nil {
		if err := syncVersions(ctx, b.session, last.catalog, b.at.former); err != nil {
			return err
		}
		b.versions = len(last.catalog.Versions)
	}
	if err := b.writeHistory(ctx, all.history); err != nil {
		return err
	}
	var found *Break
	err = pgx.BeginFunc(ctx, b.session, func(tx pgx.Tx) (err error) {
		if err := b.move(ctx, tx, last); err != nil {
			return err
		}
		if err := all.book(ctx, tx); err != nil {
			return err
		}
		if b.at.index < b.lostTo {
			if _, err := tx.Exec(ctx, unloseSQL, b.at.index, last.to.index); err != nil {
				return err
			}
		}
		if last.census != nil {
			found, err = b.reconcile(ctx, tx, last)
		}
		return err
	})
	if err != nil {
		return err
	}
	if b.at = *last.to; found != nil {
		b.Log.Error("the mirror's history has a break: " + found.String())
		b.Metrics.breaks.Inc()
	}
	return nil
}

func (b *booker) anyTooOld(times []time.Time) bool {
	both := b.series()
	return len(times) > 0 && slices.ContainsFunc(both[:], func(s series) bool { return earliest(times...).Before(s.horizon(b.at.time)) })
}

// A restore does not take movements_from back, since movements that were dropped cannot be taken out of the flows.
const moveSQL = `UPDATE mirror SET format = $4, origin = $5, cluster = $6, history = $7, era = $8, index = $9, time = $10, hash = $11,
	version = $12, recounted = $12, complete_before = $13, landmarks = $14, terms = $15, level = $16, raised = $17,
	history_from = least(history_from, $10), movements_from = coalesce(movements_from, $10)
	WHERE origin IS NULL AND $1 = '' OR history = $1 AND index = $2 AND hash = $3`

// move moves the position from where this booker left it, or fails.
func (b *booker) move(ctx context.Context, tx pgx.Tx, last *batch) error {
	from, to := b.at, last.to
	moved, err := tx.Exec(ctx, moveSQL, from.history, from.index, from.hash[:], format, to.origin, to.cluster, to.history, to.era, to.index, to.time,
		to.hash[:], to.recounted, to.completeBefore, to.landmarks, to.terms.String(), to.level, to.raised)
	if err == nil && moved.RowsAffected() != 1 {
		return errOvertaken
	}
	if err == nil && from.origin != "" && !from.is(to.line) {
		_, err = tx.Exec(ctx, `INSERT INTO mirror_left VALUES ($1, $2) ON CONFLICT DO NOTHING`, from.cluster, from.history)
	}
	return err
}

// gathered is the rows of some batches.
type gathered struct {
	history, lateHistory, movements []block
	hours                           hours
	flows                           flows
}

// gather waits for them.
func gather(group []*batch) (*gathered, error) {
	all := &gathered{hours: hours{}}
	for _, batch := range group {
		for _, r := range batch.rows {
			if r.done != nil {
				<-r.done
			}
			if r.err != nil {
				return nil, r.err
			}
			if maps.Copy(all.hours, r.hours); r.late {
				all.lateHistory = append(all.lateHistory, r.history...)
			} else {
				all.history = append(all.history, r.history...)
			}
			all.movements = append(all.movements, r.movements...)
			all.flows.merge(r.flows)
		}
		if batch.census != nil {
			all.hours.add(batch.to.time)
			maps.Copy(all.hours, batch.census.hours)
		}
	}
	return all, nil
}

// writeHistory has the lanes commit it.
func (b *booker) writeHistory(ctx context.Context, history []block) error {
	var all errgroup.Group
	for i, share := range slices.Collect(slices.Chunk(history, max((len(history)+len(b.lanes)-1)/len(b.lanes), leastBlocks))) {
		all.Go(func() error { return copyIn(ctx, b.lanes[i], "history ("+historyColumns+")", share) })
	}
	return all.Wait()
}

// book writes the movements and their sums. Late rows go with those, since the next start would not delete them.
func (g *gathered) book(ctx context.Context, tx pgx.Tx) error {
	if err := copyIn(ctx, tx.Conn(), "history ("+historyColumns+")", g.lateHistory); err != nil || len(g.movements) == 0 {
		return err
	}
	if err := copyIn(ctx, tx.Conn(), "movements ("+movementColumns+")", g.movements); err != nil {
		return err
	}
	return g.flows.book(ctx, tx)
}

// A new archive may begin before the histories part. Then the rows that were set aside come again, and were not lost after all.
const unloseSQL = `DELETE FROM history_lost l WHERE index > $1 AND index <= $2 AND EXISTS (SELECT FROM history h
	WHERE (h.key, h.time, h.index, h.part, h.cause, h.outcome) = (l.key, l.time, l.index, l.part, l.cause, l.outcome) AND h.after::text = l.after::text)`

func (b *booker) findLost(ctx context.Context, q querier) error {
	return q.QueryRow(ctx, `SELECT coalesce(max(index), 0) FROM history_lost`).Scan(&b.lostTo)
}
