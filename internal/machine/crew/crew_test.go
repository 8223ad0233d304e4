package crew

import (
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
)

// The race detector checks that Start and Stop order the other workers' work with the caller's.
func TestNobodyWorksAfterStop(t *testing.T) {
	c := New(4, nil)
	defer c.Close()
	var pieces [4]int
	for round := range 2000 {
		c.Expect(round % 3 * 2)
		c.Start(1+round%c.Size(), 100, func(worker, _ int) { pieces[worker]++ })
		for c.Help() {
		}
		c.Stop()
		if sum := pieces[0] + pieces[1] + pieces[2] + pieces[3]; sum != 100 {
			t.Fatalf("round %d did %d pieces", round, sum)
		}
		clear(pieces[:])
	}
}

func TestEveryWorkerComes(t *testing.T) {
	c := New(4, nil)
	defer c.Close()
	came, leave := make(chan int), make(chan struct{})
	c.Start(c.Size(), c.Size(), func(worker, _ int) {
		select {
		case came <- worker:
			<-leave
		case <-leave:
		}
	})
	if sum := <-came + <-came + <-came; sum != 1+2+3 {
		t.Errorf("the workers' numbers add up to %d", sum)
	}
	close(leave)
	c.Stop()
}

func TestAJobInterruptsBackgroundWork(t *testing.T) {
	c := New(2, nil)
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
	c.Start(2, 2, func(_, part int) {
		if part == 1 {
			close(helped)
		}
	})
	<-helped
	c.Stop()
	<-busy // it went back to the background by itself
	ended.Store(true)
	c.SetBackground(nil)
}

func TestSpreadDoesEachPartOnce(t *testing.T) {
	c := New(4, nil)
	defer c.Close()
	for round := range 1000 {
		done := make([]int, round%50)
		c.Spread(1+round%c.Size(), len(done), func(part int) { done[part]++ })
		if slices.ContainsFunc(done, func(n int) bool { return n != 1 }) {
			t.Fatalf("round %d did its parts %v times", round, done)
		}
	}
}

func TestAStalledWorkerHoldsUpOnlyItsOwnPart(t *testing.T) {
	const parts = 100
	c := New(2, nil)
	defer c.Close()
	stalled, resume := make(chan struct{}), make(chan struct{})
	var done [2]int
	c.Start(2, parts, func(worker, _ int) {
		if worker == 1 {
			close(stalled)
			<-resume
		}
		done[worker]++
	})
	<-stalled
	for c.Help() {
	}
	close(resume)
	c.Stop()
	if done != [2]int{parts - 1, 1} {
		t.Errorf("the workers did %v parts", done)
	}
}

// synctest.Wait returns only once every worker is asleep.
func TestWorkersSleepThoughTheJobThatTheyExpectNeverComes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := New(4, runtime.Gosched)
		defer c.Close()
		c.Expect(c.Size())
		var done atomic.Int32
		c.Start(c.Size(), 10, func(_, _ int) { done.Add(1) })
		synctest.Wait()
		c.Stop()
		if done.Load() != 10 {
			t.Errorf("they slept after %d parts", done.Load())
		}
	})
}

func TestAWorkerYieldsAfterEachPieceOfBackgroundWork(t *testing.T) {
	const pieces = 5
	yields, left, ended := 0, pieces, make(chan int)
	c := New(2, func() { yields++ })
	defer c.Close()
	c.SetBackground(func(int) bool {
		if left--; left < 0 {
			ended <- yields
		}
		return left >= 0
	})
	c.WakeBackground(1)
	if got := <-ended; got != pieces {
		t.Errorf("it yielded %d times in %d pieces", got, pieces)
	}
}

func TestAJobEndsWithoutAWorkerThatHasRisen(t *testing.T) {
	c := New(2, nil)
	defer c.Close()
	risen, resume, goesOn := make(chan struct{}), make(chan struct{}), true
	c.Start(2, 2, func(worker, part int) {
		if part == 0 {
			c.Seat(worker).Rise()
			close(risen)
			<-resume
			goesOn = c.Seat(worker).Sit()
		}
	})
	<-risen
	c.Stop()
	c.Start(2, 0, nil) // which it must not take for its own
	close(resume)
	if c.Gather(); goesOn {
		t.Error("it was told that its job goes on")
	}
}

func TestOnlyTheWorkersThatAreWantedDoBackgroundWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := New(5, nil)
		defer c.Close()
		for wanted, want := range [][5]bool{{4: true}, {4: true}, {3: true, 4: true}} {
			var looked [5]bool
			c.SetBackground(func(worker int) bool { looked[worker] = true; return false })
			c.WakeBackground(wanted)
			c.Spread(c.Size(), 10, func(int) {}) // which wakes them all
			if synctest.Wait(); looked != want {
				t.Errorf("with %d wanted, these looked for work: %v", wanted, looked)
			}
		}
	})
}
