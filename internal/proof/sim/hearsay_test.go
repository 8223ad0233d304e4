package sim

import (
	"testing"
	"time"

	"example.com/rulebook/internal/replica"
)

func TestARetiredArchiveIsNotLearntAgain(t *testing.T) {
	t.Parallel()
	withThreeVoters(t, []string{"pay 3", "snapshot all", "archive r1", "wait 1s"}, func(s *story) {
		for _, h := range s.machines[1:4] {
			if !h.boot.replica.RetireArchive("archive") {
				t.Errorf("%s did not know of the archive", h.name())
			}
			s.runFor(time.Second)
		}
		for _, h := range s.machines[1:4] {
			if known := h.boot.replica.Archives(); known != nil {
				t.Errorf("%s still knows of %+v", h.name(), known)
			}
		}
	})
}

// Otherwise a voter that the archiver cannot reach would keep ever more log, and raise a false alarm.
func TestAVoterFollowsAnArchiveThatReportsToOthers(t *testing.T) {
	t.Parallel()
	withThreeVoters(t, []string{"pay 3", "snapshot all", "archive r1", "wait 1s", "pay 3", "archive r1", "wait 1s"}, func(s *story) {
		r2 := s.machines[2].boot.replica
		if known := r2.Archives(); len(known) != 1 || known[0].Batch != s.archived.Index || !known[0].Hearsay {
			t.Errorf("the archive ends at batch %d, and r2 believes %+v", s.archived.Index, known)
		}
		if s.do("archive r2"); r2.Archives()[0].Hearsay {
			t.Error("the archiver's own report counts as hearsay")
		}
	})
}

func TestALearnersKeyCannotTellOfAnArchive(t *testing.T) {
	t.Parallel()
	withThreeVoters(t, withALearner, func(s *story) {
		s.machines[4].boot.replica.ReportArchive(replica.ArchiveReport{Name: "nowhere", Batch: 1, Time: 1})
		if s.runFor(2 * time.Second); s.machines[1].boot.replica.Archives() != nil {
			t.Error("r1 has taken a learner's word")
		}
	})
}
