package rig

import (
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// Network is a proxy from each replica to each voter, and from the Guest to each member. Observers reach one another directly.
// Bytes that meet a cut wait, as they would in TCP, so they arrive late when it heals.
type Network struct {
	links [Members + 1][Members + 1]struct {
		cut          atomic.Bool
		lag, carried atomic.Int64
	}
	open sync.Map // from a net.Conn to who dialled it
}

// proxy returns the address at which from reaches to.
func (n *Network) proxy(from, to int, target string) (string, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	go func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			go n.connect(near, from, to, target)
		}
	}()
	return listener.Addr().String(), nil
}

func (n *Network) connect(near net.Conn, from, to int, target string) {
	far, err := net.Dial("tcp", target)
	if err != nil {
		near.Close()
		return
	}
	n.open.Store(near, from)
	defer n.open.Delete(near)
	go n.carry(near, far, from, to)
	n.carry(far, near, to, from)
}

func (n *Network) carry(source, sink net.Conn, from, to int) {
	defer sink.Close()
	link, buffer := &n.links[from][to], make([]byte, 64<<10)
	for {
		size, err := source.Read(buffer)
		time.Sleep(time.Duration(link.lag.Load()))
		for link.cut.Load() {
			time.Sleep(10 * time.Millisecond)
		}
		link.carried.Add(int64(size))
		if _, failed := sink.Write(buffer[:size]); err != nil || failed != nil {
			return
		}
	}
}

// Cut stops what from sends to to.
func (n *Network) Cut(from, to int) { n.links[from][to].cut.Store(true) }

// Lag delays what from sends to to.
func (n *Network) Lag(from, to int, by time.Duration) { n.links[from][to].lag.Store(int64(by)) }

// Carried returns the bytes that have gone over a link since it was last asked.
func (n *Network) Carried(from, to int) int { return int(n.links[from][to].carried.Swap(0)) }

// Mend ends the cut and the lag of one link.
func (n *Network) Mend(from, to int) {
	n.links[from][to].cut.Store(false)
	n.Lag(from, to, 0)
}

// Break closes the connections that these have dialled.
func (n *Network) Break(dialers ...int) {
	for conn, from := range n.open.Range {
		if slices.Contains(dialers, from.(int)) {
			conn.(net.Conn).Close()
		}
	}
}
