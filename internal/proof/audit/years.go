package main

import (
	"fmt"
	"slices"
	"time"
)

// warmBy is the earliest upgrade with which the second stretch may end. Memory rises for some forty, while their modules fill the log's cache.
const warmBy = 60

// stretch is a tenth of a long run of upgrades, or the first and longer part of a short one. Memory and disk are means over its replicas and upgrades.
type stretch struct {
	from, to     time.Duration
	upgrades     int
	memory, disk float64 // MiB
	p50, p99     time.Duration
}

// upgradeForYears runs upgrades back to back, one in ten with a rewrite, and requires a level cost.
func (a *audit) upgradeForYears(count int) {
	stretches, done := make([]stretch, 10), 0
	for i := range stretches {
		s := &stretches[i]
		s.from, s.upgrades = a.now(), max(count/10, 1)
		if i == 0 {
			s.upgrades = max(s.upgrades, warmBy-s.upgrades)
		}
		for n := range s.upgrades {
			a.upgrade(int64(n % 10 / 9))
			for _, r := range a.replicas {
				memory, disk := r.Usage().RSS, r.DiskBytes()
				s.memory += float64(memory) / float64(len(a.replicas)*s.upgrades<<20)
				s.disk += float64(disk) / float64(len(a.replicas)*s.upgrades<<20)
			}
		}
		s.to, done = a.now(), done+s.upgrades
		a.measure(s)
		fmt.Printf("STRETCH upgrades %3d: %v each, p50 %v, p99 %v, memory %.0f MiB, disk %.0f MiB\n", done,
			((s.to - s.from) / time.Duration(s.upgrades)).Round(time.Millisecond), s.p50, s.p99, s.memory, s.disk)
	}
	// The first stretch is warming up. A module may be held twice in memory, for the garbage
	// collector, and three times on disk: in the log and in two snapshots.
	early, late := stretches[1], stretches[9]
	retained := float64(8*late.upgrades*len(a.template)) / (1 << 20)
	fmt.Printf("the modules retained between the second stretch and the last: %.0f MiB\n", retained)
	if late.memory > 1.25*early.memory+2*retained {
		a.fail("level", "memory grew from %.0f to %.0f MiB", early.memory, late.memory)
	}
	if late.disk > 1.25*early.disk+3*retained {
		a.fail("level", "disk grew from %.0f to %.0f MiB", early.disk, late.disk)
	}
	if late.p50 > 3*early.p50+20*time.Millisecond || late.p99 > 3*early.p99+200*time.Millisecond {
		a.fail("level", "waits grew from %+v to %+v", early, late)
	}
	// A snapshot with every module must still travel, and load.
	from := a.now()
	a.takeBackup()
	a.kill(5, 6)
	a.wipe(6)
	a.start(5, 6)
	a.mustRecover("a restart and a wipe")
	a.say("a backup, a restart and a wipe took %v", a.now()-from)
}

func (a *audit) measure(s *stretch) {
	a.mu.Lock()
	defer a.mu.Unlock()
	var waits []time.Duration
	for _, c := range a.history.Commands {
		if len(c.Attempts) > 0 && c.Attempts[0].Ended > s.from {
			waits = append(waits, (c.Attempts[0].Ended - c.Attempts[0].Sent).Round(100*time.Microsecond))
		}
	}
	slices.Sort(waits)
	s.p50, s.p99 = waits[len(waits)/2], waits[len(waits)*99/100]
}
