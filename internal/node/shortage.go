package node

import "time"

// A replica asks for the pages of its state at this interval, for a minute. Meanwhile it falls behind, so callers turn to the others.
const pagesInterval, pagesTries = 100 * time.Millisecond, 600

// awaitMemory waits after the system has refused pages for the state, and reports whether to ask again.
func (n *Node) awaitMemory(tries int) bool {
	if tries == 1 {
		n.log.Error("the system refuses memory for the state; the process ends unless that passes", "within", pagesInterval*pagesTries)
	}
	time.Sleep(pagesInterval)
	return tries <= pagesTries
}
