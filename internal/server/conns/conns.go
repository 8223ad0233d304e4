// Package conns shares out the connections of a port.
package conns

import (
	"container/list"
	"net"
	"sync"
)

// Limit bounds a port's connections, so that nobody can keep anyone else out.
//
// A connection is a stranger's until it shows a certificate, and then a member's. Members have
// fewer slots than the total, so there is always space in which to show a certificate. When the
// total is reached, a stranger from the most crowded network makes way.
//
// A member may have every slot that nobody else wants. When all are taken, the member that has
// the most gives up its newest, but only to one that will still have no more than it.
// So greedy members settle at equal shares, and one below that share loses nothing.
type Limit struct {
	total, slots int

	mu        sync.Mutex
	strangers crowd
	members   groups
}

// NewLimit allows total connections, of which so many slots may be members'.
func NewLimit(total, slots int) *Limit {
	return &Limit{total: total, slots: slots, strangers: newCrowd(), members: newGroups()}
}

// Enter takes in a stranger.
func (l *Limit) Enter(c net.Conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.strangers.all)+len(l.members.all) == l.total {
		l.strangers.expel()
	}
	l.strangers.add(c)
}

// Pass is Leave for a stranger that has proved to be a member, and takes no slot here.
func (l *Limit) Pass(c net.Conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.strangers.recognize(c)
}

// Grant gives a member's connection a slot. It returns the connection that was closed for want of one, which may be the newcomer.
func (l *Limit) Grant(c net.Conn, member string) (loser *Held) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.strangers.recognize(c) {
		return nil // it has made way already
	}
	line := l.members.add(Held{c, member})
	if len(l.members.all) <= l.slots {
		return nil
	}
	if longest := l.members.longest(); longest.Len() > line.Len() {
		line = longest
	}
	return l.members.expel(line.Back())
}

// Leave may be called more than once.
func (l *Limit) Leave(c net.Conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.strangers.remove(c)
	l.members.remove(c)
}

// Held is a connection, and whose it is.
type Held struct {
	Conn   net.Conn
	Holder string // a member's name
}

// groups keeps connections in a line for each holder, oldest first.
type groups struct {
	all   map[net.Conn]*list.Element
	lines map[string]*list.List
}

func newGroups() groups {
	return groups{map[net.Conn]*list.Element{}, map[string]*list.List{}}
}

func (c groups) add(g Held) (line *list.List) {
	if line = c.lines[g.Holder]; line == nil {
		line = list.New()
		c.lines[g.Holder] = line
	}
	c.all[g.Conn] = line.PushBack(g)
	return line
}

func (c groups) remove(conn net.Conn) {
	if e, found := c.all[conn]; found {
		holder := e.Value.(Held).Holder
		if c.lines[holder].Remove(e); c.lines[holder].Len() == 0 {
			delete(c.lines, holder)
		}
		delete(c.all, conn)
	}
}

func (c groups) expel(e *list.Element) *Held {
	g := e.Value.(Held)
	c.remove(g.Conn)
	g.Conn.Close()
	return &g
}

func (c groups) longest() (longest *list.List) {
	for _, line := range c.lines {
		if longest == nil || line.Len() > longest.Len() {
			longest = line
		}
	}
	return longest
}
