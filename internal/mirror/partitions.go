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
//
// A statement locks every partition and index that it may touch, and PostgreSQL has room for only some thousands of locks.
// So the partitions are wider the more is kept, and rows that are too old when they come all share one, until the next drop.
type series struct {
	table, layout string        // The layout gives the rest of a partition's name.
	unit, keep    time.Duration // Partitions begin and end at whole units.
	carries       bool          // what it drops is added to the table carried
}

// mostPartitions is about how many cover what is kept. It lets a week have hourly ones.
const mostPartitions = 168

func (c *Config) series() [2]series {
	return [...]series{{"history", "20060102_15", time.Hour, c.Keep, false}, {"movements", "20060102", 24 * time.Hour, c.KeepMovements, true}}
}

func (s series) width() time.Duration {
	return s.unit * max((s.keep/s.unit+mostPartitions-1)/mostPartitions, 1)
}

// horizon returns the time before which rows are too old.
func (s series) horizon(now time.Time) time.Time { return now.Add(-s.keep).Truncate(s.unit) }

// A partition has the rows from one time, up to another.
type partition struct {
	Name       string // as SQL needs it
	From, To   time.Time
	Identified bool // for a publication, which otherwise forbids every delete
}

// owns reports whether the mirror has made a partition.
func (s series) owns(p partition) bool {
	_, err := time.Parse(s.layout, strings.TrimPrefix(p.Name, s.table+"_"))
	return err == nil
}

const partitionsSQL = `SELECT oid::regclass::text, bounds[1]::timestamptz, bounds[2]::timestamptz, relreplident <> 'd'
	FROM pg_inherits JOIN pg_class ON oid = inhrelid, regexp_match(pg_get_expr(relpartbound, oid), $$FROM \('(\d.*)'\) TO \('(\d.*)'\)$$) AS bounds
	WHERE inhparent = to_regclass($1) AND bounds IS NOT NULL ORDER BY 2`

// list returns the partitions in order.
func (s series) list(ctx context.Context, q querier) ([]partition, error) {
	found, _ := q.Query(ctx, partitionsSQL, s.table)
	return pgx.CollectRows(found, pgx.RowToStructByPos[partition])
}

// locate returns the place among some partitions of the one that has a time, or where that belongs.
func locate(all []partition, at time.Time) (place int, found bool) {
	place, _ = slices.BinarySearchFunc(all, at, func(p partition, at time.Time) int {
		if p.To.After(at) {
			return 1
		}
		return -1
	})
	return place, place < len(all) && !all[place].From.After(at)
}

// fit returns a new partition for a time, which fits between those that there are.
func (s series) fit(all []partition, at, now time.Time) partition {
	from := at.Truncate(s.width())
	to := from.Add(s.width())
	if horizon := s.horizon(now); at.Before(horizon) {
		from, to = earliest(from, timeOf(0)), horizon
	}
	place, _ := locate(all, at)
	if place > 0 && all[place-1].To.After(from) {
		from = all[place-1].To
	}
	if place < len(all) {
		to = earliest(to, all[place].From)
	}
	return partition{s.table + "_" + from.UTC().Format(s.layout), from, to, true}
}

func earliest(times ...time.Time) time.Time { return slices.MinFunc(times, time.Time.Compare) }

// Attaching a partition waits for no reader, unlike making it in its place. It must have what readers have added to the table.
const attachSQL = `CREATE TABLE %[1]s (LIKE %[2]s INCLUDING ALL EXCLUDING INDEXES EXCLUDING STATISTICS EXCLUDING IDENTITY);
	ALTER TABLE %[1]s REPLICA IDENTITY FULL; ALTER TABLE %[2]s ATTACH PARTITION %[1]s FOR VALUES FROM (%[3]s) TO (%[4]s)`

// cover makes sure of the partitions for some times, given some that are known to be there. It returns those that are known then.
func (s series) cover(ctx context.Context, session *pgx.Conn, known []partition, times []time.Time, now time.Time) ([]partition, error) {
	if !slices.ContainsFunc(times, func(at time.Time) bool { _, found := locate(known, at); return !found }) {
		return known, nil
	}
	all, err := s.list(ctx, session)
	for _, at := range times {
		if place, found := locate(all, at); err == nil && !found {
			p := s.fit(all, at, now)
			all = slices.Insert(all, place, p)
			_, err = session.Exec(ctx, fmt.Sprintf(attachSQL, p.Name, s.table, timeLiteral(p.From), timeLiteral(p.To)))
		}
	}
	return all, err
}

// identify gives the partitions of release 1.5.0 what a publication needs, one at a time.
func identify(ctx context.Context, session *pgx.Conn, all []partition) (err error) {
	for _, p := range all {
		if err == nil && !p.Identified {
			_, err = session.Exec(ctx, `ALTER TABLE `+p.Name+` REPLICA IDENTITY FULL`)
		}
	}
	return err
}

func timeLiteral(t time.Time) string { return literal(t.UTC().Format(time.RFC3339)) }

// hours are those that some rows fall in.
type hours map[time.Time]struct{}

func (h *hours) add(at time.Time) {
	if *h == nil {
		*h = hours{}
	}
	(*h)[at.Truncate(time.Hour)] = struct{}{}
}
