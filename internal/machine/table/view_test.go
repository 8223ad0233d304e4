package table

import (
	"io"
	"testing"
)

// Write gives w one partition at a time, so that a test can change the table between any two.
func (v *View) Write(w io.Writer) error {
	_, err := v.Pieces(1).WriteTo(w)
	return err
}

func TestAViewKnowsHowFarASweepHasOvertakenIt(t *testing.T) {
	table := New(seed, 0)
	defer table.Close()
	const n = 50_000
	fill(table, n, 300, 1)
	size := float64(table.Bytes())
	w := startWriting(table.View(nil), nil)
	defer w.close()
	expect := func(when string, least, most float64) {
		if got := float64(w.view.Overtaken()) / size; got < least || got > most {
			t.Errorf("%s, it is overtaken by %.2f of the records, want %v to %v", when, got, least, most)
		}
	}
	writeUpTo := func(share float64) {
		for float64(w.out.Len()) < share*size {
			w.next()
		}
	}
	fill(table, n/10, 300, 1)
	expect("after commands alone", 0, 0)
	var after []byte
	for range 100 {
		after = sweep(table, after, n/200, 5)
	}
	expect("after half a sweep", 0.5, 0.65)
	writeUpTo(0.25)
	expect("with a quarter written", 0.25, 0.35)
	writeUpTo(0.55)
	expect("ahead of the sweep", 0, 0)
}

func TestAViewKnowsWhatOverwritesCostInMemory(t *testing.T) {
	table := New(seed, 0)
	defer table.Close()
	const n = 20_000
	fill(table, n, 3000, 1)
	before := table.Memory()
	w := startWriting(table.View(nil), nil)
	defer w.close()
	for _, records := range []int{n / 4, n} {
		fill(table, records, 3000, 1)
		if got, taken := w.view.Overwritten(), table.Memory()-before; got < taken*3/4 || got > taken*5/4 {
			t.Errorf("after %d overwrites it counts %d bytes, and the table has taken %d", records, got, taken)
		}
	}
}
