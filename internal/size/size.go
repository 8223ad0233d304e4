// Package size knows how large this machine is, and keeps slow work out of the way of commands.
package size

import (
	"io"
	"math"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

// cores is read before anything raises GOMAXPROCS.
var cores = runtime.GOMAXPROCS(0)

// Cores returns how many this process may use.
func Cores() int { return cores }

// Small reports whether there is just one core.
func Small() bool { return cores == 1 }

// Files returns how many this process may have open, sockets included.
func Files() int {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return math.MaxInt32
	}
	return int(min(limit.Cur, math.MaxInt32))
}

// Memory returns the machine's in bytes, or the largest number if it is unknown.
func Memory() int64 {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return math.MaxInt64
	}
	info, err := fs.Meminfo()
	if err != nil || info.MemTotalBytes == nil {
		return math.MaxInt64
	}
	return int64(*info.MemTotalBytes)
}

var yielding struct {
	sync.Mutex
	count int
}

// Yielding runs work that may take seconds. On one core Go would let it keep the
// processor for 10 ms at a time, at every step of a command's way. So there it
// gets a thread of its own with a low priority, which the kernel interrupts at once.
func Yielding(work func()) {
	if !Small() {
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

// Beside runs work that keeps some goroutines busy for a second or so, and makes
// much garbage. They get threads of their own, since the kernel lets a command in
// sooner than Go does, and the collector and any Patient writer wait until they have finished.
func Beside(goroutines int, work func()) {
	if !Small() {
		lendThreads(goroutines)
		defer lendThreads(-goroutines)
		defer postponeCollection()()
	}
	Yielding(work)
}

// longestPostponement bounds the garbage. The memory limit still holds meanwhile.
const longestPostponement = 2 * time.Second

var postponed atomic.Bool

func postponeCollection() (resume func()) {
	if postponed.Swap(true) {
		return func() {}
	}
	percent := debug.SetGCPercent(-1)
	resume = sync.OnceFunc(func() {
		debug.SetGCPercent(percent)
		postponed.Store(false)
	})
	time.AfterFunc(longestPostponement, resume)
	return resume
}

// Patient is for a long write that nobody waits for. It stands still during work that runs Beside.
type Patient struct{ io.Writer }

func (p Patient) Write(b []byte) (int, error) {
	for postponed.Load() {
		time.Sleep(10 * time.Millisecond)
	}
	return p.Writer.Write(b)
}

func lendThreads(n int) {
	yielding.Lock()
	defer yielding.Unlock()
	yielding.count += n
	runtime.GOMAXPROCS(cores + yielding.count)
}
