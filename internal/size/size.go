// Package size knows how large this machine is, and lets slow work yield on a small one.
package size

import (
	"math"
	"runtime"
	"sync"

	"github.com/prometheus/procfs"
)

// cores is read before anything raises GOMAXPROCS.
var cores = runtime.GOMAXPROCS(0)

// Cores returns how many this process may use.
func Cores() int { return cores }

// Small reports whether there is just one core.
func Small() bool { return cores == 1 }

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

func lendThreads(n int) {
	yielding.Lock()
	defer yielding.Unlock()
	yielding.count += n
	runtime.GOMAXPROCS(cores + yielding.count)
}
