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
