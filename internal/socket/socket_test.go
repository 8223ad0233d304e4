package socket

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"time"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func pair(t *testing.T) (near, far *Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	defer listener.Close()
	dialled, err := net.Dial("tcp", listener.Addr().String())
	check(t, err)
	t.Cleanup(func() { dialled.Close() })
	accepted, err := listener.Accept()
	check(t, err)
	t.Cleanup(func() { accepted.Close() })
	return Wrap(dialled), Wrap(accepted)
}

func TestAnOfferStopsWhereAWriteGoesOn(t *testing.T) {
	near, far := pair(t)
	sent := make([]byte, 64<<20) // more than any kernel buffers
	rand.Read(sent)
	taken, err := near.Offer(sent)
	if err != nil || taken == 0 || taken == len(sent) {
		t.Fatalf("with nobody reading, an offer of %d bytes wrote %d: %v", len(sent), taken, err)
	}
	written := make(chan error)
	go func() {
		_, err := near.Write(sent[taken:])
		written <- errors.Join(err, near.CloseWrite())
	}()
	got, err := io.ReadAll(far)
	check(t, errors.Join(err, <-written))
	if !bytes.Equal(got, sent) {
		t.Errorf("the %d bytes that arrived are not the %d that were sent", len(got), len(sent))
	}
}

func TestAReadFailsAsInPackageNet(t *testing.T) {
	for want, cause := range map[error]func(near, far *Conn){
		io.EOF:                 func(_, far *Conn) { far.Close() },
		net.ErrClosed:          func(near, _ *Conn) { near.Close() },
		os.ErrDeadlineExceeded: func(near, _ *Conn) { near.SetReadDeadline(time.Now()) },
		syscall.ECONNRESET: func(_, far *Conn) {
			far.Conn.(*net.TCPConn).SetLinger(0)
			far.Close()
		},
	} {
		near, far := pair(t)
		go cause(near, far)
		if n, err := near.Read(make([]byte, 1)); n != 0 || !errors.Is(err, want) {
			t.Errorf("read %d bytes and got %v, want %v", n, err, want)
		}
	}
}

func TestAnotherKindOfConnectionKeepsItsOwnCalls(t *testing.T) {
	a, b := net.Pipe()
	near, far := Wrap(a), Wrap(b)
	if n, err := near.Offer([]byte("this would block")); n != 0 || err != nil {
		t.Fatalf("the offer wrote %d bytes: %v", n, err)
	}
	go func() {
		near.Write([]byte("hello"))
		near.Close()
	}()
	if got, err := io.ReadAll(far); string(got) != "hello" || err != nil {
		t.Errorf("read %q: %v", got, err)
	}
}

func TestUnreadCountsWhatWaitsAndLeavesItThere(t *testing.T) {
	near, far := pair(t)
	if n, known := far.Unread(); n != 0 || !known {
		t.Fatalf("an empty socket has %d bytes, known: %v", n, known)
	}
	_, err := near.Write([]byte("abcde"))
	check(t, err)
	_, err = io.ReadFull(far, make([]byte, 2))
	check(t, err)
	for range 2 {
		if n, known := far.Unread(); n != 3 || !known {
			t.Fatalf("got %d bytes, known: %v, want 3", n, known)
		}
	}
}
