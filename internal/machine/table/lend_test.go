package table

import (
	"math"
	"math/rand/v2"
	"sync"
	"testing"
	"time"
)

func passAll(Passed) bool { return true }

func TestAPreparedStepConvertsAndCopiesNothing(t *testing.T) {
	table := New(seed, 4)
	defer table.Close()
	fill(table, 3000, 300, 1)
	fill(table, 1500, 300, 2) // as if calls had converted them
	s := table.BeginSweep(1, 2)
	s.Lend(nil, 16)
	for s.Prepare(growBy(20), math.MaxInt64, never) {
	}
	memory := table.Memory()
	refuse := func(Record) (Conversion, error) { return Conversion{}, errTrouble }
	if _, err := s.Step(nil, refuse, passAll, new(Undo)); err != nil || table.Count(2) != 3000 || table.Memory() != memory {
		t.Errorf("got %v, with %d records converted and %d bytes more memory", err, table.Count(2), table.Memory()-memory)
	}
}

func TestAStepConvertsOtherPartitionsWhileItsOwnIsInHand(t *testing.T) {
	table := New(seed, 1)
	defer table.Close()
	fill(table, 200, 100, 1)
	s := table.BeginSweep(1, 2)
	s.Lend(nil, 2)

	begun, stepped := make(chan bool), make(chan bool)
	stall := sync.OnceFunc(func() {
		close(begun)
		<-stepped
	})
	var worker sync.WaitGroup
	defer worker.Wait()
	worker.Go(func() {
		s.Prepare(func(r Record) (Conversion, error) {
			stall()
			return growBy(1)(r)
		}, math.MaxInt64, never)
	})
	<-begun
	release := sync.OnceFunc(func() { close(stepped) })
	_, err := s.Step(nil, func(r Record) (Conversion, error) {
		release() // a step that only waited for the worker would never get here
		return growBy(1)(r)
	}, passAll, new(Undo))
	if err != nil || table.Count(2) != 200 {
		t.Errorf("got %v, with %d records converted", err, table.Count(2))
	}
}

func TestASweepsLeadGrowsGradually(t *testing.T) {
	table := New(seed, 10)
	defer table.Close()
	fill(table, 10<<10, 40, 1)
	s := table.BeginSweep(1, 2)
	lead := 0
	for after := []byte{}; after != nil; after = sweep(table, after, 40, 1) { // about four partitions a step
		if s.Lead(16) > lead+5 {
			t.Fatalf("one step took the lead from %d to %d", lead, s.Lead(16))
		}
		lead = s.Lead(16)
	}
	if lead != 256 {
		t.Errorf("the lead ended at %d", lead)
	}
}

func TestMoreWorkersAreWantedAsTheLeadIsUsedUp(t *testing.T) {
	table := New(seed, 7)
	defer table.Close()
	s := table.BeginSweep(1, 2)
	s.Lend(nil, 128)
	want := map[int]int{128: 8, 64: 8, 32: 4, 8: 1, 7: 0, 0: 0}
	for waiting := 128; waiting >= 0; waiting-- {
		if n, ok := want[waiting]; ok && s.Wanted(8) != n {
			t.Errorf("%d of 8 workers are wanted for %d of 128 partitions", s.Wanted(8), waiting)
		}
		s.Prepare(growBy(1), math.MaxInt64, never)
	}
}

// BenchmarkStep times what a sweep leaves to the table's goroutine, when another has prepared everything.
// For each record that is swept, a call converts or changes one. Use -benchtime=1x.
func BenchmarkStep(b *testing.B) {
	const step = 4096
	n := *benchRecords
	for b.Loop() {
		l := &load{table: New(seed, 0)}
		for i := range n {
			l.update(i)
		}
		s := l.table.BeginSweep(1, 2)
		var cursor []byte
		var undo Undo
		var took time.Duration
		for l.table.Count(1) > 0 {
			for range step {
				l.update(rand.IntN(n))
				r, _ := l.table.Get(l.key[:])
				l.table.Put(Record{r.Key, r.Value, 2})
			}
			sideBySide(2, func(int) {
				for s.Prepare(growBy(20), math.MaxInt64, never) {
				}
			})
			began, left := time.Now(), step
			cursor, _ = s.Step(cursor, growBy(20), func(Passed) bool { left--; return left > 0 }, &undo)
			s.Lend(cursor, 128)
			undo.Reset()
			took += time.Since(began)
		}
		b.ReportMetric(float64(took)/float64(n), "ns/record")
		l.table.Close()
	}
}
