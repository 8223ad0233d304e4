package mesh

import (
	"sync"
	"time"

	"example.com/rulebook/internal/proof/rig/wan"
)

// places leaves room for every voter that a cluster can have in its life, and an observer.
const places = 64

// Network is a link from each replica to each voter, and from the Guest to each member. Observers reach one another directly.
// Bytes that meet a cut wait, as they would in TCP, so they arrive late when it heals.
type Network struct {
	ways  [places][places]wan.Direction
	dead  [places]bool
	mu    sync.Mutex
	links [places][]*wan.Link // by who dials them
}

// link returns the address at which from reaches to.
func (n *Network) link(from, to int, target string) (string, error) {
	l, err := wan.Listen(wan.Route{To: target, Out: &n.ways[from][to], Back: &n.ways[to][from]})
	if err != nil {
		return "", err
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.links[from] = append(n.links[from], l)
	return l.Addr(), nil
}

// Cut stops what from sends to to.
func (n *Network) Cut(from, to int) { n.ways[from][to].Cut() }

// SetDead says whether a replica's machine has died in silence. The others then see no connection close, and none refused.
func (n *Network) SetDead(replica int, dead bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.dead[replica] == dead {
		return
	}
	n.dead[replica] = dead
	change := (*wan.Direction).Revive
	if dead {
		change = (*wan.Direction).Die
	}
	for other := range places {
		change(&n.ways[replica][other])
		change(&n.ways[other][replica])
	}
}

// Lag delays what from sends to to.
func (n *Network) Lag(from, to int, by time.Duration) { n.ways[from][to].Lag(by) }

// Carried returns the bytes that have gone over a link since it was last asked.
func (n *Network) Carried(from, to int) int { return n.ways[from][to].Carried() }

// Mend ends the cut and the lag of one link.
func (n *Network) Mend(from, to int) { n.ways[from][to].Mend() }

// Break closes the connections that these have dialled.
func (n *Network) Break(dialers ...int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, from := range dialers {
		for _, l := range n.links[from] {
			l.Break()
		}
	}
}
