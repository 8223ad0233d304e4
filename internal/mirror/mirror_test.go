package mirror

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/rulebook/internal/archive"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/replica/consensus"
)

// The tests that need PostgreSQL are in cmd/rulebook/mirroring.

func TestNoTwoKeysAreStoredAlike(t *testing.T) {
	for key, want := range map[string]string{
		"ann": "ann", "é\t\n\r\\.": `é\t\n\r\\.`, `\N`: `\\N`, "a\x00": `\\x6100`, "\xff": `\\xff`, `\xff`: `\\x5c786666`,
	} {
		if got := string(appendText(nil, []byte(key))); got != want+"\t" {
			t.Errorf("%q is written as %q, want %q", key, got, want)
		}
	}
	for asked, want := range map[string]string{"ann": "ann", `\xff`: `\xff`, `\xFF`: `\xff`, `\x61`: `\x5c783631`, `\xz`: `\x5c787a`} {
		if got := storedKey(asked); got != want {
			t.Errorf("%q is looked up as %q, want %q", asked, got, want)
		}
	}
}

func TestAMovementMayNeed65Bits(t *testing.T) {
	for m, want := range map[move]string{
		{"", 5, 3}: "-2", {"", math.MaxInt64, math.MinInt64}: "-18446744073709551615", {"", -1, math.MaxInt64}: "9223372036854775808",
	} {
		if got := string(m.appendAmount(nil)); got != want {
			t.Errorf("%v moves %s, want %s", m, got, want)
		}
	}
}

func TestTheEntriesMarkWaitsForTheOldestChange(t *testing.T) {
	var c changed
	c.add([]byte("swept"), mark{3, 30}, true)
	c.add([]byte("a"), mark{5, 50}, false)
	c.add([]byte("a"), mark{6, 60}, false)
	now := mark{9, 90}
	var taken []string
	c.called.take(func(key []byte) bool { taken = append(taken, string(key)); return true })
	if got := c.through(now); got != (mark{3, 30}) || fmt.Sprint(taken) != "[a]" {
		t.Errorf("after taking %v, the mark is %v", taken, got)
	}
	if c.take(func([]byte, bool) bool { return true }); c.through(now) != now {
		t.Errorf("with nothing left, the mark is %v", c.through(now))
	}
}

func TestNamesAreShortAndDistinct(t *testing.T) {
	var given names
	long, seen := strings.Repeat("x", 63), map[string]bool{}
	for _, wanted := range []string{"key", "key", "key", long, long + "a", long + "b"} {
		name := given.give(wanted)
		if len(name) > longestName || seen[name] {
			t.Errorf("%s became %s", wanted, name)
		}
		seen[name] = true
	}
	if !seen["key"] || !seen[long] {
		t.Errorf("a name that fits was changed: %v", given)
	}
}

func TestWhereAReplayStarts(t *testing.T) {
	snapshots := []archive.Snapshot{{Index: 10, Time: time.Unix(1, 0)}, {Index: 20, Time: time.Unix(2, 0)}, {Index: 30, Time: time.Unix(3, 0)}}
	at := func(history string, index uint64, entries int64) position {
		return position{origin: "o", line: line{history: history}, index: index, entries: mark{index: entries}}
	}
	for name, c := range map[string]struct {
		from   position
		since  time.Time
		parted bool
		want   uint64
		rebase string
	}{
		"an empty database":                {position{}, time.Time{}, false, 10, causeOpening},
		"one that wants less":              {position{}, time.Unix(2, 5), false, 20, causeOpening},
		"entries that are behind":          {at("h", 35, 25), time.Time{}, false, 20, ""},
		"entries that were being loaded":   {at("h", 35, -1), time.Time{}, false, 30, ""},
		"entries from before the archive":  {at("h", 15, 5), time.Time{}, false, 10, ""},
		"a log that was pruned":            {at("h", 5, 5), time.Time{}, false, 10, causeGap},
		"a new history that may lead on":   {at("old", 35, 35), time.Time{}, false, 30, ""},
		"one that was found not to":        {at("old", 35, 35), time.Time{}, true, 10, causeRestore},
		"one that is shorter than the old": {at("old", 45, 45), time.Time{}, false, 10, causeRestore},
	} {
		s := start{head: archive.Head{History: "h", Index: 40}, from: c.from}
		if got := s.choose(snapshots, c.since, c.parted); got.Index != c.want || s.rebase != c.rebase {
			t.Errorf("%s: got %d and %q, want %d and %q", name, got.Index, s.rebase, c.want, c.rebase)
		}
	}
}

