package govern

const (
	// The two averages of the commands in a tick forget in so many ticks.
	recentTicks, usualTicks = 3, 200
	// A surge is at least surgeFactor times the usual commands, and leastSurge more in a tick.
	surgeFactor, leastSurge = 2, 100
	// surgeTicks is how long it outlasts its last sign, since one long turn of executing looks like a lull.
	surgeTicks = 10
	// Surges take at most mostSurging of the last surgingTicks. Traffic that always comes in spikes would otherwise starve the background.
	mostSurging, surgingTicks = 0.25, 1000
)

// traffic is what a voter has lately executed. All execute the same, so each sees a surge by itself, several ticks before a report could show it.
type traffic struct {
	executed      uint64
	recent, usual float64 // commands in a tick
	surge         int     // ticks for which it still counts as one
	surging       float64 // the share of the ticks that did
}

// after returns the traffic a tick later. It is rule 8.
func (t traffic) after(c *Cluster) traffic {
	if !c.self().Serving || t.executed == 0 {
		return traffic{executed: c.Executed}
	}
	commands := float64(max(c.Executed, t.executed) - t.executed)
	t.executed = c.Executed
	t.recent += (commands - t.recent) / recentTicks
	t.usual += (commands - t.usual) / usualTicks
	t.surge = max(t.surge-1, 0)
	if t.recent > max(surgeFactor*t.usual, t.usual+leastSurge) && t.surging < mostSurging {
		t.surge = surgeTicks
	}
	t.surging += (float64(min(t.surge, 1)) - t.surging) / surgingTicks
	return t
}
