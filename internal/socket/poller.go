package socket

import (
	"runtime"
	"slices"
	"sync"
	"time"
)

// A Kind of connection has its own times to be read.
type Kind int

// Each round reads them in this order.
const (
	Peer Kind = iota
	Client
	kinds
)

// A Poller reads many connections on one goroutine, and keeps one alarm.
//
// Waking a thread costs more than a small message does, and Go's runtime wakes one for each. So the poller takes
// sockets away from the runtime, and works in rounds. A round runs the reader of each socket that is ready, as a Task,
// and then tells its owner. The poller can rest a kind of connection until some time: what arrives meanwhile wakes
// nobody, and waits in its socket. Otherwise the first byte begins a round, so an idle poller is prompt and costs nothing.
//
// Where the system has no epoll it adopts nothing, and readers stay on their own goroutines.
type Poller struct {
	before func()
	after  func(last bool)
	began  time.Time
	kernel kernel

	mu      sync.Mutex
	groups  [kinds]group
	sockets map[int]*adopted // by descriptor
	alarmAt time.Duration    // since began, or 0
	timerAt time.Duration    // what the kernel has been told
	awake   bool             // a round is under way, and will end by telling the kernel
	closed  bool

	hosts        int // calls of Host that are under way
	guests, idle []*Task
}

// group is the connections of one kind.
type group struct {
	kind       Kind
	guestBytes int           // that one may read in a round, before it leaves
	restsUntil time.Duration // since began
	listening  bool          // as the kernel has been told
}

// NewPoller starts one, which calls before and after around each round. They must not wait long.
func NewPoller(before func(), after func(bool)) *Poller {
	return newPoller(openKernel(), before, after)
}

func newPoller(k kernel, before func(), after func(bool)) *Poller {
	p := &Poller{before: before, after: after, began: time.Now(), kernel: k, sockets: map[int]*adopted{}}
	p.groups = [kinds]group{{kind: Peer, guestBytes: 256 << 10}, {kind: Client, guestBytes: 8 << 10}}
	p.arm()
	go p.run()
	return p
}

// Adopt takes a connection that nobody is using just now, and clears its deadlines. From then on only the task
// that it returns may read it. That is nil if the connection is left as it was, as it is by a nil Poller.
func (p *Poller) Adopt(c *Conn, kind Kind) *Task {
	if p == nil || c.raw == nil || Trial == "peers" && kind == Client {
		return nil
	}
	c.changing.Lock()
	defer c.changing.Unlock()
	a := &adopted{poller: p, group: &p.groups[kind], reader: new(Task), room: make(chan struct{}, 1)}
	watched := false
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
	if a.fd, err = p.kernel.watch(a.group.kind, socket); err != nil {
		return false
	}
	p.sockets[a.fd] = a
	return true
}

func (p *Poller) forget(a *adopted, fd int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.kernel.forget(a.group.kind, fd)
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

// Plan asks for a round after some time, in place of the last that it asked for, or for none if that is 0. If rest is above 0,
// and clients are not resting already, they are not read until that has passed. It returns how soon a round is certain, or 0.
func (p *Poller) Plan(alarm, rest time.Duration) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.done() {
		return 0
	}
	now, clients := time.Since(p.began), &p.groups[Client]
	if rest > 0 && clients.restsUntil == 0 {
		clients.restsUntil = now + rest
	}
	if p.alarmAt = 0; alarm > 0 {
		p.alarmAt = now + alarm
	}
	if p.arm(); p.due() == 0 {
		return 0
	}
	return max(p.due()-now, 1)
}

// due returns when the owner wants the next round, or 0.
func (p *Poller) due() time.Duration { return sooner(p.alarmAt, p.groups[Client].restsUntil) }

// Host calls f, and then runs the tasks that were woken meanwhile.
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
	p.guests, p.idle = p.idle, nil
	p.mu.Unlock()
	share(guests)
	p.mu.Lock()
	p.idle = guests[:0]
	p.mu.Unlock()
}

