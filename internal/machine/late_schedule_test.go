package machine

import (
	"strings"
	"testing"

	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/machine/lifecycle"
)

// A restore makes the new voters ready, so it ends a schedule's wait. The version must not get the timers of a time at which calls ran the old one.
func TestARestoreKeepsAScheduleLate(t *testing.T) {
	t.Run("with other voters", func(t *testing.T) { restoreALateSchedule(t, 1) })
	t.Run("with the same voters, whose votes stay", func(t *testing.T) { restoreALateSchedule(t, 3) })
}

func restoreALateSchedule(t *testing.T, voters int) {
	for seconds, want := range map[int64]string{
		20: "ok balance=-10 tick=60 lines=3", // calls were still held, so all five ticks cost 2
		40: "ok balance=-5 tick=60 lines=3",
	} {
		g := plotGenesis(t)
		g.Voters = 3
		s := &showing{t: t, m: start(t, g, Options{}), lines: map[string][]string{}}
		defer s.m.Close()
		for _, line := range []string{"open seen tick=10", "open idle tick=10", "upgrade b11x at=10", "vote voter=1 refusal=no"} {
			s.run(strings.Fields(line))
		}
		s.now = seconds * second
		s.run(words{"look", "seen"})

		s.m = restore(t, save(t, s.m.Snapshot()), Options{Loader: new(loader)})
		defer s.m.Close()
		if err := s.m.Refound(voters); err != nil {
			t.Fatal(err)
		}
		if voters == g.Voters {
			s.run(words{"vote", "voter=1"})
		}
		s.now = 50 * second
		for _, key := range []string{"seen", "idle"} {
			if got := s.run(words{"look", key}); got != want {
				t.Errorf("restored at %d s, %s is %q, not %q", seconds, key, got, want)
			}
		}
	}
}

// The schedule was accepted on the votes of earlier processes, which their successors were just withdrawing.
func TestAScheduleWaitsForWithdrawnVotes(t *testing.T) {
	for level, want := range map[int]uint32{5: 1, 6: 2} {
		m, chunks := startAt(t, level), chunksOf(variant(t, "dearer"))
		module, at := moduleOf(chunks), m.Time()+second
		ready := command.Command{Body: command.Ready{Module: module, Voter: 1}}
		withdrawal := command.Command{Body: command.Ready{Module: module, Voter: 1, Incapable: true, Refusal: lifecycle.Withdrawn.Refusal}}
		apply(t, m, append(chunks, ready, command.Command{Body: command.Activate{Module: module, Replaces: 1, At: at}}, withdrawal)...)
		late := at + int64(2*lifecycle.LongestHold)
		if err := m.Apply(late, encodeAll([]command.Command{{Body: command.Ping{}}}), nil); err != nil {
			t.Fatal(err)
		}
		if holds := m.Catalog().Holds(late); holds != (level == 6) {
			t.Errorf("at level %d, calls are held: %v, and the schedule is %+v", level, holds, m.Catalog().Schedule)
		}
		if apply(t, m, ready, command.Command{Body: command.Ping{}}); m.Catalog().Active().Number != want {
			t.Errorf("at level %d, version %d is active", level, m.Catalog().Active().Number)
		}
	}
}
