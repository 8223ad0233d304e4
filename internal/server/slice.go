package server

import (
	"runtime"
	"sync"
	"sync/atomic"

	"example.com/rulebook/internal/size"
)

const (
	// sliceBytes hold the calls that one core takes in within a few milliseconds.
	sliceBytes = 8 << 10
	// A read costs as much as this many bytes in it.
	readBytes = 128
	// fewConnections of a name, for each core, need no slices.
	fewConnections = 16
)

// A timeSlice is what all of one name's connections may read before everything else that is ready has run.
//
// Go shares the processor among goroutines, so a name with hundreds of busy connections would get hundreds of
// turns for each of the loop's, or of another caller's. While a core is idle, giving way takes next to no time.
type timeSlice struct {
	connections atomic.Int64
	used        atomic.Int64
	next        sync.Mutex // held by the reader that begins the next slice
}

// join counts a connection until leave is first called.
func (s *timeSlice) join() (leave func()) {
	if s == nil {
		return func() {}
	}
	s.connections.Add(1)
	return sync.OnceFunc(func() { s.connections.Add(-1) })
}

// use counts a read, and reports whether it was within the slice. A nil slice has no end.
func (s *timeSlice) use(bytes int) bool {
	cores := int64(size.Cores())
	return s == nil || s.connections.Load() <= fewConnections*cores || s.used.Add(int64(bytes+readBytes)) <= sliceBytes*cores
}

// await holds up a read that was not, until it is.
func (s *timeSlice) await(bytes int) {
	s.next.Lock()
	defer s.next.Unlock()
	if !s.use(bytes) {
		runtime.Gosched()
		s.used.Store(int64(bytes))
	}
}
