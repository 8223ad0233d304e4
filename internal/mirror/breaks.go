package mirror

import (
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"example.com/rulebook/internal/words"
)

// A Break is a place where the log did not lead on from the mirror's position.
type Break struct {
	Cause        string    `json:"cause"`
	LeftIndex    uint64    `json:"left_index"`
	LeftTime     time.Time `json:"left_time"`
	KeptIndex    uint64    `json:"kept_index"` // after which it has no row until ResumedIndex
	ResumedIndex uint64    `json:"resumed_index"`
	ResumedTime  time.Time `json:"resumed_time"`
	Lost         uint64    `json:"lost"`      // rows of history that were set aside
	Corrected    uint64    `json:"corrected"` // amounts that no command accounts for
}

// String says what was lost.
func (b Break) String() string {
	text := fmt.Sprintf("the archive lacks the commands after index %s through %s, from %s to %s", words.Count(b.LeftIndex), words.Count(b.ResumedIndex),
		b.LeftTime.Format(time.RFC3339), b.ResumedTime.Format(time.RFC3339))
	if b.Cause == causeRestore {
		text = fmt.Sprintf("a restore or an override took the ledger from index %s to %s of another history, at %s, and history_lost has %s that it undid",
			words.Count(b.LeftIndex), words.Count(b.ResumedIndex), b.ResumedTime.Format(time.RFC3339), words.Counted(b.Lost, "row"))
		if b.KeptIndex < b.ResumedIndex {
			text += fmt.Sprintf(". The archive lacks that history's commands from index %s up to there", words.Count(b.KeptIndex+1))
		}
	}
	if b.Cause == causeRecount {
		text = fmt.Sprintf("up to index %s, release 1.5.0 counted some entries by a version that had overtaken their steps", words.Count(b.LeftIndex))
	}
	return fmt.Sprintf("%s. The cause %s books the difference in %s", text, b.Cause, words.Counted(b.Corrected, "amount"))
}

const (
	// A census's movements pass through fresh. One that is undone has the opposite amount, and counts -1.
	censusSQL = `CREATE TEMPORARY TABLE fresh (LIKE movements, counts integer NOT NULL DEFAULT 1) ON COMMIT DROP;
		CREATE TEMPORARY TABLE census (key text COLLATE "C", time timestamptz, total text, amount numeric) ON COMMIT DROP`
	nextBreak = `(SELECT coalesce(max(number), 0) + 1 FROM breaks)`

	setAsideSQL = `WITH undone AS (DELETE FROM movements WHERE index > $1 RETURNING *),
		unbooked AS (INSERT INTO fresh (` + eventColumns + `, total, moved, after, counts) SELECT ` + eventColumns + `, total, -moved, after, -1 FROM undone),
		lost AS (DELETE FROM history WHERE index > $1 RETURNING ` + historyColumns + `)
		INSERT INTO history_lost (break, ` + historyColumns + `) SELECT ` + nextBreak + `, * FROM lost`

	// Its rows come after any other of their index.
	correctSQL = `INSERT INTO fresh (` + eventColumns + `, total, moved, after)
		SELECT coalesce(overdue.time, $1::timestamptz), $2::bigint, 2147483647, $3::integer, key, $4::text, total, moved, after FROM (
			SELECT key, total, sum(now - was) AS moved, sum(now) AS after FROM (
				SELECT key, total, amount AS now, 0 AS was FROM census WHERE total IS NOT NULL
				UNION ALL SELECT key, total, 0, amount FROM carried
				UNION ALL SELECT key, total, 0, moved FROM movements
			) AS amounts GROUP BY key, total HAVING sum(now - was) <> 0
		) AS differences LEFT JOIN (SELECT DISTINCT key, time FROM census WHERE time IS NOT NULL) AS overdue USING (key) ORDER BY key`

	// The rows that are missing after a restore are of commands that came after the last row that stays, and of steps that were due by then.
	// Those steps have been set aside, or were still to come. No difference is dated before them all.
	missingFromSQL = `SELECT least($1::timestamptz, (SELECT min(time) FROM fresh), (SELECT min(time) FROM history_lost WHERE break = ` + nextBreak + `),
		CASE WHEN $2 THEN (SELECT coalesce(max(time), 'epoch') FROM movements) END)`

	settleSQL = `INSERT INTO movements (` + movementColumns + `) SELECT ` + movementColumns + ` FROM fresh WHERE counts > 0;
		WITH sums AS (SELECT date_trunc('minute', time) AS minute, total, cause, sum(moved) AS moved, sum(counts) AS movements FROM fresh GROUP BY 1, 2, 3),
		` + addSumsSQL + `;
		DELETE FROM flows WHERE movements = 0;
		INSERT INTO history (` + eventColumns + `, outcome, moved, after)
			SELECT ` + eventColumns + `, 'ok', json_object_agg(total, moved), json_object_agg(total, after)
			FROM fresh WHERE counts > 0 AND cause <> '` + causeOpening + `' GROUP BY ` + eventColumns + `;
		ANALYZE census;
		DELETE FROM entries e WHERE NOT EXISTS (SELECT FROM census c WHERE c.key = e.key);
		UPDATE mirror_entries SET index = NULL, time = NULL`
)

// reconcile makes the sums those of a census, and leaves the entries to be loaded afresh. It returns the break, if there is one.
func (b *booker) reconcile(ctx context.Context, tx pgx.Tx, last *batch) (*Break, error) {
	c, to := last.census, last.to
	found := &Break{Cause: c.cause, LeftIndex: b.at.index, LeftTime: b.at.time.UTC(), KeptIndex: min(c.kept, b.at.index), ResumedIndex: to.index, ResumedTime: to.time}
	var err error
	run := func(sql string, args ...any) (rows uint64) { // does nothing after an error
		if err == nil {
			done, failure := tx.Exec(ctx, sql, args...)
			rows, err = uint64(done.RowsAffected()), failure
		}
		return rows
	}
	if run(censusSQL); err == nil {
		err = copyIn(ctx, tx.Conn(), "census", c.text)
	}
	if c.kept < b.at.index {
		found.Lost = run(setAsideSQL, c.kept)
	}
	found.Corrected = run(correctSQL, to.time, to.index, last.catalog.Active().Number, c.cause)
	var missingFrom time.Time
	if err == nil && c.cause != causeOpening {
		err = tx.QueryRow(ctx, missingFromSQL, b.at.completeBefore, c.kept < b.at.index).Scan(&missingFrom)
	}
	run(settleSQL)
	if c.cause == causeOpening || !c.breaks && found.Corrected == 0 {
		return nil, err
	}
	run(`INSERT INTO breaks (number, cause, left_index, left_time, kept_index, resumed_index, resumed_time, corrected, missing_from)
		VALUES (`+nextBreak+`, $1, $2, $3, $4, $5, $6, $7, $8)`,
		found.Cause, found.LeftIndex, found.LeftTime, found.KeptIndex, found.ResumedIndex, found.ResumedTime, found.Corrected, missingFrom)
	if err == nil {
		err = b.findLost(ctx, tx)
	}
	return found, err
}
