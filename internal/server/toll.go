package server

import (
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"

	"example.com/rulebook/internal/size"
)

// Some work reaches neither the log, where the governor limits it, nor a handler, where pace.go does: frames, resets,
// padding, and calls that are refused or abandoned. Whoever sees such work, in any protocol, adds it to the connection's toll,
// and the name pays that before the socket is read again.
//
// Tolls are in the time of one core, and a name earns that of all the cores. What a sound client sends costs it less
// than the replica really spends, so it never waits. What only a flood is made of costs several times more.
const (
	byteToll     = 10 * time.Nanosecond
	frameToll    = 2 * time.Microsecond   // of gRPC
	overloadToll = time.Microsecond       // a call that is turned away for overload
	messageToll  = 8 * time.Microsecond   // a gRPC request, or a stream's message with no call
	unrunToll    = 20 * time.Microsecond  // any other call that is turned away, or whose stream hangs up
	handlerToll  = 100 * time.Microsecond // a request that is reset, or that takes a goroutine and runs no call
	openingToll  = 500 * time.Microsecond // a gRPC stream

	// A connection pays once it owes this much, so that few reads take the name's lock.
	leastPayment = 200 * time.Microsecond
	// Tolls are paid after the work, so they are forgiven only this far beyond mostOwed.
	overdraft = time.Second
)

var errOverdrawn = errors.New("its name asks for too much that runs no call")

// tolled is a connection's socket.
type tolled struct {
	timedWrites
	overdrawn func()
	due       atomic.Int64 // a time.Duration
	reading   backlog
}

// add may be called on any goroutine, and never waits.
func (t *tolled) add(toll time.Duration) { t.due.Add(int64(toll)) }

// turnsAway reports whether a new connection's name is too far in debt, or a crowd of them would each get a first read.
// That costs the name nothing, so clients that dial again cannot keep it in debt.
func (t *tolled) turnsAway() bool { return t.of.pace.tolls.spend(0, 0) > longestTurn }

// addFrame takes one that gRPC has read.
func (t *tolled) addFrame(kind http2.FrameType) {
	switch kind {
	case http2.FrameHeaders:
		t.add(messageToll)
	case http2.FrameRSTStream:
		t.add(handlerToll)
	default:
		t.add(frameToll)
	}
}

// Read ends the connection if its name is deep in debt. Otherwise a name could get more by opening more.
func (t *tolled) Read(b []byte) (int, error) {
	if time.Duration(t.due.Load()) >= leastPayment {
		began, debt := time.Now(), t.settle()
		if debt < mostOwed && wait(t.of.untilCut, debt) {
			t.reading.fallBehind(t.of, began)
			debt = t.settle() // those before it may have hung up on their calls meanwhile
		}
		if debt >= mostOwed {
			t.overdrawn()
			t.of.cut()
			return 0, errOverdrawn
		}
	}
	n, err := t.Conn.Read(b)
	t.add(time.Duration(n) * byteToll)
	if slice := t.of.pace.slice; !slice.use(n) {
		defer t.reading.fallBehind(t.of, time.Now())
		slice.await(n)
	}
	return n, err
}

// settle moves what is due to the name's purse, and returns for how long that is in debt.
func (t *tolled) settle() time.Duration {
	return t.of.pace.tolls.spend(time.Duration(t.due.Swap(0))/time.Duration(size.Cores()), mostOwed+overdraft)
}
