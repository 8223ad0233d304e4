package conns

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

func arrive(l *Limit, host string) *visitor {
	v := &visitor{host: host}
	l.Enter(v)
	return v
}

func join(l *Limit, member string, n int) (all []*visitor) {
	for range n {
		v := arrive(l, "::1")
		l.Grant(v, member)
		all = append(all, v)
	}
	return all
}

func stayed(all []*visitor) int {
	return len(slices.DeleteFunc(slices.Clone(all), func(v *visitor) bool { return v.closed }))
}

func TestStrangersCannotTakeEverySlot(t *testing.T) {
	l := NewLimit(3, 2)
	member := join(l, "ann", 1)[0]
	stranger, second, newcomer := arrive(l, "::1"), arrive(l, "::1"), arrive(l, "::1")
	if !stranger.closed || second.closed || newcomer.closed || member.closed {
		t.Fatal("the oldest stranger did not make way")
	}
	l.Grant(stranger, "ann") // too late
	l.Leave(stranger)
	l.Grant(newcomer, "ann")
	if stayed(join(l, "ann", 1)) != 0 {
		t.Fatal("a member got one more slot than there are")
	}
	l.Leave(member)
	l.Leave(member)
	if stayed(join(l, "ann", 2)) != 1 || newcomer.closed {
		t.Fatal("a member's slot was not freed, once")
	}
}

func TestAFloodOfStrangersLeavesOtherHostsAlone(t *testing.T) {
	l := NewLimit(14, 10)
	members, slow := join(l, "greedy", 10), arrive(l, "::2")
	for range 100 {
		arrive(l, "::1")
	}
	if slow.closed || stayed(members) != 10 {
		t.Fatal("the flood drove out someone else")
	}
}

func TestGreedyMembersSettleAtEqualShares(t *testing.T) {
	l := NewLimit(102, 101)
	honest, first, second := join(l, "honest", 30), join(l, "first", 200), join(l, "second", 200)
	shares := func() string { return fmt.Sprint(stayed(honest), stayed(first), stayed(second)) }
	if got := shares(); got != "30 36 35" || stayed(first[:36]) != 36 {
		t.Fatalf("the shares are %s, or the oldest were closed", got)
	}
	for range 100 {
		join(l, "first", 1)
		join(l, "second", 1)
	}
	if got := shares(); got != "30 36 35" {
		t.Fatalf("of those that had a slot, %s remain", got)
	}
	if stayed(join(l, "honest", 3)) != 3 || shares() != "30 34 34" {
		t.Fatalf("the one with least could not grow: %s", shares())
	}
}

func TestAFloodFromManyAddressesLeavesOtherNetworksAndFamiliarHostsAlone(t *testing.T) {
	for _, c := range []struct{ flood, elsewhere, within string }{
		{"10.0.%d.%d", "10.0.200.1", "10.0.1.7"},
		{"2001:db8:0:%x::%x", "2001:db8:1::1", "2001:db8:0:1::7"},
		{"2001:db8:%x:%x::1", "192.0.2.1", "2001:db8:1:7::1"},
	} {
		l := NewLimit(65, 1)
		member := arrive(l, c.within)
		l.Grant(member, "ann")
		newcomer, familiar := arrive(l, c.elsewhere), arrive(l, c.within)
		var flood []*visitor
		for i := range 4000 {
			flood = append(flood, arrive(l, fmt.Sprintf(c.flood, i%16, 8+i/16%200)))
		}
		if newcomer.closed || familiar.closed || member.closed || stayed(flood) != 62 {
			t.Errorf("%d of the flood %s stayed, beside %+v and %+v", stayed(flood), c.flood, newcomer, familiar)
		}
	}
}

func TestFewHostsAreRemembered(t *testing.T) {
	l := NewLimit(2, 0)
	for i := range 2 * mostFamiliar {
		l.Pass(arrive(l, fmt.Sprintf("2001:db8::%x", i)))
	}
	if hosts, waiting := len(l.strangers.familiar), len(l.strangers.line); hosts != mostFamiliar || waiting != 0 {
		t.Errorf("%d hosts are remembered, and %d connections wait", hosts, waiting)
	}
}

// Each of the ten has a prefix of another length in common with the newcomer, and so halves its room.
func TestAFloodFromTenAddressesLeavesANewcomerAlone(t *testing.T) {
	l := NewLimit(256, 0)
	newcomer := arrive(l, "10.0.0.1")
	for i := range 800 {
		distance := 2 << (i % 10)
		arrive(l, fmt.Sprintf("10.0.%d.%d", distance/256, distance%256+1))
	}
	if newcomer.closed {
		t.Error("the newcomer's only connection was closed")
	}
}