// lodge reports whether a host will run a task that has been claimed.
func (p *Poller) lodge(t *Task) bool {
	if p == nil {
		return false
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.hosts > 0 {
		p.guests = append(p.guests, t)
	}
	return p.hosts > 0
}

// roundsInARow is how many may follow each other before other goroutines get a turn.
const roundsInARow = 4

func (p *Poller) run() {
	defer p.kernel.close()
	var r round
	play := func() { p.play(&r) }
	p.kernel.each(func() (done bool) {
		for n := 1; p.kernel.ready(); n++ {
			if p.Host(play); r.last {
				return true
			}
			if n%roundsInARow == 0 {
				runtime.Gosched()
			}
		}
		return false
	})
}

// round is what one remembers for the next.
type round struct {
	events         []event
	tasks, clients []*Task
	pace           pace
	last           bool
}

func (p *Poller) play(r *round) {
	p.mu.Lock()
	now := time.Since(p.began)
	if p.awake = true; p.alarmAt <= now {
		p.alarmAt = 0
	}
	clientsDue := p.groups[Client].restsUntil <= now
	if clientsDue {
		p.groups[Client].restsUntil = 0
	}
	p.mu.Unlock()

	p.before()
	heard := p.collect(Peer, r)
	host(r.tasks)
	if clientsDue {
		for pass := 0; pass < 2; pass++ {
			p.collect(Client, r)
			r.clients = append(r.clients[:0], r.tasks...)
			for few := range slices.Chunk(r.clients, 3) {
				if heard > 0 {
					p.after(false)
				}
				host(few)
				heard = p.collect(Peer, r)
				host(r.tasks)
			}
		}
	}
	p.after(true)

	p.mu.Lock()
	defer p.mu.Unlock()
	p.groups[Peer].restsUntil = r.pace.restUntil(now, heard, p.due())
	if r.last = p.done(); !r.last { // The last leaves it awake, so that nobody uses the kernel's descriptors again.
		p.awake = false
		p.arm()
	}
}

// collect claims the readers of one kind that have news, and wakes the writers that have room. It returns how many sockets had either.
func (p *Poller) collect(kind Kind, r *round) int {
	r.events, r.tasks = p.kernel.poll(kind, r.events[:0]), r.tasks[:0]
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, e := range r.events {
		a := p.sockets[e.fd]
		if a == nil || a.group.kind != kind {
			continue
		}
		if e.hungUp {
			a.hungUp.Store(true)
		}
		if (e.writable || e.hungUp) && a.wantsRoom.Load() {
			a.wakeWriter()
		}
		if (e.readable || e.hungUp) && a.reader.claim() {
			r.tasks = append(r.tasks, a.reader)
		}
	}
	return len(r.events)
}

// arm tells the kernel what should begin the next round. One that is under way does so as it ends.
func (p *Poller) arm() {
	if p.awake {
		return
	}
	at := p.alarmAt
	for i := range p.groups {
		g := &p.groups[i]
		if listen := g.restsUntil == 0; listen != g.listening {
			g.listening = listen
			p.kernel.listen(g.kind, listen)
		}
		at = sooner(at, g.restsUntil)
	}
	switch now := time.Since(p.began); {
	case at == 0 && p.timerAt == 0:
	case at == 0:
		p.kernel.setTimer(0)
		p.timerAt = 0
	// Setting a timer is dear on a virtual machine, so one that is nearly right is left alone.
	case p.timerAt <= now || p.timerAt < at || p.timerAt > at+timerSlack:
		p.kernel.setTimer(max(at-now, 1))
		p.timerAt = at
	}
}

// timerSlack is how late a round may be.
const timerSlack = 100 * time.Microsecond

// sooner takes 0 for never.
func sooner(a, b time.Duration) time.Duration {
	if a == 0 || b != 0 && b < a {
		return b
	}
	return a
}
