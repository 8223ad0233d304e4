package mirror

import (
	"cmp"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
)

// A Standpoint says how far the mirror had got when it gave an answer.
type Standpoint struct {
	Index    uint64    `json:"index"`
	Time     time.Time `json:"time"`
	Warnings []string  `json:"warnings,omitempty"`

	completeBefore, historyFrom, movementsFrom time.Time
	version, recounted                         uint32
	format                                     string
}

// A Question is about one key or all, now or at a past time.
type Question struct {
	Key string    // as the tables have it, or empty
	At  time.Time // or zero
}

// storedKey lets a key that is not text be named as the tables have it. Any other that begins like those is escaped here.
func storedKey(key string) string {
	raw := []byte(key)
	if digits, escaped := strings.CutPrefix(key, hexPrefix); escaped {
		if decoded, err := hex.DecodeString(digits); err == nil && !isText(decoded) {
			raw = decoded
		}
	}
	return storedText(raw)
}

// until is the last time that counts.
func (q Question) until() time.Time {
	if q.At.IsZero() {
		return time.Date(9999, 1, 1, 0, 0, 0, 0, time.UTC)
	}
	return q.At.Truncate(time.Microsecond)
}

// ask gives answer one state of the database. The lock comes before that state is chosen, since a dropped partition would vanish from it.
func (a *Address) ask(ctx context.Context, table string, at *Standpoint, answer func(pgx.Tx) error) error {
	conn, err := a.connect(ctx, "rulebook", nil)
	if err != nil {
		return err
	}
	defer hangUp(conn)
	empty := fmt.Errorf("%s holds no mirror yet: run `rulebook mirror` until it says that it is ready", a)
	if at.format, err = findFormat(ctx, conn); err != nil {
		return err
	} else if at.format == "" {
		return empty
	}
	return pgx.BeginTxFunc(ctx, conn, pgx.TxOptions{IsoLevel: pgx.RepeatableRead, AccessMode: pgx.ReadOnly}, func(tx pgx.Tx) error {
		if _, err := tx.Exec(ctx, `LOCK TABLE ONLY `+table+` IN ACCESS SHARE MODE`); err != nil {
			return err
		}
		err := tx.QueryRow(ctx, `SELECT index, time, complete_before, history_from, movements_from, version, recounted FROM mirror WHERE origin IS NOT NULL`).
			Scan(&at.Index, &at.Time, &at.completeBefore, &at.historyFrom, &at.movementsFrom, &at.version, &at.recounted)
		if at.Time = at.Time.UTC(); errors.Is(err, pgx.ErrNoRows) {
			return empty
		} else if err != nil {
			return err
		}
		return answer(tx)
	})
}

func (s *Standpoint) warn(format string, args ...any) {
	s.Warnings = append(s.Warnings, fmt.Sprintf(format, args...))
}

// check refuses a time before the rows that are kept, and warns of one that they may not have reached.
func (s *Standpoint) check(q Question, what string, from time.Time) error {
	switch {
	case q.At.IsZero():
	case q.until().Before(from):
		return fmt.Errorf("the mirror has %s only from %s on. An export from the archive may reach further back", what, from.UTC().Format(time.RFC3339Nano))
	case !q.until().Before(s.Time):
		s.warn("the mirror has only got to %s, so this may yet change", s.Time.Format(time.RFC3339Nano))
	case !q.until().Before(s.completeBefore):
		s.warn("timers, a pass or a recount from %s on have yet to run, so this may yet change", s.completeBefore.UTC().Format(time.RFC3339Nano))
	}
	return nil
}

// missingSQL holds for a break that may have left rows out, from a time up to another.
func (s *Standpoint) missingSQL(from, to string) string {
	missingFrom := "missing_from"
	if s.format == formerFormat {
		missingFrom = `CASE cause WHEN '` + causeRestore + `' THEN 'epoch' ELSE left_time END`
	}
	return fmt.Sprintf(`(kept_index < resumed_index OR corrected > 0) AND resumed_time >= %s AND least(%s, resumed_time) <= %s`, from, missingFrom, to)
}

