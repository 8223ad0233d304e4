package sim

import (
	"math/rand/v2"
	"testing"
	"time"

	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/release"
	"example.com/rulebook/internal/replica"
	"example.com/rulebook/internal/replica/consensus"
)

// The times are a twentieth of those of 100 million accounts. There, 4 GiB holds 180 s of the log at 600,000 commands a second.
func TestAWipedVoterCatchesUpUnderLoadWithOneCopy(t *testing.T) {
	t.Parallel()
	const second, logPerSecond = time.Second / 20, 3 << 10
	sizes := replica.Sizes{
		LogCache: 1 << 30, LogKept: 45 * logPerSecond, LogMost: 180 * logPerSecond, SnapshotEvery: 160 * second, Shortcut: 62 * second,
		MostShare: 1e5, // since the state here is tiny
	}
	for name, c := range map[string]struct{ copies, within time.Duration }{
		"at 300 MB a second": {75 * second, 480 * second},
		"at 100 MB a second": {220 * second, 900 * second},
	} {
		t.Run(name, func(t *testing.T) {
			s := &story{world: newWorld(rules(t), rand.New(rand.NewPCG(1, 0)), 7, tracer())}
			s.weather, s.censor = fairWeather, s.passes
			err := s.play(sizes, func() {
				s.call("open", args{Amount: accounts}, func() {})
				s.do("elect r1")
				s.settle("at the start")
				s.each(func(h *host) { h.snapshotsIn = 35 * second })
				s.trickle(line{hosts: s.machines[2:3], words: []string{"for", (400*second + c.within).String()}})
				s.runFor(400 * second)

				// A turn takes 64 batches at most, and 500 come in each second. So the load is 60% of what this voter can do.
				wiped := s.machines[7]
				wiped.executesIn = 64 * time.Second / 500 * 60 / 100
				wiped.snapshotsIn, wiped.copiesIn, wiped.loadsIn = 0, c.copies, 30*second
				s.do("wipe r7")
				began, before := s.now, s.stats["snapshot fetched"]
				caughtUp := s.runUntil(c.within, func() bool { return wiped.boot.replica.Index()+100 > s.machines[1].boot.replica.Index() })
				copies := s.stats["snapshot fetched"] - before
				if !caughtUp || copies != 1 {
					t.Errorf("after %d copies it is at index %d of %d", copies, wiped.boot.replica.Index(), s.machines[1].boot.replica.Index())
				}
				t.Logf("it took %d s at full size", (s.now-began)/second)
				wiped.executesIn = 0
				s.do(`until r7 says "serving"`)
				s.do("pay 3")
			})
			if err != nil {
				t.Fatal(err)
			}
		})
	}
}

func TestASnapshotThatASweepOvertakesIsGivenUpAndWrittenAfterIt(t *testing.T) {
	t.Parallel()
	withThreeVoters(t, nil, func(s *story) {
		r3 := s.machines[3]
		r3.sizes.Doubled, r3.sizes.SnapshotEvery, r3.snapshotsIn = 1, year, 20*time.Second
		s.do("relaunch r3")
		s.do(`until r3 says "serving"`)
		s.do("upgrade 2")
		before := r3.disk.meta
		r3.owesSnapshot = true
		s.runFor(100 * time.Millisecond)
		r3.owesSnapshot = false
		s.do("upgrade 3")
		s.runUntil(time.Minute, func() bool { return r3.disk.meta != before })
		if got := r3.disk.meta; got.Version != 3 || got.Unconverted != 0 {
			t.Errorf("its next snapshot is of version %d, with %d records to convert", got.Version, got.Unconverted)
		}
		if got := r3.boot.replica.Status(); got.State != status.Serving || len(got.Alarms) > 0 {
			t.Errorf("it is %s, with the alarms %q", got.State, got.Alarms)
		}
	})
}

// With small parts, an archiver 10 ms away could not keep up with 600,000 commands a second.
func TestAnArchiverThatIsBehindGetsLargerParts(t *testing.T) {
	t.Parallel()
	withThreeVoters(t, nil, func(s *story) {
		r := s.machines[1].boot.replica
		after := must(r.ReadLog(0, consensus.Position{})).Last
		for _, c := range []struct{ batches, least, most int }{{200, 240 << 10, 256 << 10}, {100, 1000 << 10, 1 << 20}} {
			for range c.batches {
				s.do("flood r1 1 of 4000 random")
				s.runFor(20 * time.Millisecond)
			}
			bytes := 0
			for _, b := range r.ReadReleased(after).Batches {
				bytes += len(b.Data)
			}
			if bytes < c.least || bytes > c.most {
				t.Errorf("a part of %d bytes, want %d to %d", bytes, c.least, c.most)
			}
		}
	})
}

