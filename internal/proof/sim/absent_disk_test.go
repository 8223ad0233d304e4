package sim

import (
	"testing"
	"time"

	"example.com/rulebook/api/protocol"
)

// No boot that is running has heard how much room the absent voter had left.
func TestACeilingOutlastsARestartOfAllButTheShortVoter(t *testing.T) {
	inClub(t, func(c club) {
		volumes, small := c.mountVolumes(), c.machines[c.lastLeader%3+1]
		c.join(joining{First: 1, Last: 200, In: 1e9})
		volumes[small] = volumeOf(small, 1<<20, 95)
		c.runFor(2 * time.Second)
		for voter := 1; voter <= 3; voter++ {
			if h := c.machines[voter]; h == small {
				h.crash()
			} else {
				h.stop()
				h.start()
			}
		}
		c.runFor(25 * time.Second)
		if got := c.refusal(joining{First: 1000, Last: 1009, In: 1e9}.call()); got != protocol.StateFull {
			t.Errorf("new records get %q", got)
		}
		c.runFor(10 * time.Second)
		if got := c.refusal(joining{First: 1000, Last: 1009, In: 1e9}.call()); got != "" {
			t.Errorf("after half a minute, new records get %q", got)
		}
	})
}
