package table

import (
	"slices"
	"testing"

	"pgregory.net/rapid"
)

// A program reads some keys, and writes to the last what it saw, or deletes it.
type program struct {
	keys    []string
	deletes bool
}

func (p program) run(d *Draft) {
	seen := []byte{1}
	for _, key := range p.keys {
		r, _ := d.Get([]byte(key))
		seen = append(seen, r.Value[:min(len(r.Value), 100)]...)
	}
	if last := []byte(p.keys[len(p.keys)-1]); p.deletes {
		d.Delete(last)
	} else {
		d.Put(Record{last, seen, uint32(len(p.keys))})
	}
}

// Programs run on any of several drafts, and are then adopted in order, or run again.
func TestAdoptingIsRunningInOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		table, keys := New(seed, 0), append(twins(), "a", "b", "c")
		defer table.Close()
		for _, key := range keys[1:] {
			table.Put(Record{[]byte(key), []byte(key), 1})
		}
		want, got, others := table.NewDraft(), table.NewDraft(), []*Draft{table.NewDraft(), table.NewDraft()}
		for i := range rapid.IntRange(1, 30).Draw(t, "programs") {
			p := program{rapid.SliceOfN(rapid.SampledFrom(keys), 1, 3).Draw(t, "keys"), rapid.IntRange(0, 4).Draw(t, "deletes") == 0}
			other := others[rapid.IntRange(0, 1).Draw(t, "draft")]
			mark := other.Mark()
			p.run(other)
			p.run(want)
			if !got.Adopt(other.Since(mark)) {
				if p.run(got); i == 0 {
					t.Fatal("the first program was not adopted")
				}
			}
			if got.Sum() != want.Sum() || got.Len() != want.Len() || got.Bytes() != want.Bytes() || got.Count(1) != want.Count(1) {
				t.Fatalf("the drafts differ after program %d", i)
			}
		}
		sum := want.Sum()
		if table.Store(got); table.Sum() != sum {
			t.Fatal("the table differs from the draft")
		}
	})
}

func TestReshapesKeepsToItsStretch(t *testing.T) {
	table := New(seed, 0)
	defer table.Close()
	for _, key := range append(twins(), "a", "b", "c") {
		table.Put(Record{[]byte(key), nil, 1})
	}
	bounds := append([][]byte{nil}, ordered(table)...)
	for i := 1; i < len(bounds); i++ {
		same, other := table.NewDraft(), table.NewDraft()
		same.Put(Record{bounds[i], []byte("more"), 1})
		other.Put(Record{bounds[i], nil, 2})
		for from, after := range bounds {
			for to, last := range append(slices.Clone(bounds[1:]), nil) {
				if same.reshapes(after, last) || other.reshapes(after, last) != (from < i && i <= to+1) {
					t.Fatalf("a change to %q is misjudged between %q and %q", bounds[i], after, last)
				}
			}
		}
	}
}

// A step must not pass a record that its draft has converted, nor a later read miss what the step did.
func TestStepsAndChangesThatMeetAreRefused(t *testing.T) {
	table := New(seed, 0)
	defer table.Close()
	fill(table, 10, 100, 1)
	keys, s, d := ordered(table), table.BeginSweep(1, 2), table.NewDraft()
	step := func(after []byte, n int) error {
		_, err := s.Step(d, after, growBy(1), func(Passed) bool { n--; return n > 0 })
		return err
	}
	d.Put(Record{keys[5], nil, 2})
	if err := step(nil, 4); err != nil {
		t.Fatal(err)
	}
	if err := step(keys[3], 2); err != ErrUnstored || d.Count(2) != 5 {
		t.Fatalf("got %v, with %d records converted", err, d.Count(2))
	}
	for i, key := range keys {
		mark := d.Mark()
		if d.Get(key); d.Missed(d.Since(mark)) != (i < 4) {
			t.Errorf("a read of record %d is misjudged", i)
		}
	}
	if table.Store(d); step(keys[3], 2) != nil || d.Count(2) != 6 {
		t.Fatalf("once the draft was stored, the step left %d records converted", d.Count(2))
	}
}
