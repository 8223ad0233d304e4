package socket

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// timerSlack is how late a round may be.
	timerSlack = 100 * time.Microsecond
	// mostPasses is how often a round looks at the sockets. A later pass finds what came during the one before.
	mostPasses = 2
	// roundsInARow is how many may follow each other before other goroutines get a turn.
	roundsInARow = 4
)

// A Poller reads many connections on one goroutine, and keeps one alarm.
//
// Waking a thread costs more than a small message does, and Go's runtime wakes one for each. So the poller takes
// sockets away from the runtime, and works in rounds. A round runs the reader of each socket that is ready, as a Task,
// and then tells its owner. The owner can have it rest until some time: what arrives meanwhile wakes
// nobody, and waits in its socket. Otherwise the first byte begins a round, so an idle poller is prompt and costs nothing.
//
// Where the system has no epoll it adopts nothing, and readers stay on their own goroutines.
type Poller struct {
	owner    Owner
	heldUpAt atomic.Pointer[time.Time] // the end of the last long round
	began    time.Time
	kernel   kernel

	mu      sync.Mutex
	sockets map[int]*adopted // by descriptor
	awake   bool             // a round is under way, and will end by telling the kernel
	closed  bool

	alarmAt, restsUntil time.Duration // since began, or 0
	timerAt             time.Duration // what the kernel has been told
	listening           bool          // likewise

	hosts         int // calls of Host that are under way
	guests, spare []*Task

	// Only rounds use these.
	events []event
	ready  []*Task
}

// Owner is told of a poller's rounds. Nothing is read while it waits.
type Owner struct {
	Before    func() // if the round has anything to read
	After     func()
	LongRound time.Duration // see HeldUpSince
}

// NewPoller starts one.
func NewPoller(owner Owner) *Poller { return newPoller(openKernel(), owner) }

func newPoller(k kernel, owner Owner) *Poller {
	p := &Poller{owner: owner, began: time.Now(), kernel: k, sockets: map[int]*adopted{}}
	p.arm()
	go p.run()
	return p
}

// Adopt takes a connection that nobody is using just now, and clears its deadlines. From then on only the task
// that it returns may read it. That is nil if the connection is left as it was, as it is by a nil Poller.
func (p *Poller) Adopt(c *Conn) *Task {
	if p == nil || c.raw == nil {
		return nil
	}
	c.changing.Lock()
	defer c.changing.Unlock()
	a, watched := &adopted{poller: p, reader: new(Task), room: make(chan struct{}, 1)}, false
	if c.raw.Control(func(socket uintptr) { watched = p.watch(a, socket) }); !watched {
		return nil
	}
	c.adopted.Store(a)
	c.Conn.Close() // the runtime's descriptor, and not the socket
	return a.reader
}

func (p *Poller) watch(a *adopted, socket uintptr) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.closed {
		return false
	}
	var err error
	if a.fd, err = p.kernel.watch(socket); err != nil {
		return false
	}
	p.sockets[a.fd] = a
	return true
}

func (p *Poller) forget(fd int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.kernel.forget(fd)
	delete(p.sockets, fd)
	p.endIfDone()
}

// Close ends the poller, once the connections that it has adopted are closed.
func (p *Poller) Close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.closed = true
	p.endIfDone()
}

func (p *Poller) done() bool { return p.closed && len(p.sockets) == 0 }

func (p *Poller) endIfDone() {
	if p.done() {
		p.alarmAt = 1
		p.arm()
	}
}

// Plan asks for a round within some time, unless that is 0. Only the earliest request is kept. If rest is above 0,
// and the poller is not resting already, nothing is read until that has passed. It returns how soon a round is certain, or 0.
func (p *Poller) Plan(alarm, rest time.Duration) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.done() {
		return 0
	}
	now := time.Since(p.began)
	if rest > 0 && p.restsUntil == 0 {
		p.restsUntil = now + rest
	}
	if alarm > 0 && (p.alarmAt == 0 || now+alarm < p.alarmAt) {
		p.alarmAt = now + alarm
	}
	if p.arm(); p.due() == 0 {
		return 0
	}
	return max(p.due()-now, 1)
}

