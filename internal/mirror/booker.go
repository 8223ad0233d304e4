package mirror

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"
)

// A booker writes the movements, their sums and the position in one transaction. One connection is too slow for the history as well,
// so several lanes commit that just before. Whatever they have left beyond the position is deleted at the next start.
type booker struct {
	*service
	session  *pgx.Conn
	lanes    []*pgx.Conn
	idle     chan<- struct{} // it sends there while no batch waits
	at       position
	versions int    // that it has given views
	lostTo   uint64 // the highest index in history_lost
}

// A lane takes at least so many chunks' rows, or all.
const leastChunks = 2

const (
	eventColumns    = `time, index, part, version, key, cause`
	historyColumns  = eventColumns + `, caller, outcome, reason, args, reply, moved, after`
	movementColumns = eventColumns + `, total, moved, after, args`
)

var errOvertaken = errors.New("someone else has moved the mirror's position")

// run writes whatever batches wait in one transaction, and then passes their filings on.
func (b *booker) run(ctx context.Context, batches <-chan *batch, filings chan<- *filing) error {
	if _, err := b.session.Exec(ctx, `SET work_mem = '64MB'; SET temp_buffers = '64MB'`); err != nil {
		return err
	}
	// Stale statistics must not have it read the whole history.
	if _, err := b.session.Exec(ctx, fmt.Sprintf(`SET enable_seqscan = off; DELETE FROM history WHERE index > %d; RESET enable_seqscan`, b.at.index)); err != nil {
		return err
	}
	if err := b.findLost(ctx, b.session); err != nil {
		return err
	}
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
		for _, done := range group {
			if b.Metrics.noteBooked(b.at, done.current); done.filing != nil {
				filings <- done.filing // The slots leave room for it.
			}
		}
	}
	return nil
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
	if err == nil {
		err = makePartitions(ctx, b.session, all.hours)
	}
	if err != nil {
		return err
	}
	var found *Break
	err = pgx.BeginFunc(ctx, b.session, func(tx pgx.Tx) (err error) {
		if err := b.move(ctx, tx, last); err != nil {
			return err
		}
		if err := b.writeRows(ctx, tx, all); err != nil {
			return err
		}
		if b.at.index < b.lostTo {
			if _, err := tx.Exec(ctx, unloseSQL, b.at.index, last.to.index); err != nil {
				return err
			}
		}
		if last.census != nil {
			if found, err = b.reconcile(ctx, tx, last); err != nil {
				return err
			}
		}
		if len(last.catalog.Versions) != b.versions {
			b.versions, err = len(last.catalog.Versions), syncVersions(ctx, tx, last.catalog)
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

// move moves the position from where this booker left it, or fails.
func (b *booker) move(ctx context.Context, tx pgx.Tx, last *batch) error {
	from, to := b.at, last.to
	moved, err := tx.Exec(ctx, `UPDATE mirror SET origin = $1, cluster = $2, history = $3, era = $4, index = $5, time = $6, hash = $7, version = $8, complete_before = $9,
		landmarks = $13, recounted = $14, level = $15, raised = $16,
		history_from = least(history_from, $6), movements_from = least(movements_from, $6)
		WHERE origin IS NULL AND $10 = '' OR history = $10 AND index = $11 AND hash = $12`,
		to.origin, to.cluster, to.history, to.era, to.index, to.time, to.hash[:], last.catalog.Active().Number, last.completeBefore, from.history, from.index, from.hash[:],
		to.landmarks, to.recounted, to.level, to.raised)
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
	history, lateHistory, movements [][]byte
	hours                           []time.Time
	flows                           flows
}

// gather waits for them.
func gather(group []*batch) (all gathered, err error) {
	for _, batch := range group {
		for _, r := range batch.rows {
			if r.done != nil {
				<-r.done
			}
			if r.err != nil {
				return all, r.err
			}
			if all.hours = append(all.hours, r.hours...); r.late {
				all.lateHistory = append(all.lateHistory, r.history)
			} else if len(r.history) > 0 {
				all.history = append(all.history, r.history)
			}
			if len(r.movements) > 0 {
				all.movements = append(all.movements, r.movements)
				all.flows.merge(r.flows)
			}
		}
		if batch.census != nil {
			all.hours = append(all.hours, batch.to.time)
		}
	}
	return all, nil
}

// writeRows has the lanes commit the history, while it books the movements. Late rows go with those, since the next start would not delete them.
func (b *booker) writeRows(ctx context.Context, tx pgx.Tx, rows gathered) error {
	history, movements := rows.history, rows.movements
	var all errgroup.Group
	for i, share := range slices.Collect(slices.Chunk(history, max((len(history)+len(b.lanes)-1)/len(b.lanes), leastChunks))) {
		all.Go(func() error { return copyIn(ctx, b.lanes[i], "history ("+historyColumns+")", share...) })
	}
	all.Go(func() (err error) {
		if len(rows.lateHistory) > 0 {
			err = copyIn(ctx, tx.Conn(), "history ("+historyColumns+")", rows.lateHistory...)
		}
		if len(movements) > 0 && err == nil {
			if err = copyIn(ctx, tx.Conn(), "movements ("+movementColumns+")", movements...); err == nil {
				err = rows.flows.book(ctx, tx)
			}
		}
		return err
	})
	return all.Wait()
}

// A new archive may begin before the histories part. Then the rows that were set aside come again, and were not lost after all.
const unloseSQL = `DELETE FROM history_lost l WHERE index > $1 AND index <= $2 AND EXISTS (SELECT FROM history h
	WHERE (h.key, h.time, h.index, h.part, h.cause, h.outcome) = (l.key, l.time, l.index, l.part, l.cause, l.outcome) AND h.after::text = l.after::text)`

func (b *booker) findLost(ctx context.Context, q querier) error {
	return q.QueryRow(ctx, `SELECT coalesce(max(index), 0) FROM history_lost`).Scan(&b.lostTo)
}
