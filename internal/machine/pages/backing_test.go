package pages

import (
	"sync"
	"sync/atomic"
	"testing"
)

// A backer that has been overtaken touches pages that are in use.
func TestTouchingAPageLosesNoWriteToIt(t *testing.T) {
	const rounds = 200_000
	mapped := mapPages(2)
	defer unmapPages(mapped)
	var written atomic.Bool
	var backer sync.WaitGroup
	began := make(chan struct{})
	backer.Go(func() {
		close(began)
		for !written.Load() {
			touch(mapped)
		}
	})
	<-began
	for i := range rounds * len(mapped) {
		mapped[i%len(mapped)].label++
	}
	written.Store(true)
	backer.Wait()
	if mapped[0].label != rounds || mapped[1].label != rounds {
		t.Errorf("after %d rounds, the pages hold %d and %d", rounds, mapped[0].label, mapped[1].label)
	}
}

func TestBackersTakeManyProcessorsOnlyOnceOvertaken(t *testing.T) {
	for processors, want := range map[int][3]int{1: {1, 1, 1}, 2: {1, 1, 1}, 4: {1, 1, 3}, 8: {1, 2, 4}, 32: {1, 4, 4}} {
		for i, ahead := range []ID{mostLead, mostLead / 2, hugePage} {
			if got := backersFor(ahead, mostLead, processors); got != want[i] {
				t.Errorf("%d pages ahead, %d processors have %d backers, want %d", ahead, processors, got, want[i])
			}
		}
	}
}
