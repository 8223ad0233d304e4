package state

import (
	"testing"
	"time"

	"example.com/rulebook/internal/replica/consensus"
)

var largeMachine = Sizes{SnapshotEvery: 10 * time.Second, Restart: 90 * time.Second, SnapshotRate: 40 << 20, LoadRate: 1000 << 20}

func TestThePeriodFollowsTheStateAndTheTraffic(t *testing.T) {
	for _, c := range []struct {
		name                string
		size                uint64
		voters              int
		busy, writing, want time.Duration // in percent, and in seconds
	}{
		{"tiny and busy", 1e6, 1, 100, 0, 10},
		{"5 million accounts", 1.8e9, 7, 100, 5, 40},
		{"30 million", 10e9, 7, 30, 29, 160},
		{"30 million, where a third voter would be writing", 10e9, 7, 100, 29, 160},
		{"100 million and quiet", 32e9, 7, 5, 35, 640},
		{"100 million and busy", 32e9, 7, 50, 35, 160},
		{"100 million on one voter", 32e9, 1, 25, 35, 160},
		{"100 million on one busy voter", 32e9, 1, 50, 35, 80},
		{"100 million on a slow disk", 32e9, 1, 100, 150, 320},
	} {
		b := backlog{age: 10 * time.Second, work: c.busy * time.Second / 10, writing: c.writing * time.Second}
		got := largeMachine.period(c.size, c.voters, b, func(period time.Duration) time.Duration { return period - b.age })
		if got != c.want*time.Second {
			t.Errorf("%s: a period of %v, want %v", c.name, got, c.want*time.Second)
		}
	}
}

// A change of the period moves the turns, which must not put a snapshot off.
func TestARestartStaysShortWhereverTheTurnsFall(t *testing.T) {
	const size, writing = 32e9, 35 * time.Second
	for start := time.Hour; start < time.Hour+640*time.Second; start += 37 * time.Second {
		b := backlog{writing: writing}
		for tick := range int(20 * time.Minute / consensus.TickInterval) {
			now := start + time.Duration(tick)*consensus.TickInterval
			untilTurn := func(period time.Duration) time.Duration { return period - (now-period*2/3)%period }
			b.tick(tick%4 == 3)
			if untilTurn(largeMachine.period(size, 3, b, untilTurn)) <= consensus.TickInterval {
				b = backlog{writing: writing}
			}
			if restart := largeMachine.loading(size) + b.work + writing/4; restart > largeMachine.Restart {
				t.Fatalf("%v after a start at %v, a restart would take %v", now-start, start, restart)
			}
		}
	}
}
