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

// versionFor returns the last version that has an entry's layouts.
func versionFor(c *lifecycle.Catalog, layout uint32) uint32 {
	if c.Converting() && c.AwaitsPass(layout) {
		return c.Converted - 1
	}
	return c.Active().Number
}

// firstVersionFor returns one before which no version can count an entry, or else 1.
func firstVersionFor(c *lifecycle.Catalog, layout uint32) uint32 {
	if c.Converting() && c.AwaitsPass(layout) {
		return 1
	}
	return max(c.Converted, 1)
}

// countingVersion returns the version that counts an entry: the one under which its next step fell due, or else the active one.
// So an upgrade that overtakes some steps reaches the entry only after them, and its rows come in the order of their times.
// A timer that no version is left to run holds nothing up, since nothing wakes its entry.
func countingVersion(c *lifecycle.Catalog, e *entry.Entry, layout uint32) uint32 {
	version := c.Active().Number
	if c.AwaitsPass(layout) {
		version = c.PassStart().Version
	}
	for _, t := range e.Timers {
		version = min(version, c.FirstToRun(t))
	}
	return max(version, firstVersionFor(c, layout))
}

// nextStepTime returns the date that an entry's next row will have, if that is a step which is due by now. Otherwise it returns now.
func nextStepTime(c *lifecycle.Catalog, e *entry.Entry, layout uint32, now int64) int64 {
	if t, _, found := c.NextTimer(e, c.Now(now)); found {
		now = min(now, max(t.Due, c.Versions[countingVersion(c, e, layout)-1].ActivatedAt))
	}
	if c.AwaitsPass(layout) {
		now = min(now, c.Migration.StartedAt)
	}
	return now
}

// shares are an entry's shares of the totals. A total that it does not name has none.
type shares struct {
	version uint32 // that counted them, or 0 for no entry
	totals  []string
	amounts []int64
	failed  bool // The rules could not count it, so it has none, as in an export.
}

// count sets s to the shares of a stored entry, or of none. It leaves that entry in r.entry.
func (r *reader) count(s *shares, stored table.Record) error {
	version, err := r.read(stored)
	if err != nil {
		return err
	}
	return r.countAs(s, version)
}

// read puts an entry in r.entry, and returns the version that counts it. That is 0 if there is no entry.
func (r *reader) read(stored table.Record) (version uint32, err error) {
	if stored.Key == nil {
		return 0, nil
	} else if err := r.catalog.Decode(&r.entry, stored); err != nil {
		return 0, err
	}
	return countingVersion(r.catalog, &r.entry, stored.Layout), nil
}

// countAs sets s to the shares that r.entry has under a version.
func (r *reader) countAs(s *shares, version uint32) error {
	if *s = (shares{version: version, amounts: s.amounts[:0]}); version == 0 {
		return nil
	}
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
