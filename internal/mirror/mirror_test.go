package mirror

import (
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/rulebook/internal/archive"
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
		if got, err := parting(c.ours, c.theirs); got != c.want || err != nil {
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

func TestNoErrorShowsAPassword(t *testing.T) {
	for _, text := range []string{
		"host=h password=secret", "postgres://u:secret@h:port/d", "postgres://u:1/secret@h/d", "postgres://u:1?secret@h/d", "postgres://u:1#secret@h/d",
		"postgres://u:secret%@h/d", "postgres:secret", "postgres://u@h/d?password=secret&sslmode=perhaps",
	} {
		if _, err := ParseAddress(text); err == nil || strings.Contains(err.Error(), "secret") {
			t.Errorf("%s gives %v", text, err)
		}
	}
	if a, err := ParseAddress("postgres://u:secret%40@h:1/d?sslmode=disable"); err != nil || a.String() != "postgres://u@h:1/d" {
		t.Errorf("got %v and %v", a, err)
	}
}