// due returns when the next round must begin, or 0.
func (p *Poller) due() time.Duration {
	if p.alarmAt == 0 || p.restsUntil == 0 {
		return p.alarmAt + p.restsUntil
	}
	return min(p.alarmAt, p.restsUntil)
}

// arm tells the kernel what should begin the next round. One that is under way does so as it ends.
func (p *Poller) arm() {
	if p.awake {
		return
	}
	if listen := p.restsUntil == 0; listen != p.listening {
		p.listening = listen
		p.kernel.listen(listen)
	}
	switch at, now := p.due(), time.Since(p.began); {
	case at == 0 && p.timerAt != 0:
		p.kernel.setTimer(0)
		p.timerAt = 0
	// Setting a timer is dear on a virtual machine, so one that is nearly right is left alone.
	case at != 0 && (p.timerAt <= now || p.timerAt < at || p.timerAt > at+timerSlack):
		p.kernel.setTimer(max(at-now, 1))
		p.timerAt = at
	}
}

// HeldUpSince reports whether a long round has ended since then. What was sent during one may have lain unread for as long.
func (p *Poller) HeldUpSince(then time.Time) bool {
	at := p.heldUpAt.Load()
	return at != nil && at.After(then)
}

// Host calls f, and then runs the tasks that were invited meanwhile.
func (p *Poller) Host(f func()) {
	p.mu.Lock()
	p.hosts++
	p.mu.Unlock()
	f()
	p.mu.Lock()
	guests := p.guests
	if p.hosts--; len(guests) == 0 {
		p.mu.Unlock()
		return
	}
	p.guests, p.spare = p.spare, nil
	p.mu.Unlock()
	share(guests, func(f func()) { go f() })
	p.mu.Lock()
	p.spare = guests[:0]
	p.mu.Unlock()
}

// lodge reports whether a host will run a task that has been claimed.
func (p *Poller) lodge(t *Task) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.hosts > 0 {
		p.guests = append(p.guests, t)
	}
	return p.hosts > 0
}

func (p *Poller) run() {
	defer p.kernel.close()
	last := false
	round := func() { last = p.round() }
	p.kernel.each(func() bool {
		for n := 1; !last && p.kernel.ready(); n++ {
			began := time.Now()
			if p.Host(round); time.Since(began) >= p.owner.LongRound {
				p.heldUpAt.Store(new(time.Now()))
			}
			if n%roundsInARow == 0 {
				runtime.Gosched()
			}
		}
		return last
	})
}

func (p *Poller) round() (last bool) {
	p.mu.Lock()
	now := time.Since(p.began)
	if p.awake = true; p.alarmAt <= now {
		p.alarmAt = 0
	}
	rested := p.restsUntil <= now
	if rested {
		p.restsUntil = 0
	}
	p.mu.Unlock()

	for pass := 0; rested && pass < mostPasses && p.collect(); pass++ {
		p.owner.Before()
		var helpers sync.WaitGroup
		share(p.ready, helpers.Go)
		helpers.Wait()
	}
	p.owner.After()

	p.mu.Lock()
	defer p.mu.Unlock()
	p.awake = p.done() // for good, so that nobody uses the kernel's descriptors again
	p.arm()
	return p.awake
}

// collect wakes the writers that have room, and claims the readers that have news. It reports whether there are any of those.
func (p *Poller) collect() bool {
	p.events, p.ready = p.kernel.poll(p.events[:0]), p.ready[:0]
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, e := range p.events {
		a := p.sockets[e.fd] // If that number has just been reused, the news is false, and costs only a read.
		if a == nil {
			continue
		}
		if e.hungUp {
			a.hungUp.Store(true)
		}
		if (e.writable || e.hungUp) && a.wantsRoom.Load() {
			a.wakeWriter()
		}
		if (e.readable || e.hungUp) && a.reader.claim() {
			p.ready = append(p.ready, a.reader)
		}
	}
	return len(p.ready) > 0
}
