package mirror

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/machine/table"
)

// A filing has at most so many entries and bytes. A quarter is kept for those that were swept, so that calls cannot starve them.
const (
	filingEntries, filingBytes = 64 << 10, 32 << 20
	waitingFilings             = 3
	// A connection takes at least so many entries at a time, and about so many bytes of text.
	leastShare, shareBytes = 2048, 8 << 20
)

// Entries take most of PostgreSQL's log, whose disk all its sessions wait for. So a filing waits until the history has caught up, but only so long.
const mostYield = 5 * time.Second

// A filing is the latest values of some entries, each once. One with no value is deleted.
type filing struct {
	catalog *lifecycle.Catalog
	entries []filed
	through mark
	left    int // keys that still wait
}

type filed struct {
	table.Record
	exists bool
}

// nextFiling returns nil if there is nothing to write, or enough is under way.
func (f *follower) nextFiling() *filing {
	m := f.state.Machine()
	now := mark{int64(m.Index()), m.Time()}
	if len(f.slots) == cap(f.slots) || f.filedThrough == now {
		return nil
	}
	f.slots <- struct{}{}
	next, taken := &filing{catalog: m.Catalog()}, map[string]struct{}{}
	var arena chunk
	held, sweeps := 0, len(f.changed.swept) > 0
	f.changed.take(func(key []byte, swept bool) bool {
		if _, twice := taken[string(key)]; !twice {
			taken[string(key)] = struct{}{}
			value, layout, exists := m.Peek(key)
			if len(arena.bytes)+len(key)+len(value) > cap(arena.bytes) {
				arena.bytes = make([]byte, 0, min(max(held, 4<<10), chunkBytes)+len(key)+len(value))
			}
			next.entries = append(next.entries, filed{table.Record{Key: arena.hold(key), Value: arena.hold(value), Layout: layout}, exists})
			held += len(key) + len(value)
		}
		quarters := 4
		if sweeps && !swept {
			quarters = 3
		}
		return len(next.entries) < filingEntries/4*quarters && held < filingBytes/4*quarters
	})
	if len(f.recounts) > 0 {
		now = f.recounts[0].mark()
	}
	next.through, next.left = f.changed.through(now), f.changed.len()
	f.filedThrough = next.through
	return next
}

// file writes the filings one after another, so that no value overtakes a later one. All the sessions share each.
func (s *service) file(ctx context.Context, sessions []*pgx.Conn, filings <-chan *filing, slots, idle <-chan struct{}, readyAt uint64) error {
	filers := make([]*filer, len(sessions))
	for i, session := range sessions {
		filers[i] = &filer{session: session, reader: newReader(&s.programs)}
		defer filers[i].close()
		_, err := session.Exec(ctx, `SET temp_buffers = '32MB';
			CREATE TEMPORARY TABLE fresh_entries (key text COLLATE "C", version integer, counted boolean, totals jsonb, entry json) ON COMMIT DELETE ROWS`)
		if err != nil {
			return err
		}
	}
	for next := range filings {
		select {
		case <-idle:
		case <-time.After(mostYield):
		}
		var group errgroup.Group
		share := max(leastShare, (len(next.entries)+len(filers)-1)/len(filers))
		for i, entries := range slices.Collect(slices.Chunk(next.entries, share)) {
			group.Go(func() error { return filers[i].write(ctx, next.catalog, entries) })
		}
		if err := group.Wait(); err != nil {
			return err
		}
		if next.through != unloaded {
			if _, err := sessions[0].Exec(ctx, `UPDATE mirror_entries SET index = $1, time = $2`, next.through.index, timeOf(next.through.time)); err != nil {
				return err
			}
		}
		s.Metrics.noteFiled(next)
		if <-slots; !s.ready && next.through.index >= int64(readyAt) {
			s.ready = true
			s.Ready(uint64(next.through.index))
		}
	}
	return nil
}

// A filer writes entries through one session.
type filer struct {
	*reader
	session    *pgx.Conn
	shares     shares
	text, json []byte
}

func (f *filer) write(ctx context.Context, c *lifecycle.Catalog, entries []filed) (err error) {
	f.use(c)
	slices.SortFunc(entries, func(a, b filed) int { return bytes.Compare(a.Key, b.Key) }) // which is kinder to the index
	for len(entries) > 0 && err == nil {
		deletes := false
		for f.text = f.text[:0]; len(entries) > 0 && len(f.text) < shareBytes && err == nil; entries = entries[1:] {
			err, deletes = f.print(entries[0]), deletes || !entries[0].exists
		}
		if err == nil {
			err = pgx.BeginFunc(ctx, f.session, func(tx pgx.Tx) error { return f.store(ctx, tx, deletes) })
		}
	}
	return err
}

func (f *filer) print(e filed) (err error) {
	if f.text = appendText(f.text, e.Key); !e.exists {
		f.text = endRow(appendNull(appendNull(appendNull(appendNull(f.text)))))
		return nil
	}
	if err := f.count(&f.shares, e.Record); err != nil {
		return err
	}
	if f.json, err = f.printer.AppendEntry(f.json[:0], &f.entry, e.Layout); err != nil {
		return err
	}
	f.json[0] = '{' // in place of a comma
	counted := "t"
	if f.shares.failed {
		counted = "f"
	}
	b := append(f.shares.appendJSON(appendName(appendNumber(f.text, int64(versionFor(f.catalog, e.Layout))), counted)), '\t')
	f.text = endRow(appendJSON(b, append(f.json, '}')))
	return nil
}

func (f *filer) store(ctx context.Context, tx pgx.Tx, deletes bool) error {
	if err := copyIn(ctx, tx.Conn(), "fresh_entries", f.text); err != nil {
		return err
	}
	sql := `INSERT INTO entries (key, version, counted, totals, entry) SELECT * FROM fresh_entries WHERE entry IS NOT NULL
		ON CONFLICT (key) DO UPDATE SET version = excluded.version, counted = excluded.counted, totals = excluded.totals, entry = excluded.entry;`
	if deletes {
		sql += `DELETE FROM entries WHERE key = ANY (ARRAY(SELECT key FROM fresh_entries WHERE entry IS NULL))`
	}
	_, err := tx.Exec(ctx, sql)
	return err
}

func copyIn(ctx context.Context, session *pgx.Conn, table string, texts ...[]byte) error {
	_, err := session.PgConn().CopyFrom(ctx, joined(texts), "COPY "+table+" FROM STDIN")
	return err
}
