package replica

import (
	"testing"
	"time"

	"example.com/rulebook/api/status"
)

func TestAnArchiveThatCannotBeginNeverSeemsUpToDate(t *testing.T) {
	var as archives
	for _, at := range []time.Duration{time.Hour, time.Hour + time.Minute} {
		as.note(ArchiveReport{Name: "vault", AlarmAfter: time.Second, Trouble: "read-only file system"}, at)
	}
	var trying, gone status.Status
	as.describe(&trying, time.Hour+time.Minute)
	as.describe(&gone, time.Hour+2*time.Minute)
	if len(trying.Archives) != 1 || trying.ArchiveLag() != 60 {
		t.Errorf("after a minute of trying, the archives are %+v", trying.Archives)
	}
	if len(gone.Archives) != 0 || len(gone.Alarms) != 1 {
		t.Errorf("once its archiver has gone, the archives are %+v, and the alarms %q", gone.Archives, gone.Alarms)
	}
}

func TestTheLagTakesInAnArchiveThatIsKnownByHearsay(t *testing.T) {
	var as archives
	as.note(ArchiveReport{Name: "folder", Time: int64(99 * time.Second)}, 0)
	as.overhear(archive{ArchiveReport: ArchiveReport{Name: "bucket", Time: int64(10 * time.Second)}}, 0)
	s := status.Status{Time: time.Unix(100, 0)}
	if as.describe(&s, 0); s.ArchiveLag() != 90 {
		t.Errorf("the lag is %v s", s.ArchiveLag())
	}
}
