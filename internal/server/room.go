package server

import (
	"container/list"
	"net"
	"sync"
)

// room bounds a port's connections, so that nobody can keep anyone else out.
//
// A connection enters as a stranger. There are more places than seats, so there is
// always one in which to show a certificate. When all places are taken, the host
// that has most strangers loses its oldest.
//
// A member may have every seat that nobody else wants. When all are taken, the one
// that has most gives up its newest, but only to one that will still have no more.
// So greedy members settle at equal shares, and one below that share loses nothing.
type room struct {
	places, seats int

	mu                 sync.Mutex
	strangers, members crowd
}

func newRoom(places, seats int) *room {
	return &room{places: places, seats: seats, strangers: newCrowd(), members: newCrowd()}
}

// enter takes in a stranger.
func (r *room) enter(c net.Conn) {
	host, _, _ := net.SplitHostPort(c.RemoteAddr().String())
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.strangers.all)+len(r.members.all) == r.places {
		r.strangers.expel(r.strangers.longest().Front())
	}
	r.strangers.add(guest{c, host})
}

// seat lets a member's connection stay. It returns whoever was closed for want of a seat, which may be the newcomer.
func (r *room) seat(c net.Conn, member string) (loser *guest) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.strangers.remove(c) {
		return nil // it has made way already
	}
	line := r.members.add(guest{c, member})
	if len(r.members.all) <= r.seats {
		return nil
	}
	if longest := r.members.longest(); longest.Len() > line.Len() {
		line = longest
	}
	return r.members.expel(line.Back())
}

// leave may be called more than once.
func (r *room) leave(c net.Conn) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.strangers.remove(c)
	r.members.remove(c)
}

type guest struct {
	conn   net.Conn
	holder string // a stranger's host, or a member's name
}

// crowd keeps guests in a line for each holder, oldest first.
type crowd struct {
	all   map[net.Conn]*list.Element
	lines map[string]*list.List
}

func newCrowd() crowd { return crowd{map[net.Conn]*list.Element{}, map[string]*list.List{}} }

func (c crowd) add(g guest) (line *list.List) {
	if line = c.lines[g.holder]; line == nil {
		line = list.New()
		c.lines[g.holder] = line
	}
	c.all[g.conn] = line.PushBack(g)
	return line
}

func (c crowd) remove(conn net.Conn) (found bool) {
	e, found := c.all[conn]
	if found {
		holder := e.Value.(guest).holder
		if c.lines[holder].Remove(e); c.lines[holder].Len() == 0 {
			delete(c.lines, holder)
		}
		delete(c.all, conn)
	}
	return found
}

func (c crowd) expel(e *list.Element) *guest {
	g := e.Value.(guest)
	c.remove(g.conn)
	g.conn.Close()
	return &g
}

func (c crowd) longest() (longest *list.List) {
	for _, line := range c.lines {
		if longest == nil || line.Len() > longest.Len() {
			longest = line
		}
	}
	return longest
}