func TestWhereHistoriesPart(t *testing.T) {
	list := func(pairs ...uint64) string {
		marks := []landmark{}
		for pair := range slices.Chunk(pairs, 2) {
			marks = append(marks, landmark{pair[0], pair[1]})
		}
		text, _ := json.Marshal(marks)
		return string(text)
	}
	for name, c := range map[string]struct {
		ours, theirs string
		want         uint64
	}{
		"not yet":                     {list(7, 10), list(7, 10), neverParted},
		"at the first of two":         {list(), list(7, 10, 8, 20), 10},
		"after an earlier override":   {list(7, 10), list(7, 10, 8, 20), 20},
		"where we left":               {list(7, 10), list(8, 20), 10},
		"two restores to one index":   {list(7, 10), list(8, 10, 9, 20), 10},
		"we noted a shared era late":  {list(7, 15), list(6, 5, 7, 10, 8, 20), 20},
		"they have forgotten the old": {list(6, 5, 7, 10), list(7, 10, 8, 20), 20},
	} {
		if got, _, err := parting(c.ours, c.theirs); got != c.want || err != nil {
			t.Errorf("%s: they part at %d, with %v", name, got, err)
		}
	}
}

func TestLandmarksAreTrustedOnlyWhereNoneCanBeMissing(t *testing.T) {
	for name, c := range map[string]struct {
		ours, theirs       vintage
		overridden, copied bool
	}{
		"begun at level 6":      {vintage{6, 0}, vintage{6, 0}, true, true},
		"after one raise":       {vintage{6, 10}, vintage{6, 10}, true, true},
		"raised apart":          {vintage{6, 10}, vintage{6, 20}, true, false},
		"raised since":          {vintage{5, 0}, vintage{6, 20}, true, false},
		"from before the raise": {vintage{6, 10}, vintage{5, 0}, true, false},
		"at level 5":            {vintage{5, 0}, vintage{5, 0}, true, false},
		"from level 4":          {vintage{4, 0}, vintage{5, 0}, false, false},
	} {
		if c.ours.hasAllLandmarksTo(c.theirs, true) != c.overridden || c.ours.hasAllLandmarksTo(c.theirs, false) != c.copied {
			t.Errorf("%s: they are misjudged", name)
		}
	}
}

func TestHowMuchAnOverrideHasKept(t *testing.T) {
	at := func(term, batch uint64) consensus.Position { return consensus.Position{Term: term, Index: batch} }
	final := func(term, batch uint64) consensus.Span { return consensus.Span{Last: at(term, batch)} }
	unfinal := func(term, batch uint64) consensus.Span { return consensus.Span{FirstTerm: term, Last: at(term, batch)} }
	const unknown = 0
	var ours terms
	for _, end := range []termEnd{{at(2, 5), 50}, {at(2, 10), 100}, {at(4, 20), 200}, {at(6, 30), 300}} {
		ours = ours.with(end)
	}
	for name, c := range map[string]struct {
		ours terms
		kept []consensus.Span
		want uint64
	}{
		"all of ours":                       {ours, []consensus.Span{final(6, 30), unfinal(6, 35)}, neverParted},
		"only final batches":                {ours, []consensus.Span{final(4, 15)}, neverParted},
		"some that became final":            {ours, []consensus.Span{final(2, 8), unfinal(2, 10), unfinal(4, 15)}, neverParted},
		"an old leader's, over two terms":   {ours, []consensus.Span{final(2, 8), unfinal(2, 40)}, 100},
		"a later leader's":                  {ours, []consensus.Span{final(2, 8), unfinal(2, 10), unfinal(4, 22)}, 200},
		"a leader's that we never heard of": {ours, []consensus.Span{final(2, 10), unfinal(3, 25)}, 100},
		"one that began within our term":    {ours, []consensus.Span{final(4, 15), unfinal(5, 25)}, unknown},
		"from before our first term":        {ours[1:], []consensus.Span{final(2, 8), unfinal(2, 40)}, unknown},
		"final, and we know no term":        {nil, []consensus.Span{final(2, 8)}, neverParted},
		"not final, and we know no term":    {nil, []consensus.Span{final(2, 8), unfinal(2, 9)}, unknown},
	} {
		got, known := c.ours.keptBy(consensus.History{Began: 1<<52 + 1, Kept: c.kept})
		if known != (c.want != unknown) || known && got != c.want {
			t.Errorf("%s: it has kept through %d, known %t", name, got, known)
		}
	}
}

