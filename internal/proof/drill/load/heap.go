package load

import (
	"runtime"
	"runtime/debug"
	"sync"

	"example.com/rulebook/internal/proof/drill/workload"
)

// These are roughly what a command allocates, and what a client holds, in bytes.
const garbagePerCommand, bytesPerClient = 2 << 10, 256 << 10

// PrepareHeap readies a process for one of so many shares of a load, until release is called. Call it before Connect.
//
// Real clients do not share a collector, and one that serves hundreds holds them all up at once. It runs when the
// heap has doubled, so ballast that nothing touches keeps it away: enough for all the garbage, up to a limit in bytes.
// Nor do real clients share a processor's cache of page addresses, so theirs is the part of the heap that is put on huge pages.
func PrepareHeap(file *workload.File, shares int, limit int64) (release func()) {
	garbage := file.PeakRate() * float64(file.Duration) * garbagePerCommand
	ballast := make([]byte, min(int64(garbage)/int64(shares), limit))
	forClients := make([]byte, bytesPerClient*(1+file.Clients/shares))
	preferHugePages(forClients)
	clear(forClients) // so that no huge page is first touched during the load
	runtime.GC()      // after which the heap grows into those addresses
	resume := collectOnlyWhenFull()
	return func() {
		resume()
		runtime.KeepAlive(ballast)
	}
}

// collectOnlyWhenFull puts off the next collection until the heap has reached its goal, or resume is called.
// The runtime would otherwise start one two minutes after the last, which in a large drill is in mid-rewrite.
// Only switching the collector off prevents that, so a limit on memory stands in for the goal.
func collectOnlyWhenFull() (resume func()) {
	var now runtime.MemStats
	runtime.ReadMemStats(&now)
	percent := debug.SetGCPercent(-1)
	if percent < 0 {
		return func() {}
	}
	limit := debug.SetMemoryLimit(-1)
	debug.SetMemoryLimit(min(limit, int64(now.Sys-now.HeapReleased)+int64(now.NextGC)-int64(now.HeapAlloc)))
	resume = sync.OnceFunc(func() {
		debug.SetGCPercent(percent)
		debug.SetMemoryLimit(limit)
	})
	runtime.AddCleanup(new(*byte), func(struct{}) { resume() }, struct{}{}) // runs after that collection
	return resume
}
