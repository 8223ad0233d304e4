package table

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"example.com/rulebook/internal/machine/entry"
)

// timed is a table, and a model of its entries and of what it has offered.
type timed struct {
	*testing.T
	rng     *rand.Rand
	table   *Table
	entries map[string]entry.Entry
	retries []Retry
	offered map[string]int64 // the time for which each key was last offered
	now     int64
}

func recordOf(key string, e entry.Entry) Record {
	layout, value := e.Encode(1, new([]byte))
	return Record{[]byte(key), value, layout}
}

func (m *timed) randomEntry() (e entry.Entry) {
	for id := range uint8(3) {
		if m.rng.IntN(2) == 0 {
			e.PutRow(id, make([]byte, m.rng.IntN(300)))
		}
		timer := entry.Timer{ID: id, Due: max(m.now-20+m.rng.Int64N(400), 1)}
		if m.rng.IntN(50) == 0 {
			timer.After, timer.Failed = 1+m.rng.Uint32N(3), m.rng.IntN(2) == 0
		}
		if m.rng.IntN(4) == 0 {
			e.SetTimer(timer)
		}
	}
	return e
}

func (m *timed) due(e entry.Entry) int64 {
	due := int64(entry.Never)
	for _, t := range e.Timers {
		if t.After == 0 {
			due = min(due, t.Due)
		} else if int(t.ID) < len(m.retries) && m.retries[t.ID].Version > t.After {
			due = min(due, m.retries[t.ID].At)
		}
	}
	return due
}

// write commits changes to random keys, side by side.
func (m *timed) write(u *Undo) {
	recorder := m.table.NewRecorder()
	for range m.rng.IntN(600) {
		key, e := strconv.Itoa(m.rng.IntN(20_000)), m.randomEntry()
		recorder.Begin(m.table.Pending())
		_, _, number := recorder.Get([]byte(key))
		if r := recordOf(key, e); e.Empty() {
			recorder.Delete(number)
			delete(m.entries, key)
		} else {
			recorder.Put(number, r.Value, r.Layout)
			m.entries[key] = e
		}
		m.table.Accept(recorder.End(), u)
	}
	commit(m.table)
}

// sweep gives every entry new rows and timers, in steps with scans between them. Then it sets the layouts back.
func (m *timed) sweep(u *Undo) {
	next := map[string]entry.Entry{}
	for _, key := range slices.Sorted(maps.Keys(m.entries)) {
		e := m.randomEntry()
		e.PutRow(0, nil)
		next[key] = e
	}
	convert := func(old Record) (Conversion, error) {
		r := recordOf("", next[string(old.Key)])
		return Conversion{Value: r.Value, Headed: r.Layout&entry.Headed != 0, Note: string(old.Key)}, nil
	}
	for from := uint32(1); from <= 2; from++ {
		s := m.table.BeginSweep(from, 3-from)
		var cursor []byte
		for left := 0; left == 0; m.checkHints() {
			left = 1 + m.rng.IntN(5000)
			cursor, _ = s.Step(cursor, convert, func(p Passed) bool {
				m.entries[p.Note.(string)] = next[p.Note.(string)]
				left--
				return left > 0
			}, u)
			m.scan(m.rng.IntN(100), m.rng.IntN(10_000))
		}
		s.End()
	}
}

func (m *timed) reload() {
	var file bytes.Buffer
	view := m.table.View(nil)
	if err := view.Write(&file); err != nil {
		m.Fatal(err)
	}
	view.Close()
	m.table.Close()
	m.table = New(1, 0)
	if err := m.table.Load(&file, sideBySide); err != nil {
		m.Fatal(err)
	}
	m.table.SetRetries(m.retries)
	clear(m.offered)
}

func (m *timed) scan(most, effort int) {
	m.table.Scan(m.now, effort, func(r Record) bool {
		key := r.Key
		if m.offered[string(key)] = m.due(m.entries[string(key)]); m.offered[string(key)] > m.now {
			m.Fatalf("%s was offered before it was due", key)
		}
		most--
		return most <= 0
	})
}

func (m *timed) checkHints() {
	earliest, next := m.table.Due()
	for key, e := range m.entries {
		if due := m.due(e); due < earliest || due < next && m.offered[key] != due {
			m.Fatalf("%s is due at %d, and was offered for %d, but the hints say %d and %d", key, due, m.offered[key], earliest, next)
		}
	}
}

