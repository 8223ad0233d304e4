package server

import (
	"testing"
	"testing/synctest"
)

func newSleeper() sleeper { return sleeper{make(chan struct{}), make(chan struct{}, 1)} }

func TestAnUsherWakesAFewWritersAtATimeAndInOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const writers, atOnce = 100, 4
		u, woken := newUsher(1), make(chan int, writers)
		var all []sleeper
		for i := range writers {
			all = append(all, newSleeper())
			go func(s sleeper) { <-s.turn; woken <- i }(all[i])
		}
		synctest.Wait()
		for _, s := range all {
			u.call(s)
		}
		if synctest.Wait(); len(woken) != atOnce {
			t.Fatalf("%d were woken at once", len(woken))
		}
		for range atOnce {
			<-woken
		}
		for want := atOnce; want < writers; want++ {
			if u.passOn(); <-woken != want {
				t.Fatalf("writer %d was passed over", want)
			}
		}
		for range atOnce {
			u.passOn()
		}
		if u.free != atOnce || len(u.waiting) != 0 {
			t.Errorf("%d turns are free, and %d writers wait", u.free, len(u.waiting))
		}
	})
}

func TestWritersThatAreStuckOrGoneKeepNoTurn(t *testing.T) {
	u := newUsher(1)
	for range 100 {
		s := newSleeper()
		if u.call(s); len(s.wake) != 1 {
			t.Fatal("a writer will not look at its answers once it is free")
		}
	}
}
