package crew

import (
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
)

// The race detector checks that Start and Stop order the other workers' work with the caller's.
func TestNobodyWorksAfterStop(t *testing.T) {
	c := New(4)
	defer c.Close()
	var pieces [4]int
	for round := range 2000 {
		var taken atomic.Int32
		work := func(worker int) bool {
			if taken.Add(1) > 100 {
				return false
			}
			pieces[worker]++
			return true
		}
		c.Start(1+round%c.Size(), work)
		for work(0) {
		}
		c.Stop()
		if sum := pieces[0] + pieces[1] + pieces[2] + pieces[3]; sum != 100 {
			t.Fatalf("round %d did %d pieces", round, sum)
		}
		clear(pieces[:])
	}
}

func TestEveryWorkerComes(t *testing.T) {
	c := New(4)
	defer c.Close()
	came := make(chan int, c.Size())
	c.Start(c.Size(), func(worker int) bool {
		came <- worker
		return false
	})
	if sum := <-came + <-came + <-came; sum != 1+2+3 {
		t.Errorf("the workers' numbers add up to %d", sum)
	}
	c.Stop()
}

func TestAJobInterruptsBackgroundWork(t *testing.T) {
	c := New(2)
	defer c.Close()
	busy, helped := make(chan struct{}, 2), make(chan struct{})
	var ended atomic.Bool
	c.SetBackground(func(worker int) bool {
		for busy <- struct{}{}; !c.Called(worker) && !ended.Load(); {
			runtime.Gosched()
		}
		return !ended.Load()
	})
	c.WakeBackground(5)
	<-busy
	c.Start(2, func(int) bool {
		close(helped)
		return false
	})
	<-helped
	c.Stop()
	<-busy // it went back to the background by itself
	ended.Store(true)
	c.SetBackground(nil)
}

func TestSpreadDoesEachPartOnce(t *testing.T) {
	c := New(4)
	defer c.Close()
	for round := range 1000 {
		done := make([]int, round%50)
		c.Spread(1+round%c.Size(), len(done), func(part int) { done[part]++ })
		if slices.ContainsFunc(done, func(n int) bool { return n != 1 }) {
			t.Fatalf("round %d did its parts %v times", round, done)
		}
	}
}
