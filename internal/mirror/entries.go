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
	next.through, next.left = f.changed.through(now), f.changed.len()
	f.filedThrough = next.through
	return next
}

// file writes the filings one after another, so that no value overtakes a later one. All the sessions share each.
func (s *service) file(ctx context.Context, sessions []*pgx.Conn, filings <-chan *filing, slots, idle <-chan struct{}, readyAt uint64) error {
	filers := make([]*filer, len(sessions))
	for i, session := range sessions {
		filers[i] = &filer{session: session, reader: newReader(&s.programs), nul: s.nul}
		defer filers[i].close()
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

// A filer writes entries through one session. It has no temporary table, since one that lasts would keep PostgreSQL from freezing.
type filer struct {
	*reader
	session *pgx.Conn
	nul     nulSpelling
	shares  shares
	json    []byte
}

// entryColumns are some entries on their way to the table, and the keys of those that are deleted.
type entryColumns struct {
	keys, totals, entries, deleted []string
	versions                       []uint32
	counted                        []bool
	size                           int
}

const storeEntriesSQL = `WITH deleted AS (DELETE FROM entries WHERE key = ANY ($6::text[]))
	INSERT INTO entries (key, version, counted, totals, entry) SELECT key, version, counted, totals::jsonb, entry::json
	FROM unnest($1::text[], $2::integer[], $3::boolean[], $4::text[], $5::text[]) AS given (key, version, counted, totals, entry)
	ON CONFLICT (key) DO UPDATE SET version = excluded.version, counted = excluded.counted, totals = excluded.totals, entry = excluded.entry`

func (f *filer) write(ctx context.Context, c *lifecycle.Catalog, entries []filed) (err error) {
	f.use(c)
	slices.SortFunc(entries, func(a, b filed) int { return bytes.Compare(a.Key, b.Key) }) // which is kinder to the index
	for len(entries) > 0 && err == nil {
		var to entryColumns
		for ; len(entries) > 0 && to.size < shareBytes && err == nil; entries = entries[1:] {
			err = f.print(&to, entries[0])
		}
		if err == nil {
			_, err = f.session.Exec(ctx, storeEntriesSQL, to.keys, to.versions, to.counted, to.totals, to.entries, to.deleted)
		}
	}
	return err
}

func (f *filer) print(to *entryColumns, e filed) (err error) {
	if to.size += len(e.Key); !e.exists {
		to.deleted = append(to.deleted, storedText(e.Key))
		return nil
	}
	if err := f.count(&f.shares, e.Record); err != nil {
		return err
	}
	f.json = f.shares.appendJSON(f.json[:0])
	totals := len(f.json)
	if f.json, err = f.printer.AppendEntry(f.json, &f.entry, e.Layout); err != nil {
		return err
	}
	f.json[totals] = '{' // in place of a comma
	text := string(f.nul.spell(append(f.json, '}')))
	to.keys, to.totals, to.entries = append(to.keys, storedText(e.Key)), append(to.totals, text[:totals]), append(to.entries, text[totals:])
	to.versions, to.counted = append(to.versions, versionFor(f.catalog, e.Layout)), append(to.counted, !f.shares.failed)
	to.size += len(text)
	return nil
}
