package replica

import (
	"math"
	"strings"
	"testing"
	"time"

	"example.com/rulebook/api/status"
)

func TestAnArchiveHoldsTheLogUntilItIsRetired(t *testing.T) {
	const second = int64(time.Second)
	var as archives
	alarms := func(at int64) string {
		s := status.Status{Time: time.Unix(0, at)}
		as.describe(&s, time.Minute)
		return strings.Join(s.Alarms, "\n")
	}
	as.note(ArchiveReport{Name: "vault", Batch: 90, Time: 9 * second, AlarmAfter: 10 * time.Second}, 0)
	as.note(ArchiveReport{Name: "vault", Batch: 70, Time: 7 * second, AlarmAfter: 10 * time.Second}, 0) // from a second archiver
	as.note(ArchiveReport{Name: "other", Batch: 95, Time: 9 * second, AlarmAfter: time.Hour}, time.Minute)
	for base, want := range map[uint64]uint64{90: 90, 91: 95, 96: math.MaxUint64} {
		if got := as.wanted(base); got != want {
			t.Errorf("of a log after batch %d, the archives want %d, and not %d", base, got, want)
		}
	}
	if early, late := alarms(19*second), alarms(20*second); early != "" || !strings.HasPrefix(late, "the archive vault is over 10s behind") {
		t.Errorf("the alarms are %q, and then %q", early, late)
	}
	if got := as.current(1000 * time.Hour).wanted(0); got != 90 {
		t.Errorf("weeks later the archives want batch %d", got)
	}
}

func TestAnOldTroubleDoesNotHideThatAnArchiverHasGone(t *testing.T) {
	var as archives
	as.note(ArchiveReport{Name: "vault", Time: 1, AlarmAfter: time.Second, Trouble: "no replica serves"}, time.Hour)
	for silence, advised := range map[time.Duration]bool{time.Second: false, time.Minute: true} {
		s := status.Status{Time: time.Unix(100, 0)}
		as.describe(&s, time.Hour+silence)
		if alarm := s.Alarms[0]; !strings.Contains(alarm, "no replica serves") || strings.Contains(alarm, "check that `rulebook archive` runs") != advised {
			t.Errorf("after a silence of %v, the alarm is: %s", silence, alarm)
		}
	}
}

func TestARecalledArchiveHoldsTheLogAfterItsPositionUntilItsArchiverHasLooked(t *testing.T) {
	as := recall([]ArchiveReport{{Name: "vault", ID: "real", Batch: 10, Time: 1}})
	for _, step := range []struct {
		report ArchiveReport
		want   uint64
	}{
		{ArchiveReport{Name: "vault", Trouble: "it is not mounted"}, 10},
		{ArchiveReport{Name: "vault", ID: "another", Batch: 99, Time: 3}, 10},
		{ArchiveReport{Name: "vault", ID: "real", Batch: 60, Time: 2}, 60},
	} {
		if as.note(step.report, 0); as.wanted(50) != step.want {
			t.Errorf("after %+v, the archives want batch %d", step.report, as.wanted(50))
		}
	}
}

// An archiver reports no id until it has read the archive's.
func TestAnArchiveIsTheSameOnceItsArchiverIsUpgraded(t *testing.T) {
	var as archives
	as.note(ArchiveReport{Name: "vault", Batch: 10, Time: 1}, 0)
	as.note(ArchiveReport{Name: "vault", Level: 3}, time.Minute)
	as.note(ArchiveReport{Name: "vault", Level: 3, ID: "real", Batch: 20, Time: 2}, time.Minute)
	if len(as) != 1 || as.wanted(0) != 20 {
		t.Errorf("the archives are %+v", as)
	}
}

func TestAStatusSaysHowMuchOfAnArchivesBacklogTheLogLacks(t *testing.T) {
	as := archives{{ArchiveReport: ArchiveReport{Name: "vault", Batch: 100, Time: 1}}}
	for base, want := range map[uint64]uint64{40: 0, 100: 0, 130: 30} {
		var s status.Status
		as.describe(&s, 0)
		if as.countTrimmed(s.Archives, base); s.Archives[0].Trimmed != want {
			t.Errorf("with a log after batch %d, got %d", base, s.Archives[0].Trimmed)
		}
	}
}

func TestANameThatStoppedEarlierIsNoSuccessor(t *testing.T) {
	var as archives
	as.note(ArchiveReport{Name: "vault", By: "first", Batch: 10, Time: 10, Lasting: true}, 0)
	as.note(ArchiveReport{Name: "vault", By: "second", Batch: 90, Time: 90, Lasting: true}, 0)
	if as[1].revoked = true; !as.awaitsSuccessor(as[1]) {
		t.Error("the log after batch 90 is let go, on the word of a name that stopped at 10")
	}
	if as.note(ArchiveReport{Name: "vault", By: "first", Batch: 90, Time: 95, Lasting: true}, 0); as.awaitsSuccessor(as[1]) {
		t.Error("a name that has taken the archive up again is no successor")
	}
}

func TestAnArchiveThatAnotherNameKeepsUpIsNotBehind(t *testing.T) {
	var as archives
	as.note(ArchiveReport{Name: "vault", By: "operator", Level: 6, Batch: 10, Time: 1, AlarmAfter: 10 * time.Second}, 0)
	as.note(ArchiveReport{Name: "vault", By: "archiver", Level: 7, Batch: 90, Time: int64(time.Minute), AlarmAfter: 10 * time.Second}, time.Minute)
	for at, behind := range map[time.Duration]bool{time.Minute: false, time.Hour: true} {
		s := status.Status{Time: time.Unix(0, int64(at))}
		as.describe(&s, at)
		alarms := strings.Join(s.Alarms, "\n")
		if strings.Contains(alarms, "behind") != behind || !strings.Contains(alarms, "still kept for operator") {
			t.Errorf("after %v, the alarms are %q", at, alarms)
		}
		if shown := s.Archives[0]; len(s.Archives) != 1 || shown.LagSeconds != (at-time.Minute).Seconds() || shown.Level != 7 {
			t.Errorf("after %v, it shows %+v", at, s.Archives)
		}
	}
	if wanted := as.wanted(0); wanted != 10 {
		t.Errorf("another name's word has let the log go through batch %d", wanted)
	}
}
