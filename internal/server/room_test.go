package server

import (
	"net"
	"testing"
	"time"
)

func TestStrangersCannotFillARoom(t *testing.T) {
	r := newRoom(2)
	arrive := func() (c net.Conn, entered bool) {
		c, _ = net.Pipe()
		return c, r.enter(c)
	}
	closed := func(c net.Conn) bool { return c.SetDeadline(time.Time{}) != nil }

	member, _ := arrive()
	r.welcome(member)
	stranger, _ := arrive()
	newcomer, entered := arrive()
	if !entered || !closed(stranger) || closed(member) {
		t.Fatal("the stranger did not make way")
	}
	r.welcome(stranger) // too late
	r.leave(stranger)
	r.welcome(newcomer)
	if extra, entered := arrive(); entered || !closed(extra) {
		t.Fatal("a room full of members took one more")
	}
	r.leave(member)
	r.leave(member)
	if _, entered := arrive(); !entered || closed(newcomer) {
		t.Fatal("a member's place was not freed")
	}
}