// checkCounts compares the census, and the list of waiting timers, with the entries.
func (m *timed) checkCounts() {
	type rows uint8
	type size uint8
	type timers uint8
	type listed Wait
	left := map[any]int64{}
	for _, e := range m.entries {
		if e.Plain() {
			continue
		}
		left["headed"]++
		for _, r := range e.Rows {
			left[rows(r.Table)]++
			left[size(r.Table)] += int64(len(r.Value))
		}
		for _, t := range e.Timers {
			if left[timers(t.ID)]++; t.After != 0 {
				left[Wait{t.ID, t.After, t.Failed}]++
				left[listed{t.ID, t.After, t.Failed}]++
			}
		}
	}
	c := m.table.Census()
	left["headed"] -= c.Headed
	for id, n := range c.Tables {
		left[rows(id)] -= n.Rows
		left[size(id)] -= n.Bytes
	}
	for id, n := range c.Timers {
		left[timers(id)] -= n
	}
	for _, w := range c.Waiting {
		left[w.Wait] -= w.Timers
	}
	list := func(_ []byte, t entry.Timer) { left[listed{t.ID, t.After, t.Failed}]-- }
	for at := m.table.VisitWaiting(0, 500, list); at != 0; {
		at = m.table.VisitWaiting(at, 500, list)
	}
	for what, n := range left {
		if n != 0 {
			m.Fatalf("the count of %T %[1]v is short by %d", what, n)
		}
	}
}

func TestHintsAndCensusFollowEveryChange(t *testing.T) {
	for seed := range uint64(4) {
		m := &timed{T: t, rng: rand.New(rand.NewPCG(seed, 0)), table: New(1, 5*int(seed%2)), entries: map[string]entry.Entry{}, offered: map[string]int64{}}
		for round := range 150 {
			var u Undo
			switch m.now += m.rng.Int64N(10); m.rng.IntN(16) {
			case 0:
				m.reload()
			case 1:
				m.retries = []Retry{{m.rng.Uint32N(5), m.now + 1}, {m.rng.Uint32N(5), m.now/2 + 1}}
				m.table.SetRetries(m.retries)
			case 2:
				m.table.Reopen()
				clear(m.offered)
			case 3, 4:
				before := maps.Clone(m.entries)
				m.write(&u)
				m.scan(math.MaxInt, math.MaxInt)
				m.table.Revert(&u)
				m.entries = before
			case 9:
				before := maps.Clone(m.entries)
				if m.sweep(&u); m.rng.IntN(2) == 0 {
					m.table.Revert(&u)
					m.entries = before
				}
				u.Reset()
			case 5, 6:
				m.scan(m.rng.IntN(100), m.rng.IntN(1000))
			case 7, 8:
				m.scan(math.MaxInt, math.MaxInt)
				if _, next := m.table.Due(); next <= m.now {
					t.Fatalf("a whole scan at %d left something to offer at %d", m.now, next)
				}
			default:
				m.write(&u)
			}
			if m.checkHints(); round%10 == 0 {
				m.checkCounts()
			}
		}
		m.table.Close()
	}
}

func setTimer(table *Table, key string, due int64) {
	table.Put(recordOf(key, entry.Entry{Rows: []entry.Row{{Value: make([]byte, 276)}}, Timers: []entry.Timer{{Due: due}}}))
}

func TestAnEntryIsOfferedOnceForEachTimeThatItIsDue(t *testing.T) {
	const entries = 5000
	table := New(1, 0)
	defer table.Close()
	offers := func(now int64) (keys []string) {
		table.Scan(now, math.MaxInt, func(r Record) bool {
			keys = append(keys, string(r.Key))
			return false
		})
		return keys
	}
	for i := 1; i <= entries; i++ { // the table, and its hints, grow meanwhile
		setTimer(table, strconv.Itoa(i), int64(i))
		if got := offers(int64(i)); !slices.Equal(got, []string{strconv.Itoa(i)}) {
			t.Fatalf("at %d it offered %v", i, got)
		}
	}
	if table.Reopen(); len(offers(entries)) != entries {
		t.Error("it did not offer them all again")
	}
	for i := entries; i >= 1; i-- {
		if earliest, _ := table.Due(); earliest != 1 {
			t.Fatalf("the earliest is %d, while the first is still due", earliest)
		}
		setTimer(table, strconv.Itoa(i), 2*entries)
	}
	if earliest, _ := table.Due(); earliest != 2*entries {
		t.Errorf("without another scan, the earliest is %d", earliest)
	}
}

// BenchmarkScan finds each of two million timers, which are due at one instant or each at its own.
func BenchmarkScan(b *testing.B) {
	const entries = 2_000_000
	for _, instants := range []int{1, entries} {
		table := New(1, 0)
		for i := range entries {
			setTimer(table, strconv.Itoa(i), int64(1+i%instants))
		}
		b.Run(fmt.Sprint("instants=", instants), func(b *testing.B) {
			for b.Loop() {
				table.Reopen()
				for now := range instants {
					table.Scan(int64(now+1), math.MaxInt, func(Record) bool { return false })
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*entries), "ns/timer")
		})
		table.Close()
	}
}
