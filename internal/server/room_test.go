package server

import (
	"fmt"
	"net"
	"slices"
	"testing"
)

type visitor struct {
	net.Conn
	host   string
	closed bool
}

func (v *visitor) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.ParseIP(v.host)} }
func (v *visitor) Close() error         { v.closed = true; return nil }

func arrive(r *room, host string) *visitor {
	v := &visitor{host: host}
	r.enter(v)
	return v
}

func join(r *room, member string, n int) (all []*visitor) {
	for range n {
		v := arrive(r, "::1")
		r.seat(v, member)
		all = append(all, v)
	}
	return all
}

func stayed(all []*visitor) int {
	return len(slices.DeleteFunc(slices.Clone(all), func(v *visitor) bool { return v.closed }))
}

func TestStrangersCannotFillARoom(t *testing.T) {
	r := newRoom(3, 2)
	member := join(r, "ann", 1)[0]
	stranger, second, newcomer := arrive(r, "::1"), arrive(r, "::1"), arrive(r, "::1")
	if !stranger.closed || second.closed || newcomer.closed || member.closed {
		t.Fatal("the oldest stranger did not make way")
	}
	r.seat(stranger, "ann") // too late
	r.leave(stranger)
	r.seat(newcomer, "ann")
	if stayed(join(r, "ann", 1)) != 0 {
		t.Fatal("a room full of members took one more")
	}
	r.leave(member)
	r.leave(member)
	if stayed(join(r, "ann", 2)) != 1 || newcomer.closed {
		t.Fatal("a member's seat was not freed, once")
	}
}

func TestAFloodOfStrangersLeavesOtherHostsAlone(t *testing.T) {
	r := newRoom(14, 10)
	members, slow := join(r, "greedy", 10), arrive(r, "::2")
	for range 100 {
		arrive(r, "::1")
	}
	if slow.closed || stayed(members) != 10 {
		t.Fatal("the flood drove out someone else")
	}
}

func TestGreedyMembersSettleAtEqualShares(t *testing.T) {
	r := newRoom(102, 101)
	honest, first, second := join(r, "honest", 30), join(r, "first", 200), join(r, "second", 200)
	shares := func() string { return fmt.Sprint(stayed(honest), stayed(first), stayed(second)) }
	if got := shares(); got != "30 36 35" || stayed(first[:36]) != 36 {
		t.Fatalf("the shares are %s, or the oldest were closed", got)
	}
	for range 100 {
		join(r, "first", 1)
		join(r, "second", 1)
	}
	if got := shares(); got != "30 36 35" {
		t.Fatalf("of those that were seated, %s remain", got)
	}
	if stayed(join(r, "honest", 3)) != 3 || shares() != "30 34 34" {
		t.Fatalf("the one with least could not grow: %s", shares())
	}
}
