package mirror

import (
	"math/big"
	"slices"
	"strconv"

	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/entry"
	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/machine/table"
	"example.com/rulebook/internal/sandbox"
)

// A reader counts and prints stored entries, on one goroutine. It keeps its instances while the catalog changes only a little.
type reader struct {
	lease    lease
	catalog  *lifecycle.Catalog
	settler  *machine.Settler
	printer  *machine.Printer
	counters map[uint32]*machine.Counter // by version
	entry    entry.Entry
}

func newReader(ps *programs) *reader { return &reader{lease: lease{programs: ps}} }

// use sets the catalog under which the next entries were stored.
func (r *reader) use(c *lifecycle.Catalog) {
	if old := r.catalog; old == nil || old.Registry != c.Registry || old.Level != c.Level || (old.Migration == nil) != (c.Migration == nil) {
		r.close()
		r.settler, r.printer, r.counters = machine.NewSettler(c, &r.lease), machine.NewPrinter(c), map[uint32]*machine.Counter{}
	}
	r.catalog = c
	r.settler.Follow(c)
}

func (r *reader) close() {
	if r.catalog == nil {
		return
	}
	r.settler.Close()
	for _, counter := range r.counters {
		counter.Close()
	}
	r.lease.end()
	r.catalog = nil
}

// versionFor returns the version that counts an entry: the last that has its layouts.
func versionFor(c *lifecycle.Catalog, layout uint32) uint32 {
	if c.Converting() && c.AwaitsPass(layout) {
		return c.Converted - 1
	}
	return c.Active().Number
}

// shares are an entry's shares of the totals. A total that it does not name has none.
type shares struct {
	totals  []string
	amounts []int64
	failed  bool // The rules could not count it, so it has none, as in an export.
}

// count sets s to the shares of a stored entry, or of none. It leaves that entry in r.entry.
func (r *reader) count(s *shares, stored table.Record) error {
	if *s = (shares{amounts: s.amounts[:0]}); stored.Key == nil {
		return nil
	}
	if err := r.catalog.Decode(&r.entry, stored); err != nil {
		return err
	}
	version := versionFor(r.catalog, stored.Layout)
	s.totals = r.catalog.Versions[version-1].Description.Totals
	counter := r.counters[version]
	if counter == nil {
		counter = machine.NewCounter(r.catalog, &r.lease, version, s.totals)
		r.counters[version] = counter
	}
	result, err := counter.Count(&r.entry)
	s.amounts, s.failed = append(s.amounts, counter.Shares...), result.Outcome != sandbox.OK
	return err
}

func (s *shares) of(total string) int64 {
	if i := slices.Index(s.totals, total); i >= 0 {
		return s.amounts[i]
	}
	return 0
}

func (s *shares) appendJSON(dst []byte) []byte {
	dst = append(dst, '{')
	for i, total := range s.totals {
		dst = strconv.AppendInt(appendMember(dst, i, total), s.amounts[i], 10)
	}
	return append(dst, '}')
}

func appendMember(dst []byte, position int, name string) []byte {
	if position > 0 {
		dst = append(dst, ',')
	}
	return append(append(append(dst, '"'), name...), '"', ':')
}

// A move is a change of one share.
type move struct {
	total         string
	before, after int64
}

func appendMoves(dst []move, before, after *shares) []move {
	for i, total := range after.totals {
		if was := before.of(total); was != after.amounts[i] {
			dst = append(dst, move{total, was, after.amounts[i]})
		}
	}
	for i, total := range before.totals {
		if before.amounts[i] != 0 && !slices.Contains(after.totals, total) {
			dst = append(dst, move{total, before.amounts[i], 0})
		}
	}
	return dst
}

// appendAmount gives the difference, which may need 65 bits.
func (m move) appendAmount(dst []byte) []byte {
	if moved := m.after - m.before; (moved < 0) == (m.after < m.before) {
		return strconv.AppendInt(dst, moved, 10)
	}
	return new(big.Int).Sub(big.NewInt(m.after), big.NewInt(m.before)).Append(dst, 10)
}
