package conns

import (
	"bytes"
	"cmp"
	"math/bits"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sort"
)

// mostFamiliar bounds the hosts that are remembered for having had a member.
const mostFamiliar = 4096

// A crowd holds strangers' connections, and chooses which is to make way.
//
// One host may have any number of addresses, but they lie in few networks. So the crowd is split in two, first by whether an address
// has had a member, and then by each bit of the address. The larger half is split again, until one address is left to lose its oldest.
// A few addresses, each nearer than the last, can steer that towards a victim. So none loses its only connection while another of its kind has more.
type crowd struct {
	line     []stranger // in order
	all      map[net.Conn]stranger
	familiar map[[16]byte]bool
	arrivals uint64
}

type stranger struct {
	conn    net.Conn
	origin  [1 + 16]byte // whether its address is familiar, and that address
	arrival uint64
}

func (s stranger) compare(other stranger) int {
	return cmp.Or(bytes.Compare(s.origin[:], other.origin[:]), cmp.Compare(s.arrival, other.arrival))
}

func newCrowd() crowd { return crowd{all: map[net.Conn]stranger{}, familiar: map[[16]byte]bool{}} }

func addressOf(c net.Conn) [16]byte {
	from, _ := netip.ParseAddrPort(c.RemoteAddr().String()) // All that have none count as one host.
	return from.Addr().As16()
}

func (c *crowd) add(conn net.Conn) {
	c.arrivals++
	s, address := stranger{conn: conn, arrival: c.arrivals}, addressOf(conn)
	if copy(s.origin[1:], address[:]); c.familiar[address] {
		s.origin[0] = 1
	}
	place, _ := slices.BinarySearchFunc(c.line, s, stranger.compare)
	c.line, c.all[conn] = slices.Insert(c.line, place, s), s
}

func (c *crowd) remove(conn net.Conn) (found bool) {
	s, found := c.all[conn]
	if found {
		place, _ := slices.BinarySearchFunc(c.line, s, stranger.compare)
		c.line = slices.Delete(c.line, place, place+1)
		delete(c.all, conn)
	}
	return found
}

// recognize removes a connection that has proved to be a member's, and remembers its address.
func (c *crowd) recognize(conn net.Conn) (found bool) {
	address := addressOf(conn)
	if !c.familiar[address] && len(c.familiar) == mostFamiliar {
		for other := range c.familiar {
			delete(c.familiar, other)
			break
		}
	}
	c.familiar[address] = true
	return c.remove(conn)
}

func (c *crowd) expel() {
	part, kind := c.line, c.line
	for i := range len(stranger{}.origin) {
		if i == 1 {
			kind = part
		}
		for {
			differ := part[0].origin[i] ^ part[len(part)-1].origin[i]
			if differ == 0 {
				break
			}
			bit := byte(1) << (bits.Len8(differ) - 1)
			middle := sort.Search(len(part), func(n int) bool { return part[n].origin[i]&bit != 0 })
			if 2*middle > len(part) || 2*middle == len(part) && rand.IntN(2) == 0 {
				part = part[:middle]
			} else {
				part = part[middle:]
			}
		}
	}
	if len(part) == 1 {
		part = longestRun(kind, part)
	}
	loser := part[0].conn
	c.remove(loser)
	loser.Close()
}

// longestRun returns the connections of the address that has most in a line, unless none has more than those given.
func longestRun(line, longest []stranger) []stranger {
	for first, next := 0, 1; next <= len(line); next++ {
		if next == len(line) || line[next].origin != line[first].origin {
			if next-first > len(longest) {
				longest = line[first:next]
			}
			first = next
		}
	}
	return longest
}
