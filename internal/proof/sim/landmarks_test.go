package sim

import (
	"slices"
	"testing"

	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/replica"
)

func TestEveryReplicaKeepsTheHashAtWhichAnOverrideBegan(t *testing.T) {
	t.Parallel()
	withThreeVoters(t, []string{"pay 3", "wait 1s"}, func(s *story) {
		released := func(h *host) replica.ReleasedLog { return h.boot.replica.ReportArchive(replica.ArchiveReport{}) }
		before := released(s.machines[1]).Hash
		for _, s.place = range []string{
			"crash all", "start r1 r2", "wait 1s", "vouch r1 r2", "start r3", "pay 3", "snapshot all", "wait 1s",
			"stop all", "start all", `until all say "serving"`, "stop r3", "wipe r3", "start r3", `until all say "serving"`,
		} {
			s.do(s.place)
		}
		for _, h := range s.machines[1:4] {
			if marks := released(h).Landmarks; !slices.ContainsFunc(marks, func(l machine.Landmark) bool { return l.Chain == before }) {
				t.Errorf("voter %d has the landmarks %v", h.voter, marks)
			}
		}
	})
}
