package server

import (
	"net"
	"testing"
	"testing/synctest"
	"time"
)

// eager is a socket on which so many bytes always wait.
type eager struct {
	net.Conn
	waiting int
}

func (e *eager) Read(b []byte) (int, error) { return min(e.waiting, len(b)), nil }

func TestASocketIsReadOnceInEachGapUnlessItIsFull(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		socket, g := &eager{waiting: 1}, new(gap)
		g.reviewing.Lock() // so that it stays as the test sets it
		g.length.Store(int64(10 * time.Millisecond))
		s := &spaced{Conn: socket, gap: g}
		read := func(what string, want time.Duration) {
			began := time.Now()
			if s.Read(make([]byte, 100)); time.Since(began) != want {
				t.Errorf("%s took %v, and not %v", what, time.Since(began), want)
			}
		}
		g.wait.Store(int64(time.Second))
		read("the first read", 0)
		read("the next", 10*time.Millisecond)
		time.Sleep(time.Second)
		read("one after a pause", 0)
		g.wait.Store(int64(8 * time.Millisecond))
		socket.waiting = 1000
		read("one while answers are quick", 2*time.Millisecond)
		read("one after a full buffer", 0)
		socket.waiting = 1
		read("one that empties it", 0)
		s.refused = true
		read("one after a refusal", restAfterRefusal)
		read("the one after that", 2*time.Millisecond)
	})
}

func TestABusySocketWaitsOnlyUntilItIsWorthReading(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const fillsIn = 2 * time.Millisecond
		socket, g := new(eager), new(gap)
		g.reviewing.Lock()
		g.length.Store(int64(longestGap))
		g.wait.Store(int64(time.Second))
		s, room := &spaced{Conn: socket, gap: g}, make([]byte, 1<<20)
		socket.waiting = int(worthReading * longestGap / fillsIn)
		s.Read(room)
		socket.waiting = worthReading
		for range 3 {
			began := time.Now()
			if s.Read(room); time.Since(began) != fillsIn {
				t.Errorf("a read took %v, and not %v", time.Since(began), fillsIn)
			}
		}
	})
}
