package replica

import (
	"fmt"

	"example.com/rulebook/internal/release"
)

// A voter saves the log and votes far ahead of what it has executed, so the state's own format level would
// warn it too late. Every packet therefore names the highest level that its sender knows the cluster to have
// reached, and a disk is marked with that level before it saves anything that came with it.
// A binary that does not support the level leaves the cluster at the first such packet, and does not start on such a disk.

// post sends a packet to another voter.
func (r *Replica) post(p Packet) {
	p.Level = r.level
	r.watch.Sent(p.To)
	r.World.Send(p)
}

// meetLevel takes the level of a packet, and reports whether this binary can read the rest.
func (r *Replica) meetLevel(level int) bool {
	if level > release.Highest {
		r.broken = true
		r.keeper.Halt(fmt.Sprintf("the cluster is at %v, and start this replica again", release.Check(level)))
		return false
	}
	r.level = max(r.level, level)
	return true
}
