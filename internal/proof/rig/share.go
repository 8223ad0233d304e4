package rig

import (
	"cmp"
	"runtime"

	"example.com/rulebook/internal/size"
)

// Many processes share this machine. If each took all of its cores for its own,
// their idle threads would spin on them, and any one's collector would fill them.
// So each is told of its share, as a container's limit would tell it.
const leastShare = 4

// share returns a fraction of the cores, rounded up.
func share(parts, of int) int {
	return min(max((size.Cores()*parts+of-1)/of, leastShare), size.Cores())
}

func (c *Cluster) replicaShare() int { return share(1, max(c.voters, 2)) }

// ShareCores keeps this process to the load's share of the cores, until undo is called. If it is pinned, that is all of its own.
func (c *Cluster) ShareCores() (undo func()) {
	before := runtime.GOMAXPROCS(cmp.Or(c.ownCores, share(2, max(c.voters, 4))))
	return func() { runtime.GOMAXPROCS(before) }
}
