package server

import (
	"container/list"
	"net"
	"sync"
)

// room bounds a port's connections. When it is full the oldest stranger makes
// way, so that those who never prove themselves cannot keep a prompt member out.
type room struct {
	size int

	mu        sync.Mutex
	places    map[net.Conn]*list.Element
	strangers list.List // oldest first
}

func newRoom(size int) *room { return &room{size: size, places: map[net.Conn]*list.Element{}} }

// enter takes in a stranger, or closes its connection if members fill the room.
func (r *room) enter(c net.Conn) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.places) == r.size {
		if r.strangers.Len() == 0 {
			c.Close()
			return false
		}
		oldest := r.strangers.Remove(r.strangers.Front()).(net.Conn)
		delete(r.places, oldest)
		oldest.Close()
	}
	r.places[c] = r.strangers.PushBack(c)
	return true
}

// welcome lets a connection stay until it leaves.
func (r *room) welcome(c net.Conn) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if place := r.places[c]; place != nil {
		r.strangers.Remove(place)
	}
}

// leave may be called more than once.
func (r *room) leave(c net.Conn) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if place := r.places[c]; place != nil {
		r.strangers.Remove(place)
		delete(r.places, c)
	}
}
