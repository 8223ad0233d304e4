package mirror

import (
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"
)

const (
	tidyEvery = time.Minute
	// While a drop waits for a reader, everyone waits for the drop. So it soon gives up, and tries again.
	dropWithin, dropTries = "500ms", 10
)

// tidy drops old rows, until ctx ends.
func (s *service) tidy(ctx context.Context, session *pgx.Conn) error {
	for {
		err := s.dropOld(ctx, session)
		if code := codeOf(err); code == lockTaken || code == deadlock || code == hasDependents {
			s.Log.Warn("old history cannot be dropped for now, since a query or a view uses it", "error", err)
		} else if err != nil && ctx.Err() == nil {
			return err
		}
		if sleep(ctx, tidyEvery) != nil {
			return nil
		}
	}
}

// dropOld goes by the ledger's clock or the database's, whichever is earlier, so that one wrong clock drops nothing early.
func (s *service) dropOld(ctx context.Context, session *pgx.Conn) error {
	var now time.Time
	if err := session.QueryRow(ctx, `SELECT least(coalesce(time, 'epoch'), now()) FROM mirror`).Scan(&now); err != nil {
		return err
	}
	for _, each := range s.series() {
		if err := s.dropBefore(ctx, session, each, each.horizon(now)); err != nil {
			return err
		}
	}
	_, err := session.Exec(ctx, `DELETE FROM history_lost WHERE break IN (SELECT number FROM breaks WHERE noticed < $1)`, now.Add(-s.KeepMovements))
	return err
}

// dropBefore drops the partitions that have ended by a time, the oldest first.
// One that was made when more was kept may not end for months, so its old rows are deleted.
func (s *service) dropBefore(ctx context.Context, session *pgx.Conn, of series, horizon time.Time) error {
	all, err := of.list(ctx, session)
	for _, p := range all {
		switch {
		case err != nil || !of.owns(p) || !p.From.Before(horizon):
		case !p.To.After(horizon):
			s.dropping.Lock()
			err = pgx.BeginFunc(ctx, session, func(tx pgx.Tx) error { return of.drop(ctx, tx, p) })
			s.dropping.Unlock()
		case p.To.Sub(p.From) > of.width():
			err = pgx.BeginFunc(ctx, session, func(tx pgx.Tx) error { return of.trim(ctx, tx, p, horizon) })
		}
	}
	return err
}

// carrySQL keeps each key's sum of the movements that are gone. A key whose sum is zero, as one that has been deleted, leaves nothing.
const carrySQL = `INSERT INTO carried SELECT key, total, sum(moved) FROM gone GROUP BY 1, 2 HAVING sum(moved) <> 0
		ON CONFLICT (key, total) DO UPDATE SET amount = carried.amount + excluded.amount;
	DELETE FROM carried WHERE amount = 0`

// beginSQL notes from when the series has all its rows.
func (s series) beginSQL(at time.Time) string {
	return fmt.Sprintf(`UPDATE mirror SET %[1]s_from = greatest(%[1]s_from, %s)`, s.table, timeLiteral(at))
}

func (s series) drop(ctx context.Context, tx pgx.Tx, p partition) (err error) {
	if s.carries {
		if _, err := tx.Exec(ctx, fmt.Sprintf(`LOCK TABLE %[1]s IN SHARE MODE; WITH gone AS (TABLE %[1]s) `, p.Name)+carrySQL); err != nil {
			return err
		}
	}
	for try := 1; ; try++ { // The locks are taken in the booker's order.
		err = pgx.BeginFunc(ctx, tx, func(tx pgx.Tx) error {
			_, err := tx.Exec(ctx, fmt.Sprintf(`%s; SET LOCAL lock_timeout = '%s'; DROP TABLE %s`, s.beginSQL(p.To), dropWithin, p.Name))
			return err
		})
		if codeOf(err) != lockTaken || try == dropTries || sleep(ctx, time.Second) != nil {
			return err
		}
	}
}

// trim deletes a partition's old rows, once for each horizon.
func (s series) trim(ctx context.Context, tx pgx.Tx, p partition, horizon time.Time) error {
	var done bool
	if err := tx.QueryRow(ctx, `SELECT (`+s.table+`_from >= $1) IS TRUE FROM mirror`, horizon).Scan(&done); err != nil || done {
		return err
	}
	sql := fmt.Sprintf(`DELETE FROM %s WHERE time < %s`, p.Name, timeLiteral(horizon))
	if s.carries {
		sql = `WITH gone AS (` + sql + ` RETURNING key, total, moved) ` + carrySQL
	}
	_, err := tx.Exec(ctx, sql+";"+s.beginSQL(horizon))
	return err
}
