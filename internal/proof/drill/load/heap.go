package load

import (
	"runtime"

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
	return func() { runtime.KeepAlive(ballast) }
}
