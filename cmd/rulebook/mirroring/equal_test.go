//go:build tools && linux

package mirroring

import (
	"bufio"
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"math/big"
	"os"
	"strings"
	"unicode/utf8"

	"github.com/jackc/pgx/v5"
	"github.com/klauspost/compress/zstd"
)

// An export is what the mirror must equal.
type export struct {
	Index   uint64
	Totals  map[string]*big.Int
	entries map[string][sha256.Size]byte // by the key that the tables have
}

// readExport takes a compressed export, and what the command printed as JSON.
func readExport(path string, summary []byte) (*export, error) {
	e := &export{entries: map[string][sha256.Size]byte{}}
	if err := json.Unmarshal(summary, e); err != nil {
		return nil, fmt.Errorf("%w: %s", err, summary)
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	text, err := zstd.NewReader(file)
	if err != nil {
		return nil, err
	}
	defer text.Close()
	lines := bufio.NewScanner(text)
	for lines.Buffer(nil, 16<<20); lines.Scan(); {
		var name struct {
			Key   string
			Exact []byte `json:"key_base64"`
		}
		head, rest, _ := bytes.Cut(lines.Bytes(), []byte(`,"record":`))
		if err := json.Unmarshal([]byte(string(head)+"}"), &name); err != nil {
			return nil, err
		}
		if name.Exact != nil {
			name.Key = string(name.Exact)
		}
		if !utf8.ValidString(name.Key) || strings.Contains(name.Key, "\x00") || strings.HasPrefix(name.Key, `\x`) {
			name.Key = `\x` + hex.EncodeToString([]byte(name.Key))
		}
		if layouts := bytes.LastIndex(rest, []byte(`,"layouts":`)); layouts >= 0 { // which the mirror has in its table of versions
			rest = append(rest[:layouts], '}')
		}
		rest = bytes.Replace(rest, []byte(`,"provisional":true}`), []byte("}"), 1) // The mirror comes to the same, once the steps have run.
		e.entries[name.Key] = sha256.Sum256(append([]byte(`{"record":`), rest...))
	}
	return e, lines.Err()
}

// flaws are queries that must find nothing.
var flaws = map[string]string{
	"a row is there twice": `SELECT key FROM history GROUP BY key, index, part, cause, version HAVING count(*) > 1`,
	"a key's movements do not add up to its shares": `SELECT key FROM (SELECT key, total, moved FROM movements UNION ALL TABLE carried
		UNION ALL SELECT e.key, s.key, -s.value::numeric FROM entries e, jsonb_each_text(totals) s) AS amounts GROUP BY key, total HAVING sum(moved) <> 0`,
	"the history and the movements differ": `SELECT key FROM (SELECT key, index, cause, total, moved FROM movements WHERE cause <> 'mirror:opening' AND key <> '' AND time >= (SELECT history_from FROM mirror)
		UNION ALL SELECT h.key, index, cause, m.key, -m.value::numeric FROM history h, json_each_text(moved) m WHERE time >= (SELECT history_from FROM mirror)) AS amounts
		GROUP BY key, index, cause, total HAVING sum(moved) <> 0`,
	"the flows and the movements differ": `SELECT cause FROM (SELECT date_trunc('minute', time), total, cause, sum(moved), count(*) FROM movements GROUP BY 1, 2, 3
		EXCEPT TABLE flows) AS sums`,
	"a key's rows are dated out of the log's order": `SELECT key FROM (SELECT key, time, lag(time) OVER (PARTITION BY key ORDER BY index, part) FROM history) AS h
		WHERE lag > time`,
	"a statement does not add up": `SELECT key FROM (SELECT key, total, after, sum(moved) OVER (PARTITION BY key, total ORDER BY time, index, part) FROM movements) AS m
		LEFT JOIN carried USING (key, total) WHERE key <> '' AND sum + coalesce(amount, 0) <> after`,
	"a transfer makes or loses money": `SELECT index::text FROM movements WHERE cause IN ('give', 'transfer') AND total = 'money' GROUP BY index, total HAVING sum(moved) <> 0`,
}

// sums are the ways to add up the totals.
var sums = []string{`totals`, `(SELECT total, moved FROM flows)`, `(SELECT total, moved FROM movements UNION ALL SELECT total, amount FROM carried)`}

// awaitIndex waits until the mirror's entries have got to an index.
func awaitIndex(url string, index uint64) error {
	return eventually(func() error {
		conn, err := pgx.Connect(context.Background(), url)
		if err != nil {
			return err
		}
		defer conn.Close(context.Background())
		var through int64
		if err := conn.QueryRow(context.Background(), `SELECT coalesce(index, -1) FROM mirror_entries`).Scan(&through); err != nil || through >= int64(index) {
			return err
		}
		return fmt.Errorf("the entries have got to index %d, and not to %d", through, index)
	})
}

// equals compares the entries byte for byte, and the totals, and checks that the tables agree with each other.
func (e *export) equals(url string) error {
	ctx := context.Background()
	conn, err := pgx.Connect(ctx, url)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	var key string
	var text []byte
	rows, _ := conn.Query(ctx, `SELECT key, entry::text FROM entries`)
	all, err := pgx.ForEachRow(rows, []any{&key, &text}, func() error {
		if e.entries[key] != sha256.Sum256(text) {
			return fmt.Errorf("the export does not have %q as %s", key, text)
		}
		return nil
	})
	if err != nil {
		return err
	} else if int(all.RowsAffected()) != len(e.entries) {
		return fmt.Errorf("the mirror has %d entries, and the export %d", all.RowsAffected(), len(e.entries))
	}
	for _, amounts := range sums {
		for total, want := range e.Totals {
			var got string
			if err := conn.QueryRow(ctx, `SELECT coalesce(sum(amount), 0)::text FROM `+amounts+` AS a (total, amount) WHERE total = $1`, total).Scan(&got); err != nil || got != want.String() {
				return fmt.Errorf("%s has %s of %s, and the export %s (%v)", amounts, got, total, want, err)
			}
		}
	}
	for flaw, sql := range flaws {
		if err := conn.QueryRow(ctx, sql).Scan(&key); err != pgx.ErrNoRows {
			return fmt.Errorf("%s: %q (%v)", flaw, key, err)
		}
	}
	return nil
}
