// Package wan puts the distance between sites into connections on one machine.
//
// A link is a TCP proxy that holds every byte, and every close, for half a
// round trip. A link that is cut holds them until it is mended, as TCP does
// when its packets vanish: neither end hears anything, not even a reset.
package wan

import (
	"bytes"
	"errors"
	"io"
	"log"
	"net"
	"os"
	"sync"
	"time"

	"example.com/rulebook/internal/proof/rig/clock"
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
}

// Link forwards the connections made to its address along a route.
type Link struct {
	route    Route
	listener net.Listener

	mu     sync.Mutex
	cuts   int // faults may overlap
	mended sync.Cond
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
			go l.connect(near, time.Now())
		}
	}
}

func (l *Link) connect(near net.Conn, dialled time.Time) {
	defer near.Close()
	if l.awaitWhole(); time.Since(dialled) > firstRetry {
		said, gone := givenUp(near)
		if gone {
			return
		}
		near = resumed{near.(*net.TCPConn), io.MultiReader(bytes.NewReader(said), near)}
	}
	time.Sleep(l.route.RoundTrip) // TCP's own handshake
	far, err := net.Dial("tcp", l.route.To)
	if err != nil {
		return
	}
	defer far.Close()
	var both sync.WaitGroup
	both.Go(func() { l.carry(near, far) })
	both.Go(func() { l.carry(far, near) })
	both.Wait()
}

// firstRetry is when TCP repeats a request to connect that got no answer.
const firstRetry = time.Second

// givenUp returns what a dialler has sent, and whether it has since closed the connection. A real cut would have
// lost its request, so the far end must not meet every abandoned attempt of a long cut when that is mended.
func givenUp(near net.Conn) (said []byte, gone bool) {
	near.SetReadDeadline(time.Now().Add(10 * time.Millisecond))
	defer near.SetReadDeadline(time.Time{})
	said, err := io.ReadAll(near)
	return said, !errors.Is(err, os.ErrDeadlineExceeded)
}

// resumed is a connection from which some bytes have been read ahead.
type resumed struct {
	*net.TCPConn
	all io.Reader
}

func (r resumed) Read(p []byte) (int, error) { return r.all.Read(p) }

// A parcel is the bytes of one read, or with none the end of the stream.
type parcel struct {
	bytes []byte
	due   time.Time
	spent *slab // no later parcel uses this slab
}

type slab [slabSize]byte

var slabs = sync.Pool{New: func() any { return new(slab) }}

// carry moves bytes in one direction, until the sender stops.
func (l *Link) carry(from, to net.Conn) {
	defer to.(interface{ CloseWrite() error }).CloseWrite()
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
		if _, err := to.Write(p.bytes); err != nil {
			from.Close() // which ends collect
		}
		if p.spent != nil {
			slabs.Put(p.spent)
			<-room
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