// warnOfBreaks tells of those for which a condition holds.
func (s *Standpoint) warnOfBreaks(ctx context.Context, tx pgx.Tx, condition string, args ...any) error {
	found, _ := tx.Query(ctx, `SELECT cause, left_index, left_time, kept_index, resumed_index, resumed_time, (SELECT count(*) FROM history_lost WHERE break = number), corrected
		FROM breaks WHERE `+condition+` ORDER BY number`, args...)
	breaks, err := pgx.CollectRows(found, pgx.RowToStructByPos[Break])
	for _, b := range breaks {
		b.LeftTime, b.ResumedTime = b.LeftTime.UTC(), b.ResumedTime.UTC()
		s.warn("%s", b)
	}
	return err
}

// A Row is one of a key's history.
type Row struct {
	Time    time.Time           `json:"time"`
	Index   uint64              `json:"index"`
	Version uint32              `json:"version"`
	Cause   string              `json:"cause"`
	Caller  string              `json:"caller,omitempty"`
	Outcome string              `json:"outcome"`
	Reason  string              `json:"reason,omitempty"`
	Args    json.RawMessage     `json:"args,omitempty"`
	Reply   json.RawMessage     `json:"reply,omitempty"`
	Moved   map[string]*big.Int `json:"moved,omitempty"`
	After   map[string]*big.Int `json:"after"`
}

// History is the latest of a key's rows, the oldest first.
type History struct {
	Standpoint
	Key  string `json:"key"`
	Rows []Row  `json:"rows"`
}

// historySQL needs only the newest partitions, for a key that is in use.
const historySQL = `SELECT time, index, version, cause, coalesce(caller, ''), outcome, coalesce(reason, ''), args, reply, moved, after FROM history
	WHERE key = $1 AND time <= $2 AND index <= $5 AND (cardinality($3::text[]) = 0 OR cause = ANY ($3)) ORDER BY time DESC, index DESC, part DESC LIMIT $4`

// History returns a key's last rows. If causes are given, it has only those.
func (a *Address) History(ctx context.Context, q Question, causes []string, last int) (*History, error) {
	h := &History{Key: storedKey(q.Key)}
	return h, a.ask(ctx, "history", &h.Standpoint, func(tx pgx.Tx) (err error) {
		if err := h.check(q, "history", h.historyFrom); err != nil {
			return err
		}
		found, _ := tx.Query(ctx, historySQL, h.Key, q.until(), append([]string{}, causes...), last, h.Index)
		if h.Rows, err = pgx.CollectRows(found, pgx.RowToStructByPos[Row]); err != nil {
			return err
		}
		slices.Reverse(h.Rows)
		for i, r := range h.Rows {
			h.Rows[i].Time = r.Time.UTC()
			h.Rows[i].Args, h.Rows[i].Reply = []byte(toExactNul.Replace(string(r.Args))), []byte(toExactNul.Replace(string(r.Reply)))
		}
		since := h.historyFrom
		if len(h.Rows) == last {
			since = h.Rows[0].Time
		}
		slices.SortStableFunc(h.Rows, func(a, b Row) int { return cmp.Compare(a.Index, b.Index) }) // Release 1.5.0 dated some out of that order.
		return h.warnOfBreaks(ctx, tx, h.missingSQL("$2", "$3")+` OR number IN (SELECT break FROM history_lost WHERE key = $1)`, h.Key, since, q.until())
	})
}

// Totals are the rules' totals, or one key's shares of them.
type Totals struct {
	Standpoint
	Totals map[string]*big.Int `json:"totals"`
}

