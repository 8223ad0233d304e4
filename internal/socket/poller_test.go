package socket

import (
	"bytes"
	"errors"
	"io"
	"net"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func owner(after func()) Owner { return Owner{Before: func() {}, After: after, LongRound: time.Hour} }

func startPoller(t *testing.T, after func()) *Poller {
	if runtime.GOOS != "linux" {
		t.Skip("nothing is adopted here")
	}
	p := NewPoller(owner(after))
	t.Cleanup(p.Close)
	return p
}

// adopt returns the two ends of a connection, and the reader of the first.
func adopt(t *testing.T, p *Poller) (*Conn, *Conn, *Task) {
	near, far := pair(t)
	t.Cleanup(func() { near.Close() })
	return near, far, p.Adopt(near)
}

// await returns once a task is in Wait.
func await(task *Task) {
	for task.state.Load() != waiting {
		time.Sleep(time.Millisecond)
	}
}

// echo returns a connection whose other end the poller has adopted, and which sends back all that it reads.
func echo(t *testing.T, p *Poller) (far *Conn, reader *Task) {
	near, far, reader := adopt(t, p)
	spool := &Spool{Offerer: near}
	spool.Gather()
	reader.Go(func() {
		defer near.CloseWrite()
		io.Copy(spool.Writer(spool, 32<<10, reader), spool)
	})
	return far, reader
}

func exchange(t *testing.T, far net.Conn, message []byte) {
	go far.Write(message)
	got := make([]byte, len(message))
	if _, err := io.ReadFull(far, got); err != nil || !bytes.Equal(got, message) {
		t.Errorf("%d bytes came back changed, or with %v", len(message), err)
	}
}

func TestManyConnectionsAreReadWholeAndInOrder(t *testing.T) {
	p := startPoller(t, func() {})
	var all sync.WaitGroup
	for i := range 100 {
		far, _ := echo(t, p)
		all.Go(func() {
			for size := 1 + i; size < 20_000; size *= 3 {
				message := make([]byte, size)
				for at := range message {
					message[at] = byte(at*i + size)
				}
				exchange(t, far, message)
			}
		})
	}
	all.Wait()
}

func TestAConnectionThatReadsNothingHoldsUpNoOther(t *testing.T) {
	p := startPoller(t, func() {})
	deaf, stuck := echo(t, p)
	far, _ := echo(t, p)
	await(stuck)
	const flood = 32 << 20
	go deaf.Write(make([]byte, flood))
	for !p.someoneWantsRoom() {
		time.Sleep(time.Millisecond)
	}
	for range 100 {
		exchange(t, far, []byte("hello"))
	}
	if n, err := io.CopyN(io.Discard, deaf, flood); err != nil {
		t.Errorf("once it read again, it got %d bytes and %v", n, err)
	}
}

func (p *Poller) someoneWantsRoom() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, a := range p.sockets {
		if a.wantsRoom.Load() {
			return true
		}
	}
	return false
}

func TestARestingPollerReadsNothingButKeepsItsAlarm(t *testing.T) {
	rounds := make(chan struct{}, 1)
	p := startPoller(t, func() { signal(rounds) })
	far, reader := echo(t, p)
	exchange(t, far, []byte("hello"))
	p.Plan(0, time.Hour)
	for range 3 { // after which no round that began before the rest is under way
		p.Plan(1, 0)
		<-rounds
	}
	await(reader)
	// The end comes with the last bytes, so the kernel tells of both at once.
	far.Write([]byte("goodbye"))
	far.CloseWrite()
	for range 3 {
		p.Plan(1, time.Nanosecond)
		<-rounds
	}
	far.SetReadDeadline(time.Now().Add(10 * time.Millisecond))
	if n, err := far.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("during the rest, %d bytes came back with %v", n, err)
	}
	far.SetReadDeadline(time.Time{})
	p.mu.Lock()
	p.restsUntil = 1
	p.arm()
	p.mu.Unlock()
	if got, err := io.ReadAll(far); string(got) != "goodbye" || err != nil {
		t.Errorf("after the rest, %q came back with %v", got, err)
	}
}