func TestPartitionsAreFewAndFitBetweenThoseOfBefore(t *testing.T) {
	now := time.Date(2027, 1, 10, 12, 30, 0, 0, time.UTC)
	for _, days := range []time.Duration{0, 7, 90, 365, 36500} {
		for _, s := range (&Config{Keep: days * 24 * time.Hour, KeepMovements: days * 24 * time.Hour}).series() {
			from := now.Add(-50 * s.unit).Truncate(s.unit)
			all := []partition{{From: from, To: from.Add(s.unit)}}
			for at := now; at.Year() > 1970; at = at.Add(-time.Hour - now.Sub(at)/2000) {
				if place, found := locate(all, at); !found {
					all = slices.Insert(all, place, s.fit(all, at, now))
					if _, found := locate(all, at); !found {
						t.Fatalf("%s, %d days: %v lacks %s", s.table, days, all[place], at)
					}
				}
			}
			for i, p := range all[1:] {
				if p.From.Before(all[i].To) || p.Name == all[i].Name {
					t.Errorf("%s, %d days: %v overlaps %v", s.table, days, p, all[i])
				}
			}
			if len(all) > mostPartitions+5 {
				t.Errorf("%s has %d partitions for %d days", s.table, len(all), days)
			}
		}
	}
}

func TestTheRowsOfAWideCallTakeLittleMoreThanItsArguments(t *testing.T) {
	const calls, keys = 20, 100
	s := &scribe{out: new(rows), moves: []move{{"money", 0, 1}}}
	for range calls {
		var args []byte
		for len(args) < 30_000 {
			args = append(args, rand.Text()...)
		}
		for key := range keys {
			s.write(event{key: fmt.Append(nil, key), cause: "pay"}, nil, machine.OK, nil, args, nil)
		}
	}
	s.finish()
	held := 0
	for _, b := range slices.Concat(s.out.history, s.out.movements) {
		held += len(b.bytes)
	}
	text, err := io.ReadAll(&blockReader{blocks: s.out.history})
	if lines := bytes.Count(text, []byte("\n")); err != nil || lines != calls*keys || held > 2*blockBytes+calls*30_000*4 {
		t.Errorf("%d rows of %d bytes take %d, with %v", lines, s.out.size, held, err)
	}
}

func TestTheLagCountsFromTheDatabasesPosition(t *testing.T) {
	from := position{origin: "o", index: 7, time: time.Now().Add(-100 * time.Hour)}
	m := NewMetrics()
	if m.noteStart(from, false); m.lag() < (100 * time.Hour).Seconds() {
		t.Errorf("a mirror that is days behind reports %.0f s", m.lag())
	}
	if m.noteStart(from, true); m.lag() > (50 * time.Hour).Seconds() {
		t.Errorf("one that has all of a quiet ledger reports %.0f s", m.lag())
	}
}

func TestNoErrorShowsAPassword(t *testing.T) {
	for _, text := range []string{
		"host=h password=secret", "postgres://u:secret@h:port/d", "postgres://u:1/secret@h/d", "postgres://u:1?secret@h/d", "postgres://u:1#secret@h/d",
		"postgres://u:p@secret@h/d", "postgres://u:secret%@h/d", "postgres:secret", "postgres://u@h/d?password=secret&sslmode=perhaps",
	} {
		if _, err := ParseAddress(text); err == nil || strings.Contains(err.Error(), "secret") {
			t.Errorf("%s gives %v", text, err)
		}
	}
	if a, err := ParseAddress("postgres://u:secret%40@h:1/d?sslmode=disable"); err != nil || a.String() != "postgres://u@h:1/d" {
		t.Errorf("got %v and %v", a, err)
	}
}
