// Package stream carries histories from load processes, which may be on other machines, to the checker.
//
// A load process says which share of which workload it runs, is told when to
// start, and then sends blocks of history until it is done. That time is relative,
// so no wall clock matters: a load's start is late by at most the round trip in which
// it was told and answered. Afterwards the first few shares read the final accounts. The checker
// deals them out in short stretches as the answers come, so a faster machine reads more.
package stream

import (
	"context"
	"crypto/sha256"
	"encoding/gob"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/rulebook/internal/proof/drill/history"
	"example.com/rulebook/internal/proof/drill/workload"
	"example.com/rulebook/internal/proof/rig/clock"
)

const (
	handshakeTimeout = 10 * time.Second
	redialEvery      = 500 * time.Millisecond
	stretchLength    = 2048
)

// MostReaders is how many shares read the final accounts. Each connects to every voter, and hundreds would swamp them.
const MostReaders = 16

type hello struct {
	Share, Shares int
	Workload      [sha256.Size]byte
}

type welcome struct {
	Refusal  string
	StartsIn time.Duration
	StartsAt clock.Instant // for a share on the same machine
}

// A part is a block, or the end. The first is empty, and answers the welcome.
type part struct {
	Block history.Block
	End   bool
}

// A stretch is some accounts to read. An empty one ends a round, which is answered with parts, as the load was.
type stretch struct{ From, To uint32 }

// Sink takes blocks of history.
type Sink = func(history.Block) error

// fingerprint covers all that decides the commands.
func fingerprint(file workload.File) [sha256.Size]byte {
	file.Events = nil
	text, _ := json.Marshal(file) // it was read from JSON
	return sha256.Sum256(text)
}

type connection struct {
	net.Conn
	out *gob.Encoder
	in  *gob.Decoder
}

func wrap(conn net.Conn) *connection {
	return &connection{conn, gob.NewEncoder(conn), gob.NewDecoder(conn)}
}

// Sender is a load process's end.
type Sender struct {
	// Start is when the load starts.
	Start time.Time
	// ExactStart is not late at all, but means something only on the checker's own machine.
	ExactStart time.Time
	// Read, if it is set, reads accounts for the checker, once the load is complete.
	Read func(accounts iter.Seq[uint32], sink Sink) error

	conn  *connection
	parts chan part
	done  chan error
}

// Reach dials the checker until it listens. The connection closes when ctx ends.
func Reach(ctx context.Context, addr string) (net.Conn, error) {
	if _, _, err := net.SplitHostPort(addr); err != nil {
		return nil, fmt.Errorf("the checker's %w", err)
	}
	for {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		if err == nil {
			context.AfterFunc(ctx, func() { conn.Close() })
			return conn, nil
		}
		if clock.Wait(ctx, redialEvery) != nil {
			return nil, fmt.Errorf("reaching the checker: %w", err)
		}
	}
}

// Join waits for the checker at addr to start the load. Shares count from 0.
func Join(ctx context.Context, addr string, file *workload.File, share, shares int) (*Sender, error) {
	conn, err := Reach(ctx, addr)
	if err != nil {
		return nil, err
	}
	c := wrap(conn)
	var w welcome
	if err = errors.Join(c.out.Encode(hello{share, shares, fingerprint(*file)}), c.in.Decode(&w)); err == nil && w.Refusal != "" {
		err = errors.New(w.Refusal)
	}
	if err != nil {
		c.Close()
		return nil, fmt.Errorf("the checker did not start the load: %w", err)
	}
	s := &Sender{Start: time.Now().Add(w.StartsIn), ExactStart: w.StartsAt.Time(), conn: c, parts: make(chan part), done: make(chan error, 1)}
	go func() {
		err := c.out.Encode(part{})
		for p := range s.parts {
			if err == nil {
				err = c.out.Encode(p)
			}
		}
		s.done <- err
	}()
	return s, nil
}

// Send sends a block. Any goroutine may call it. Close reports any failure.
func (s *Sender) Send(b history.Block) error {
	s.parts <- part{Block: b}
	return nil
}

// Close tells the checker whether the history is complete, reads what it then asks for, and ends the stream.
func (s *Sender) Close(complete bool) error {
	defer s.conn.Close()
	s.parts <- part{End: complete}
	close(s.parts)
	if err := <-s.done; err != nil {
		return fmt.Errorf("sending the history: %w", err)
	}
	// This ends when the checker hangs up. If it ends sooner, the checker reads the rest itself.
	for hungUp := !complete || s.Read == nil; !hungUp; {
		round := func(yield func(uint32) bool) {
			for {
				var next stretch
				if hungUp = s.conn.in.Decode(&next) != nil; hungUp || next == (stretch{}) {
					return
				}
				for account := next.From; account < next.To; account++ {
					if !yield(account) {
						return
					}
				}
			}
		}
		if s.Read(round, func(b history.Block) error { return s.conn.out.Encode(part{Block: b}) }) != nil || s.conn.out.Encode(part{End: true}) != nil {
			break
		}
	}
	return nil
}