func TestAnAdoptedConnectionFailsAsInPackageNet(t *testing.T) {
	for want, interrupt := range map[error]func(*Conn){
		net.ErrClosed:          func(c *Conn) { c.Close() },
		os.ErrDeadlineExceeded: func(c *Conn) { c.SetDeadline(time.Now().Add(time.Millisecond)) },
	} {
		p := startPoller(t, func() {})
		near, _, reader := adopt(t, p)
		failures := make(chan error, 3)
		reader.Go(func() {
			for range 2 {
				_, err := near.Read(make([]byte, 1))
				failures <- err
			}
		})
		go func() {
			_, err := near.Write(make([]byte, 32<<20))
			failures <- err
		}()
		for await(reader); !p.someoneWantsRoom(); {
			time.Sleep(time.Millisecond)
		}
		interrupt(near)
		for range cap(failures) {
			if err := <-failures; !errors.Is(err, want) {
				t.Errorf("got %v, and not %v", err, want)
			}
		}
	}
}

func TestAClosedPollerServesWhatItHasAndAdoptsNoMore(t *testing.T) {
	p := startPoller(t, func() {})
	far, _ := echo(t, p)
	p.Close()
	exchange(t, far, []byte("hello"))
	far, reader := echo(t, p)
	if exchange(t, far, []byte("hello")); reader != nil {
		t.Error("it adopted another")
	}
}

func TestWithoutEpollThereIsStillAnAlarm(t *testing.T) {
	rounds := make(chan struct{}, 1)
	p := newPoller(newTimerOnly(), owner(func() { signal(rounds) }))
	defer p.Close()
	far, _ := echo(t, p)
	for range 3 {
		p.Plan(0, time.Millisecond)
		exchange(t, far, []byte("hello"))
		<-rounds
	}
}

func TestALongRoundIsRemembered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Second) // for its last round
		takes := make(chan time.Duration, 1)
		p := newPoller(newTimerOnly(), owner(func() { time.Sleep(<-takes) }))
		defer p.Close()
		defer close(takes)
		for _, round := range []time.Duration{time.Minute, time.Hour, time.Minute} {
			began := time.Now()
			takes <- round
			p.Plan(1, 0)
			time.Sleep(2 * time.Hour)
			if got := p.HeldUpSince(began); got != (round == time.Hour) {
				t.Errorf("after a round of %v, HeldUpSince is %v", round, got)
			}
		}
	})
}

func TestAGuestThatLeavesFreesItsHost(t *testing.T) {
	p := newPoller(newTimerOnly(), owner(func() {}))
	defer p.Close()
	task, free, ended := p.NewTask(), make(chan struct{}), make(chan struct{})
	go func() {
		defer close(ended)
		task.Run(func() {
			task.Wait()
			task.Leave()
			<-free
		})
	}()
	await(task)
	p.Host(task.Invite)
	close(free)
	<-ended
}

func TestATaskMissesNoWake(t *testing.T) {
	p := newPoller(newTimerOnly(), owner(func() {}))
	defer p.Close()
	const wakers, each = 4, 2000
	var sent atomic.Int64
	task := p.NewTask()
	for i := range wakers {
		go func() {
			for range each {
				if sent.Add(1); i%2 == 0 {
					p.Host(task.Invite)
				} else {
					task.Wake()
				}
			}
		}()
	}
	task.Run(func() {
		for n := 0; sent.Load() < wakers*each; n++ {
			if task.Wait(); n%3 == 0 {
				task.Leave()
			}
		}
	})
}

// TLS answers some records as it reads them, on the poller's goroutine.
func TestASpoolNeverWaitsAndHoldsOnlySoMuch(t *testing.T) {
	near, _ := pair(t)
	spool := &Spool{Offerer: near}
	spool.Gather()
	for {
		if _, err := spool.Write(make([]byte, 64<<10)); err == errUnread {
			return
		} else if _, failed := spool.Push(); err != nil || failed != nil {
			t.Fatal(err, failed)
		}
	}
}
