package recent

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"example.com/rulebook/api/feed"
	"example.com/rulebook/internal/machine/table"
)

// at is a command's place, in a log that has one in each batch after the first.
func at(index uint64) Place { return Place{index + 1, index} }

func TestABequestIsWholeOrUnused(t *testing.T) {
	records := table.New(1, 0)
	defer records.Close()
	rapid.Check(t, func(t *rapid.T) {
		const head = 60
		var run []*written // nil for a read
		for index := range uint64(head) {
			var next *written
			if reply := rapid.SampledFrom([]int{-1, -1, 10, 9000, 100_000}).Draw(t, "reply"); reply >= 0 {
				next = invent(records, index+1, 0, reply)
			}
			run = append(run, next)
		}
		execute := func(w *Window, after uint64) {
			for _, next := range run[after:] {
				if next != nil {
					w.add(&next.Receipt, &next.Written, nil)
				}
			}
			w.Publish(head)
		}
		read := func(w *Window) (lines []string, err error) {
			for c := (Cursor{Window: w}); c.After < head && err == nil; {
				err = c.Read(head, catalog, func(w *feed.Write) bool { lines = append(lines, describe(w)); return true })
			}
			return lines, err
		}
		old, heir := New(64<<20), New(64<<20)
		defer old.Close()
		defer heir.Close()
		execute(old, 0)
		want, _ := read(old)

		s := Snapshot{Place: at(rapid.Uint64Range(1, head-1).Draw(t, "snapshot")), Sum: "ours"}
		var file bytes.Buffer
		if old.Holds(s, at(s.Index-1)) || old.Holds(s, Place{s.Batch - 1, s.Index}) || !old.Holds(s, s.Place) || old.Bequeath(&file, s) != nil {
			t.Fatal("it must leave just what it has released")
		}
		data, loaded := file.Bytes(), s.Place
		harm := rapid.SampledFrom([]string{"", "", "flip", "cut", "another file", "another index", "a later batch"}).Draw(t, "harm")
		switch spot := rapid.IntRange(0, len(data)-1).Draw(t, "at"); harm {
		case "flip":
			data[spot] ^= 1
		case "cut":
			data = data[:spot]
		case "another file":
			s.Sum = "theirs"
		case "another index":
			loaded = at(s.Index + 1)
		case "a later batch":
			loaded.Batch++
		}
		heir.Inherit(bytes.NewReader(data), s)
		heir.Load(loaded, Place{})
		if heir.Holds(s, Place{}) != (harm == "") {
			t.Fatal("a stop between the load and the first release must pass on what was inherited, and nothing else")
		}
		execute(heir, loaded.Index)
		got, err := read(heir)
		if gone, _ := errors.AsType[*Gone](err); harm != "" && (gone == nil || gone.Oldest != loaded.Index) || harm == "" && !slices.Equal(got, want) {
			t.Fatalf("it read %d of %d writes, and then %v", len(got), len(want), err)
		}
	})
}