func TestTheLogGrowsForALaggardOnlyWhereTheDiskHasRoom(t *testing.T) {
	t.Parallel()
	sizes := replica.Sizes{LogCache: 1 << 30, LogKept: 4 << 10, LogMost: 16 << 10, MostShare: 1e5, SnapshotEvery: 2 * time.Second, Shortcut: time.Hour}
	s := &story{world: newWorld(rules(t), rand.New(rand.NewPCG(1, 0)), 3, tracer())}
	s.weather, s.censor = fairWeather, s.passes
	err := s.play(sizes, func() {
		roomy, cramped, laggard := s.machines[1], s.machines[2], s.machines[3]
		cramped.cramped = true
		s.call("open", args{Amount: accounts}, func() {})
		s.do("elect r1")
		s.settle("at the start")
		laggard.snapshotsIn = 20 * time.Second // Whoever copies its old snapshot needs all the log.
		s.trickle(line{hosts: s.machines[1:2], words: []string{"for", "15s"}})
		s.runFor(15 * time.Second)
		lives := func(h *host) float64 {
			part := h.boot.replica.ReadReleased(consensus.Position{})
			return float64(part.Released-part.Base) / float64(part.Released) * 15 / 2
		}
		if lives(roomy) < 2.5 || lives(cramped) > 2 {
			t.Errorf("a disk with room keeps the log of %.1f snapshots' lives, and one without of %.1f", lives(roomy), lives(cramped))
		}
		laggard.snapshotsIn = 0
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestEveryOtherSnapshotYieldsToASweepUnlessTheLogIsLong(t *testing.T) {
	t.Parallel()
	writtenInASweep := func(logMost uint64) int {
		sizes, rules, written := replica.DefaultSizes(), *duesRules(), map[uint64]bool{}
		sizes.Doubled, sizes.SnapshotEvery, sizes.LogMost, rules.level = 1, 300*time.Millisecond, logMost, release.Highest
		w := newWorld(&rules, rand.New(rand.NewPCG(1, 1)), 3, tracer())
		w.weather, w.sweepRecords = fairWeather, 1
		err := w.play(sizes, func() {
			c, disk := club{w, t}, &w.machines[3].disk.meta
			c.runFor(3 * time.Second)
			c.join(joining{First: 1, Last: 1500, In: 1e9})
			c.do(c.gift())
			c.await("the job", time.Minute, func() bool {
				if disk.Unconverted > 0 {
					written[disk.Index] = true
				}
				return len(written) > 0 && disk.Unconverted == 0
			})
		})
		if err != nil {
			t.Fatal(err)
		}
		return len(written)
	}
	turns, taken := writtenInASweep(1), writtenInASweep(1<<30)
	if turns < 6 || taken < turns/2-1 || taken > turns/2+1 {
		t.Errorf("in a sweep of %d turns, it wrote %d snapshots", turns, taken)
	}
}

func TestAnIdleReplicaFindsThatItsSnapshotHasRottedAndWritesAnother(t *testing.T) {
	t.Parallel()
	withThreeVoters(t, nil, func(s *story) {
		r3, period := s.machines[3], replica.DefaultSizes().SnapshotEvery
		s.runFor(2 * period)
		before := r3.disk.meta
		s.do("damage-snapshot r3")
		if s.runFor(period + time.Second); r3.disk.damaged || r3.disk.meta.Position != before.Position {
			t.Errorf("a period later its snapshot is at %v, and was at %v. It is damaged: %v", r3.disk.meta.Position, before.Position, r3.disk.damaged)
		}
	})
}

// Connecting can take longer than hearing from everyone then does.
func TestAWipedVoterCopiesTheNewestSnapshotThoughItHearsAnOlderFirst(t *testing.T) {
	t.Parallel()
	withThreeVoters(t, []string{"pay 3", "snapshot r1", "trickle r1 for 4s", "wait 4s", "snapshot r2"}, func(s *story) {
		older, newer, wiped := s.machines[1], s.machines[2], s.machines[3]
		s.do("part r3")
		s.do("wipe r3")
		s.do("wait 1s")
		s.cut[1], s.cut[3] = 0, 1<<2
		s.do("wait 300ms")
		s.do("heal")
		s.runUntil(time.Minute, func() bool { return wiped.disk.meta.Index != 0 })
		if got := wiped.disk.meta.Index; got != newer.disk.meta.Index || got <= older.disk.meta.Index {
			t.Errorf("it copied the snapshot of batch %d, where r1 has %d and r2 has %d", got, older.disk.meta.Index, newer.disk.meta.Index)
		}
	})
}
