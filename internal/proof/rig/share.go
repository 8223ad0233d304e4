package rig

import (
	"runtime"

	"example.com/rulebook/internal/size"
)

// Nine processes share this machine. If each took all of its cores for its own,
// their idle threads would spin on them, and any one's collector would fill them.
// So each is told of its share, in sevenths, as a container's limit would tell it.
const (
	replicaParts, networkParts, loadParts = 1, 1, 2

	leastShare = 4
)

func share(parts int) int { return min(max((size.Cores()*parts+6)/7, leastShare), size.Cores()) }

// ShareCores keeps this process to the load's share of the cores, until undo is called.
func ShareCores() (undo func()) {
	before := runtime.GOMAXPROCS(share(loadParts))
	return func() { runtime.GOMAXPROCS(before) }
}
