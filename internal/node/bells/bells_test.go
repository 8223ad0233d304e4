package bells

import (
	"runtime"
	"slices"
	"sync"
	"testing"

	"example.com/rulebook/internal/machine/crew"
)

// No part ends until every worker has one, so a ring that is lost stops the test. The workers outnumber the bits of a ring.
func TestEveryWorkerComesToEveryJob(t *testing.T) {
	for _, processors := range []int{1, 4} {
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(processors))
		c := crew.NewWithBells(40, nil, Quickest())
		for round := range 200 {
			workers := 1 + round%c.Size()
			came := make([]int, workers)
			var all sync.WaitGroup
			all.Add(workers)
			c.Start(workers, workers, func(worker, _ int) {
				came[worker]++
				all.Done()
				all.Wait()
			})
			c.Help()
			if c.Stop(); slices.ContainsFunc(came, func(n int) bool { return n != 1 }) {
				t.Fatalf("in round %d the workers came %v times", round, came)
			}
			if round%50 == 0 {
				runtime.GC() // which must not wait for those that sleep
			}
		}
		c.Close()
	}
}
