package machine

import (
	"strings"
	"testing"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/proof/known"
)

func played(t *testing.T, script string) (*Catalog, string) {
	s := &story{t: t, loader: loader{cannot: map[protocol.Hash]bool{}}, names: map[protocol.Hash]string{}}
	said := s.play(script)
	defer s.m.Close()
	return s.m.Catalog(), said
}

// Promise 59. The conversion of the rules that failed goes on as it did, and is still suspect.
func TestAScheduleOutlastsAFailedProbationThatKeepsItsVersion(t *testing.T) {
	c, said := played(t, `start whole level=3
		call add key=a amount=1
		call add key=b amount=1
		upgrade tenths window=10 allowed=0
		upgrade fixed at=1s
		call crash key=a amount=1
		wait 1s
		call get key=a`)
	if c.Active().Number != 3 || !c.ConversionIsSuspect() {
		t.Errorf("version %d is active, and the migration is %+v:%s", c.Active().Number, c.Migration, said)
	}
}

func TestAConversionThatWasAcceptedStaysSo(t *testing.T) {
	c, said := played(t, `start whole level=3
		call add key=a amount=1
		call add key=b amount=1
		upgrade tenths window=10 allowed=0
		upgrade fixed at=1s
		call crash key=a amount=1
		wait 1s
		resume
		pause`)
	if c.Active().Number != 3 || !c.Migration.Paused || c.ConversionIsSuspect() {
		t.Errorf("version %d is active, and the conversion is suspect again:%s", c.Active().Number, said)
	}
}

// Promise 57. But reads are resent without an id, so the previous rules could run one twice, as a write.
func TestRulesThatMadeAMethodReadOnlyAreRolledBack(t *testing.T) {
	if known.Bug(t, `the rules that failed are still active`) {
		return
	}
	c, said := played(t, `start whole level=3
		upgrade looking window=5 allowed=0
		call add key=ada`)
	if c.Active().Probation.Verdict == protocol.ProbationFailed {
		t.Errorf("the rules that failed are still active:%s", said)
	}
}

func TestAScheduledRepairOutlastsItsMigrationAtLevel2(t *testing.T) {
	if known.Bug(t, `lapsed as nothing_to_repair`) {
		return
	}
	c, said := played(t, `start whole level=2
		call set key=a
		upgrade tenths
		upgrade fixed repair at=1s
		sweep
		wait 1s
		ping`)
	if c.Schedule != nil {
		t.Errorf("it lapsed as %s:%s", c.Schedule.Lapsed, said)
	}
}

// Promise 59. To activate without the votes could halt a majority, and to refuse calls meanwhile would stop the service.
func TestAScheduleWaitsForNoVote(t *testing.T) {
	if known.Bug(t, `version 1 ran a call at the scheduled time`) {
		return
	}
	wantOnSchedule(t, `start whole level=3
		stage fee
		ready fee voter=1
		ready fee voter=2
		activate fee at=1s
		ready fee voter=2 incapable refusal=it~needs~host~level~2`)
}

// Promise 59. The new rules could not read the records that are two layouts old.
func TestAScheduleWaitsForNoMigration(t *testing.T) {
	if known.Bug(t, `version 2 ran a call at the scheduled time`) {
		return
	}
	wantOnSchedule(t, `start whole level=3
		call set key=a
		upgrade tenths
		upgrade hundredths at=1s`)
}

// wantOnSchedule plays a script that schedules an upgrade for 1s, and then makes a call at that time.
func wantOnSchedule(t *testing.T, script string) {
	c, said := played(t, script+"\nwait 1s\ncall set key=b")
	if last := strings.Fields(said[strings.LastIndex(said, "index="):]); c.Schedule != nil && last[3] == "ok" {
		t.Errorf("version %d ran a call at the scheduled time:%s", c.Active().Number, said)
	}
}