// Receiver is the checker's end.
type Receiver struct{ shares []*connection }

// Gather waits until every share of the load has joined, and closes the listener. Before each wait it reports those that are missing.
func Gather(ctx context.Context, listener net.Listener, file *workload.File, shares int, awaiting func(missing []int)) (*Receiver, error) {
	defer listener.Close()
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	r := &Receiver{shares: make([]*connection, shares)}
	for missing := r.missing(); len(missing) > 0; missing = r.missing() {
		awaiting(missing)
		conn, err := listener.Accept()
		if err != nil {
			r.Close()
			return nil, fmt.Errorf("only %d of %d shares of the load have joined: %w", shares-len(missing), shares, err)
		}
		c := wrap(conn)
		if err := r.admit(c, file); err != nil {
			c.out.Encode(welcome{Refusal: err.Error()})
			c.Close()
		}
	}
	return r, nil
}

func (r *Receiver) missing() (shares []int) {
	for share, c := range r.shares {
		if c == nil {
			shares = append(shares, share)
		}
	}
	return shares
}

func (r *Receiver) admit(c *connection, file *workload.File) error {
	c.SetDeadline(time.Now().Add(handshakeTimeout))
	defer c.SetDeadline(time.Time{})
	var h hello
	switch err := c.in.Decode(&h); {
	case err != nil:
		return err
	case h.Workload != fingerprint(*file):
		return errors.New("it runs another workload: give both the same file, --seed, --accounts and --rate-scale")
	case h.Shares != len(r.shares) || h.Share < 0 || h.Share >= h.Shares:
		return fmt.Errorf("it expects shares 0 to %d", len(r.shares)-1)
	case r.shares[h.Share] != nil:
		return fmt.Errorf("share %d has already joined", h.Share)
	}
	r.shares[h.Share] = c
	return nil
}

// Receive starts the load at the given time, and hands on its blocks until every
// share has ended. It returns the most by which each share can have started late.
func (r *Receiver) Receive(ctx context.Context, start time.Time, sink Sink) ([]time.Duration, error) {
	defer context.AfterFunc(ctx, r.Close)()
	late := make([]time.Duration, len(r.shares))
	var group errgroup.Group
	for share, c := range r.shares {
		group.Go(func() error {
			told := time.Now()
			var p part
			err := errors.Join(c.out.Encode(welcome{StartsIn: start.Sub(told), StartsAt: clock.InstantOf(start)}), c.in.Decode(&p))
			if late[share] = time.Since(told); err == nil {
				err = c.drain(sink)
			}
			if err != nil {
				return fmt.Errorf("the history of share %d is incomplete, so nothing can be checked: %w", share, err)
			}
			return nil
		})
	}
	return late, group.Wait()
}

// Read has the first shares read the accounts in [from, to), and hands on their blocks.
// The window is the most reads that a share has unanswered.
func (r *Receiver) Read(ctx context.Context, from, to uint32, window int, sink Sink) error {
	defer context.AfterFunc(ctx, r.Close)()
	var dealt atomic.Uint32
	var group errgroup.Group
	for share, c := range r.shares[:min(len(r.shares), MostReaders)] {
		owed, more := 0, true
		// A share is kept well ahead of its window, since its answers come in whole blocks.
		deal := func() (err error) {
			for ; err == nil && more && owed < 2*(window+stretchLength); owed += stretchLength {
				start := from + dealt.Add(stretchLength) - stretchLength
				next := stretch{start, min(start+stretchLength, to)}
				if more = start < to; !more {
					next = stretch{}
				}
				err = c.out.Encode(next)
			}
			return err
		}
		group.Go(func() error {
			err := deal()
			if err == nil {
				err = c.drain(func(b history.Block) error {
					owed -= b.Answered
					return errors.Join(deal(), sink(b))
				})
			}
			if err != nil {
				return fmt.Errorf("share %d did not read its part: %w", share, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// drain hands on blocks until the end.
func (c *connection) drain(sink Sink) error {
	for {
		var p part
		if err := c.in.Decode(&p); err != nil || p.End {
			return err
		}
		if err := sink(p.Block); err != nil {
			return err
		}
	}
}

// Close closes every connection.
func (r *Receiver) Close() {
	for _, c := range r.shares {
		if c != nil {
			c.Close()
		}
	}
}
