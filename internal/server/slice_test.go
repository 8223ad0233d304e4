package server

import (
	"net"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"example.com/rulebook/internal/cluster"
	"example.com/rulebook/internal/size"
	"example.com/rulebook/internal/socket"
)

// brimming is a socket that always has more to read.
type brimming struct{ net.Conn }

func (brimming) Read(b []byte) (int, error) { return len(b), nil }

// The test stands for the replica's loop, or another caller. It counts what one name reads between two of its own turns.
func TestMoreConnectionsGainANameNoMoreOfTheProcessor(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var read atomic.Int64
	var ended atomic.Bool
	var readers sync.WaitGroup
	slice := new(Server).paceOf(cluster.Member{Name: "mallory", Role: cluster.Caller}).slice
	for range 100 * size.Cores() {
		c := &conn{pace: pace{slice: slice}, uncount: slice.join()}
		c.toll.Conn, c.toll.of = socket.Wrap(brimming{}), c
		readers.Go(func() {
			for buffer := make([]byte, 4<<10); !ended.Load(); runtime.Gosched() {
				n, _ := c.toll.Read(buffer)
				read.Add(int64(n))
			}
		})
	}
	between := make([]int64, 51)
	for i := range between {
		for between[i] == 0 {
			runtime.Gosched()
			between[i] = read.Swap(0)
		}
	}
	ended.Store(true)
	readers.Wait()
	slices.Sort(between)
	if usual := between[len(between)/2]; usual > int64(4*sliceBytes*size.Cores()) {
		t.Errorf("the name read %d bytes between two turns of another goroutine", usual)
	}
}
