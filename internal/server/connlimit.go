package server

import (
	"container/list"
	"net"
	"sync"
)

// connLimit bounds a port's connections, so that nobody can keep anyone else out.
//
// A connection is a stranger's until it shows a certificate, and then a member's. Members have
// fewer slots than the total, so there is always space in which to show a certificate. When the
// total is reached, the host with the most strangers' connections loses its oldest.
//
// A member may have every slot that nobody else wants. When all are taken, the member that has
// the most gives up its newest, but only to one that will still have no more than it.
// So greedy members settle at equal shares, and one below that share loses nothing.
type connLimit struct {
	total, slots int

	mu                 sync.Mutex
	strangers, members connGroups
}

func newConnLimit(total, slots int) *connLimit {
	return &connLimit{total: total, slots: slots, strangers: newConnGroups(), members: newConnGroups()}
}

// enter takes in a stranger.
func (l *connLimit) enter(c net.Conn) {
	host, _, _ := net.SplitHostPort(c.RemoteAddr().String())
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.strangers.all)+len(l.members.all) == l.total {
		l.strangers.expel(l.strangers.longest().Front())
	}
	l.strangers.add(heldConn{c, host})
}

// grant gives a member's connection a slot. It returns the connection that was closed for want of one, which may be the newcomer.
func (l *connLimit) grant(c net.Conn, member string) (loser *heldConn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.strangers.remove(c) {
		return nil // it has made way already
	}
	line := l.members.add(heldConn{c, member})
	if len(l.members.all) <= l.slots {
		return nil
	}
	if longest := l.members.longest(); longest.Len() > line.Len() {
		line = longest
	}
	return l.members.expel(line.Back())
}

// leave may be called more than once.
func (l *connLimit) leave(c net.Conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.strangers.remove(c)
	l.members.remove(c)
}

type heldConn struct {
	conn   net.Conn
	holder string // a stranger's host, or a member's name
}

// connGroups keeps connections in a line for each holder, oldest first.
type connGroups struct {
	all   map[net.Conn]*list.Element
	lines map[string]*list.List
}

func newConnGroups() connGroups {
	return connGroups{map[net.Conn]*list.Element{}, map[string]*list.List{}}
}

func (c connGroups) add(g heldConn) (line *list.List) {
	if line = c.lines[g.holder]; line == nil {
		line = list.New()
		c.lines[g.holder] = line
	}
	c.all[g.conn] = line.PushBack(g)
	return line
}

func (c connGroups) remove(conn net.Conn) (found bool) {
	e, found := c.all[conn]
	if found {
		holder := e.Value.(heldConn).holder
		if c.lines[holder].Remove(e); c.lines[holder].Len() == 0 {
			delete(c.lines, holder)
		}
		delete(c.all, conn)
	}
	return found
}

func (c connGroups) expel(e *list.Element) *heldConn {
	g := e.Value.(heldConn)
	c.remove(g.conn)
	g.conn.Close()
	return &g
}

func (c connGroups) longest() (longest *list.List) {
	for _, line := range c.lines {
		if longest == nil || line.Len() > longest.Len() {
			longest = line
		}
	}
	return longest
}
