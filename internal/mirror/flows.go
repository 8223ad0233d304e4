package mirror

import (
	"context"
	"math/big"
	"time"

	"github.com/jackc/pgx/v5"
)

// flows are the sums of some movements. All cores add them up here, since the database could use only the booker's one connection.
type flows map[flowKey]*flow

type flowKey struct {
	minute       int64 // in seconds since 1970
	total, cause string
}

type flow struct {
	moved, scratch big.Int
	movements      int64
}

func (f *flows) at(key flowKey) *flow {
	if *f == nil {
		*f = flows{}
	}
	sum := (*f)[key]
	if sum == nil {
		sum = new(flow)
		(*f)[key] = sum
	}
	return sum
}

func (f *flows) add(e event, m move) {
	sum := f.at(flowKey{timeOf(e.time).Truncate(time.Minute).Unix(), m.total, e.cause})
	sum.moved.Add(&sum.moved, sum.scratch.SetInt64(m.after))
	sum.moved.Sub(&sum.moved, sum.scratch.SetInt64(m.before))
	sum.movements++
}

func (f *flows) merge(more flows) {
	for key, other := range more {
		sum := f.at(key)
		sum.moved.Add(&sum.moved, &other.moved)
		sum.movements += other.movements
	}
}

// addSumsSQL ends a WITH that has defined sums, with the columns of the table flows.
const addSumsSQL = `flowed AS (INSERT INTO flows SELECT * FROM sums ON CONFLICT (minute, total, cause)
		DO UPDATE SET moved = flows.moved + excluded.moved, movements = flows.movements + excluded.movements)
	INSERT INTO totals SELECT total, sum(moved) FROM sums GROUP BY 1 ON CONFLICT (total) DO UPDATE SET amount = totals.amount + excluded.amount`

// book adds them to the tables flows and totals.
func (f flows) book(ctx context.Context, tx pgx.Tx) error {
	var minutes, movements []int64
	var totals, causes, moved []string
	for key, sum := range f {
		minutes, totals, causes = append(minutes, key.minute), append(totals, key.total), append(causes, key.cause)
		moved, movements = append(moved, sum.moved.String()), append(movements, sum.movements)
	}
	_, err := tx.Exec(ctx, `WITH sums AS (SELECT to_timestamp(minute) AS minute, total, cause, moved::numeric, movements
		FROM unnest($1::bigint[], $2::text[], $3::text[], $4::text[], $5::bigint[]) AS given (minute, total, cause, moved, movements)), `+addSumsSQL,
		minutes, totals, causes, moved, movements)
	return err
}
