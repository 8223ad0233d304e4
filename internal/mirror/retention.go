package mirror

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
)

// A series is a table that has a partition for each span of time, so that old rows go without a trace, and without a vacuum.
type series struct {
	table, layout string // The layout gives the rest of a partition's name.
	span          time.Duration
}

var (
	historySeries  = series{"history", "20060102_15", time.Hour}
	movementSeries = series{"movements", "20060102", 24 * time.Hour}
)

func (s series) partition(at time.Time) string { return s.table + "_" + at.UTC().Format(s.layout) }

// makePartitions makes sure of those for some times. Attaching one waits for no reader, unlike making it in its place.
func makePartitions(ctx context.Context, session *pgx.Conn, times []time.Time) error {
	slices.SortFunc(times, time.Time.Compare)
	for _, at := range slices.Compact(times) {
		for _, s := range [...]series{historySeries, movementSeries} {
			name, from := s.partition(at), at.Truncate(s.span)
			var there bool
			err := session.QueryRow(ctx, `SELECT EXISTS (SELECT FROM pg_inherits WHERE inhrelid = to_regclass($1) AND inhparent = to_regclass($2))`, name, s.table).Scan(&there)
			if err == nil && !there {
				_, err = session.Exec(ctx, fmt.Sprintf(`CREATE TABLE %s (LIKE %s); ALTER TABLE %[2]s ATTACH PARTITION %[1]s FOR VALUES FROM ('%[3]s') TO ('%s')`,
					name, s.table, from.Format(time.RFC3339), from.Add(s.span).Format(time.RFC3339)))
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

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
	if err := historySeries.dropBefore(ctx, session, now.Add(-s.Keep)); err != nil {
		return err
	}
	if err := movementSeries.dropBefore(ctx, session, now.Add(-s.KeepMovements)); err != nil {
		return err
	}
	_, err := session.Exec(ctx, `DELETE FROM history_lost WHERE break IN (SELECT number FROM breaks WHERE noticed < $1)`, now.Add(-s.KeepMovements))
	return err
}

// dropBefore drops the partitions that have ended by a time, the oldest first.
func (s series) dropBefore(ctx context.Context, session *pgx.Conn, limit time.Time) error {
	found, _ := session.Query(ctx, `SELECT relname::text FROM pg_inherits JOIN pg_class ON oid = inhrelid WHERE inhparent = to_regclass($1) ORDER BY 1`, s.table)
	names, err := pgx.CollectRows(found, pgx.RowTo[string])
	for _, name := range names {
		from, foreign := time.Parse(s.layout, strings.TrimPrefix(name, s.table+"_"))
		if end := from.Add(s.span); err == nil && foreign == nil && !end.After(limit) {
			err = pgx.BeginFunc(ctx, session, func(tx pgx.Tx) error { return s.drop(ctx, tx, name, end) })
		}
	}
	return err
}

// carrySQL keeps each key's sum. A key whose sum is zero, as one that has been deleted, leaves nothing.
const carrySQL = `LOCK TABLE %[1]s IN SHARE MODE;
	INSERT INTO carried SELECT key, total, sum(moved) FROM %[1]s GROUP BY 1, 2 HAVING sum(moved) <> 0
		ON CONFLICT (key, total) DO UPDATE SET amount = carried.amount + excluded.amount;
	DELETE FROM carried WHERE amount = 0`

func (s series) drop(ctx context.Context, tx pgx.Tx, name string, end time.Time) (err error) {
	if s == movementSeries {
		if _, err := tx.Exec(ctx, fmt.Sprintf(carrySQL, name)); err != nil {
			return err
		}
	}
	for try := 1; ; try++ { // The locks are taken in the booker's order.
		err = pgx.BeginFunc(ctx, tx, func(tx pgx.Tx) error {
			_, err := tx.Exec(ctx, fmt.Sprintf(`UPDATE mirror SET %[1]s_from = greatest(%[1]s_from, '%s'); SET LOCAL lock_timeout = '%s'; DROP TABLE %s`,
				s.table, end.Format(time.RFC3339), dropWithin, name))
			return err
		})
		if codeOf(err) != lockTaken || try == dropTries || sleep(ctx, time.Second) != nil {
			return err
		}
	}
}