const (
	totalsSQL = `SELECT total, amount FROM totals`
	// Whole minutes come from their sums.
	totalsAtSQL = `SELECT total, moved FROM flows WHERE minute < date_trunc('minute', @at::timestamptz)
		UNION ALL SELECT total, moved FROM movements WHERE time BETWEEN date_trunc('minute', @at::timestamptz) AND @at`
	sharesSQL = `SELECT total, amount FROM carried WHERE key = @key UNION ALL SELECT total, moved FROM movements WHERE key = @key AND time <= @at`
	// A total that the version of that time declares is there even if nothing has moved it.
	declaredSQL = `SELECT unnest(totals) AS total FROM (SELECT totals FROM versions
		WHERE activated_at <= @at AND number <= (SELECT version FROM mirror) OR number = 1 ORDER BY number DESC LIMIT 1) AS active`
	// The log gives an imported state no time, so its shares are dated 1970. Its overdue timers are dated before the import too.
	onlyImportedSQL = `SELECT EXISTS (SELECT FROM flows WHERE minute = 'epoch' AND cause = '` + causeOpening + `')
		AND NOT EXISTS (SELECT FROM flows WHERE minute > 'epoch' AND minute <= @at AND cause NOT LIKE 'timer:%')`
)

// Totals adds up the movements. It never has only some of one command's.
func (a *Address) Totals(ctx context.Context, q Question) (*Totals, error) {
	t := &Totals{Totals: map[string]*big.Int{}}
	return t, a.ask(ctx, "movements", &t.Standpoint, func(tx pgx.Tx) error {
		if err := t.check(q, "movements", t.movementsFrom); err != nil {
			return err
		}
		if err := t.warnOfOvertaken(ctx, tx, q); err != nil {
			return err
		}
		amounts := totalsSQL
		if q.Key != "" {
			amounts = sharesSQL
		} else if !q.At.IsZero() {
			amounts = totalsAtSQL
		}
		args := pgx.NamedArgs{"key": storedKey(q.Key), "at": q.until()}
		found, _ := tx.Query(ctx, `WITH declared AS (`+declaredSQL+`)
			SELECT total, sum(amount)::text FROM (SELECT total, 0 FROM declared UNION ALL `+amounts+`) AS amounts (total, amount)
			GROUP BY 1 HAVING sum(amount) <> 0 OR total IN (TABLE declared)`, args)
		var total, amount string
		if _, err := pgx.ForEachRow(found, []any{&total, &amount}, func() error {
			t.Totals[total] = new(big.Int)
			return t.Totals[total].UnmarshalText([]byte(amount))
		}); err != nil {
			return err
		}
		var uncounted int
		if err := tx.QueryRow(ctx, `SELECT count(*) FROM entries WHERE NOT counted AND (@key = '' OR key = @key)`, args).Scan(&uncounted); err != nil {
			return err
		} else if uncounted > 0 {
			t.warn("the rules fail to count %d of the present entries, which therefore have no share", uncounted)
		}
		var early bool
		if err := tx.QueryRow(ctx, onlyImportedSQL, args).Scan(&early); err != nil {
			return err
		} else if early && !q.At.IsZero() {
			t.warn("no call had moved a total by then, so this rests on what was imported, which may have been later")
		}
		return t.warnOfBreaks(ctx, tx, t.missingSQL("$1", "$1"), q.until())
	})
}

// warnOfOvertaken says if the present totals may have entries that an upgrade has yet to reach. A past time has its own warning.
func (s *Standpoint) warnOfOvertaken(ctx context.Context, tx pgx.Tx, q Question) error {
	var overtaken bool
	err := tx.QueryRow(ctx, `SELECT EXISTS (SELECT FROM versions WHERE number = $1 AND number > 1 AND activated_at > $2)`, s.version, s.completeBefore).
		Scan(&overtaken)
	if q.At.IsZero() && (overtaken || s.recounted < s.version) {
		s.warn("some entries have steps from before version %d yet to run, and until then count as they did. "+
			"If that version counts in another way, this will change", s.version)
	}
	return err
}
