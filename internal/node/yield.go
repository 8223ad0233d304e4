package node

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"example.com/rulebook/internal/size"
)

// yielding runs work that may take seconds. On one core Go would let it keep the
// processor for 10 ms at a time, at every step of a command's way. So there it
// gets a thread of its own with a low priority, which the kernel interrupts at once.
func yielding(work func()) {
	if !size.Small() {
		work()
		return
	}
	lendThreads(1)
	defer lendThreads(-1)
	done := make(chan struct{})
	go func() {
		defer close(done)
		runtime.LockOSThread() // never unlocked, so the thread ends here
		lowerPriority()
		work()
	}()
	<-done
}

// beside runs work that keeps some goroutines busy for up to a second or so. They get threads of their
// own, since the kernel lets a command in sooner than Go does, and any snapshot waits until they have finished.
func beside(goroutines int, work func()) {
	if !size.Small() {
		lendThreads(goroutines)
		defer lendThreads(-goroutines)
		defer postponeSnapshots()()
	}
	yielding(work)
}

// lent counts the threads that slow work has beyond the cores.
var lent struct {
	sync.Mutex
	count int
}

func lendThreads(n int) {
	lent.Lock()
	defer lent.Unlock()
	lent.count += n
	runtime.GOMAXPROCS(size.Cores() + lent.count)
}

const longestPostponement = 2 * time.Second

var postponed atomic.Bool

func postponeSnapshots() (resume func()) {
	if postponed.Swap(true) {
		return func() {}
	}
	resume = sync.OnceFunc(func() { postponed.Store(false) })
	time.AfterFunc(longestPostponement, resume)
	return resume
}

// awaitBeside is for long work that nobody waits for. It stands still during the work of beside, for as long as it can afford to.
func awaitBeside(canWait func() bool) {
	for postponed.Load() && canWait() {
		time.Sleep(10 * time.Millisecond)
	}
}
