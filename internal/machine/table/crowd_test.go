package table

import (
	"fmt"
	"testing"
)

// Keys that share 22 bits of a hash take too long to find, so this makes the crowds far wider than they ever are.
func TestACrowdIsCountedInAllItsPartitions(t *testing.T) {
	table := New(seed, 0)
	defer table.Close()
	fill(table, 3*MaxCrowd, 40, 1)
	recorder := table.NewRecorder()
	for bits, wantCrowded := range map[uint8]bool{1: true, 3: false} {
		table.crowdBits = bits
		for i := range 20 {
			recorder.Begin(table.Pending())
			_, _, number := recorder.Get(fmt.Append(nil, "new ", i))
			recorder.Put(number, nil, 1)
			if key := table.Crowded(recorder.End()); (key != nil) != wantCrowded {
				t.Errorf("with %d crowds for %d keys, it finds %q crowded", 1<<bits, table.Len(), key)
			}
		}
	}
}

// Replicas end their blocks in different places, so a refusal must not depend on which removals have been committed.
func TestACrowdThatIsOverItsLimitTakesNoKeyAfterAFewRemovals(t *testing.T) {
	table := New(seed, 0)
	defer table.Close()
	fill(table, 3*MaxCrowd, 40, 1)
	table.crowdBits = 1 // as when the crowds widen again
	tr := &trial{table: table, recorder: table.NewRecorder()}
	tr.mark(nil)
	defer tr.undo().Reset()
	for i := range 40 {
		tr.write(fmt.Sprintf("%012d", i), tr.recorder.Delete)
	}
	for _, removals := range []string{"pending", "committed"} {
		tr.recorder.Begin(table.Pending())
		_, _, number := tr.recorder.Get([]byte("new"))
		tr.recorder.Put(number, nil, 1)
		if table.Crowded(tr.recorder.End()) == nil {
			t.Errorf("it takes a key while the removals are %s", removals)
		}
		tr.commit(nil)
	}
}

func TestPartitionsAsNarrowAsACrowdAreSavedAndSwept(t *testing.T) {
	table, want := New(seed, 0), model{}
	defer table.Close()
	table.SetNarrowCrowds(true)
	for i := range 1000 {
		r := Record{fmt.Append(nil, i), []byte("value"), 1}
		table.Put(r)
		for want[string(r.Key)] = r; i < 5 && table.partition(table.hash(r.Key)).Span().Depth < table.crowdBits; {
			table.split(table.partition(table.hash(r.Key)))
		}
	}
	w := startWriting(table.View(nil), want)
	w.advance(t, 1<<20)
	w.close()
	var undo Undo
	if _, err := table.BeginSweep(1, 2).Step(nil, growBy(9), passAll, &undo); err != nil || table.Count(2) != 1000 {
		t.Fatalf("the step converted %d records, with %v", table.Count(2), err)
	}
	table.Revert(&undo)
	want.check(t, table)
}
