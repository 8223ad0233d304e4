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

// Each voter goes by its own backlog, so they shorten and lengthen their periods at different times.
func TestTurnsStayApartWhileVotersDisagreeOnThePeriod(t *testing.T) {
	for _, voters := range []int{3, 5, 7, 9} {
		for _, busy := range []int{15, 30, 100} {
			for burstAt := 700; burstAt < 1340; burstAt += 160 {
				if atOnce, gap := turnsAroundABurst(voters, busy, burstAt); atOnce > 2 || gap < 70*time.Second {
					t.Errorf("of %d voters, %d%% busy from %d s, %d wrote at once, and one began twice within %v", voters, busy, burstAt, atOnce, gap)
				}
			}
		}
	}
}

// turnsAroundABurst returns the most voters that write at once, and the least time between two snapshots of one.
func turnsAroundABurst(voters, busy, burstAt int) (atOnce int, gap time.Duration) {
	const size, writing = 32e9, 35 * time.Second
	var elapsed time.Duration
	all, began := make([]Snapshots, voters), map[int]time.Duration{}
	for i := range all {
		all[i].backlog.writing, began[i] = writing, -time.Hour
		all[i].cfg = &Config{
			Sizes: largeMachine, Now: func() time.Time { return time.Unix(1e9, 0).Add(elapsed) },
			Turn: func(period time.Duration) time.Duration { return Turn(i+1, voters, largeMachine.SnapshotEvery, period) },
		}
	}
	gap = time.Hour
	for second := range burstAt + 2000 {
		elapsed += time.Second
		writers := 0
		for i := range all {
			s := &all[i]
			s.backlog.age += time.Second
			if second >= burstAt && second < burstAt+1000 {
				s.backlog.work += time.Duration(busy) * time.Second / 100
			}
			if elapsed-began[i] >= writing && s.turnHasCome(size, voters, elapsed) {
				gap = min(gap, elapsed-began[i])
				s.backlog, began[i] = backlog{writing: writing}, elapsed
			}
			if elapsed-began[i] < writing {
				writers++
			}
		}
		atOnce = max(atOnce, writers)
	}
	return atOnce, gap
}

func TestOnlyAStateThatRestartsQuicklyYieldsToASweep(t *testing.T) {
	sizes := largeMachine
	sizes.Doubled = 256 << 20
	for _, c := range []struct {
		name          string
		size          uint64
		work, writing time.Duration // in seconds
		want          bool
	}{
		{"tiny", 1e6, 1, 0, false},
		{"5 million accounts", 1.5e9, 10, 5, true},
		{"5 million, long after the last snapshot", 1.5e9, 70, 5, false},
		{"5 million on a slow disk", 1.5e9, 10, 60, false},
		{"30 million", 10e9, 0, 29, false},
	} {
		b := backlog{work: c.work * time.Second, writing: c.writing * time.Second}
		if got := sizes.yieldsToSweep(c.size, b); got != c.want {
			t.Errorf("%s: got %v", c.name, got)
		}
	}
}
