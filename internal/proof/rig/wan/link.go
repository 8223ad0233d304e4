// Package wan puts the distance between sites into connections on one machine.
//
// A link is a TCP proxy that holds every byte, and every close, for half a
// round trip. A link that is cut holds them until it is mended, as TCP does
// when its packets vanish: neither end hears anything, not even a reset.
// A Direction does harm to the bytes that go one way.
package wan

import (
	"errors"
	"iter"
	"log"
	"net"
	"sync"
	"time"

	"example.com/rulebook/internal/proof/rig/clock"
	"example.com/rulebook/internal/socket"
)

// A direction of a connection holds at most 8 MiB, which allows 550 MB/s over the longest link.
const (
	slabSize      = 64 << 10
	slabsInFlight = 128
	readsInFlight = 1024
)

// FilesPerConnection is what a link holds open for each: two sockets and two timers.
const FilesPerConnection = 4

// Route says where a link leads, and how far.
type Route struct {
	To        string        `json:"to"`
	RoundTrip time.Duration `json:"round_trip"`
	// Out and Back may be set where the link runs in its owner's process. Several links may share one.
	Out, Back *Direction `json:"-"`
}

// Link forwards the connections made to its address along a route.
type Link struct {
	route    Route
	listener net.Listener

	mu     sync.Mutex
	cuts   int // faults may overlap
	mended sync.Cond

	open sync.Map // of the connections made to it
}

// Listen opens a link on a free loopback port.
func Listen(route Route) (*Link, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	l := &Link{route: route, listener: listener}
	l.mended.L = &l.mu
	go l.accept()
	return l, nil
}

// Addr is the address to dial in place of the route's.
func (l *Link) Addr() string { return l.listener.Addr().String() }

// Close stops taking connections.
func (l *Link) Close() error { return l.listener.Close() }

// Cut stops all traffic, until Mend has been called as often as Cut.
func (l *Link) Cut() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.cuts++
}

// Mend undoes one Cut.
func (l *Link) Mend() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.cuts--
	l.mended.Broadcast()
}

// Break closes the connections that have been made to the link.
func (l *Link) Break() {
	for near := range l.open.Range {
		near.(net.Conn).Close()
	}
}

// awaitWhole returns once the link is not cut, and reports whether it had to wait.
func (l *Link) awaitWhole() (waited bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for l.cuts > 0 {
		l.mended.Wait()
		waited = true
	}
	return waited
}

func (l *Link) accept() {
	var complain sync.Once
	for {
		near, err := l.listener.Accept()
		switch {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil:
			complain.Do(func() { log.Printf("drill: a link cannot take connections, and will keep trying: %v", err) })
			time.Sleep(10 * time.Millisecond)
		default:
			go l.connect(near)
		}
	}
}

func (l *Link) connect(near net.Conn) {
	defer near.Close()
	l.open.Store(near, nil)
	defer l.open.Delete(near)
	l.awaitWhole()
	time.Sleep(l.route.RoundTrip) // TCP's own handshake
	far, err := net.Dial("tcp", l.route.To)
	if err != nil {
		l.route.Back.awaitLife()
		return
	}
	defer far.Close()
	var both sync.WaitGroup
	both.Go(func() { l.carry(near, far, l.route.Out) })
	both.Go(func() { l.carry(far, near, l.route.Back) })
	both.Wait()
}

// carry moves bytes one way, until the sender stops.
func (l *Link) carry(from, to net.Conn, d *Direction) {
	defer to.(*net.TCPConn).CloseWrite()
	arrivals := l.fly
	if l.route.RoundTrip == 0 {
		arrivals = l.hop
	}
	out := socket.Wrap(to)
	for arrived := range arrivals(socket.Wrap(from)) {
		d.pass(len(arrived))
		if _, err := out.Write(arrived); err != nil {
			from.Close() // which ends the arrivals
		}
	}
}

// hop yields each read as it comes, and an empty one for the end of the stream. With no distance there is
// nothing in flight, so the sender feels a cut as soon as its socket is full.
func (l *Link) hop(from net.Conn) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for buffer := make([]byte, slabSize); ; {
			n, err := from.Read(buffer)
			if l.awaitWhole(); !yield(buffer[:n]) || err != nil {
				return
			}
		}
	}
}

// A parcel is the bytes of one read, or with none the end of the stream.
type parcel struct {
	bytes []byte
	due   time.Time
	spent *slab // no later parcel uses this slab
}

type slab [slabSize]byte

var slabs = sync.Pool{New: func() any { return new(slab) }}

// fly is like hop, but yields each read half a round trip later. It must be run to its end.
func (l *Link) fly(from net.Conn) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		sleeper, err := clock.NewSleeper()
		if err != nil {
			return
		}
		defer sleeper.Close()
		parcels := make(chan parcel, readsInFlight)
		room := make(chan struct{}, slabsInFlight)
		go l.collect(from, parcels, room)
		for p := range parcels {
			sleeper.Sleep(time.Until(p.due))
			if l.awaitWhole() {
				sleeper.Sleep(l.route.RoundTrip / 2)
			}
			if yield(p.bytes); p.spent != nil {
				slabs.Put(p.spent)
				<-room
			}
		}
	}
}

// collect reads into slabs, many small reads to a slab, and stamps each read with when it is due.
func (l *Link) collect(from net.Conn, parcels chan<- parcel, room chan<- struct{}) {
	defer close(parcels)
	for {
		room <- struct{}{}
		s := slabs.Get().(*slab)
		for free := s[:]; free != nil; {
			n, err := from.Read(free)
			p := parcel{bytes: free[:n], due: time.Now().Add(l.route.RoundTrip / 2)}
			if free = free[n:]; err != nil || len(free) < slabSize/16 {
				p.spent, free = s, nil
			}
			parcels <- p
			if err != nil {
				return
			}
		}
	}
}
