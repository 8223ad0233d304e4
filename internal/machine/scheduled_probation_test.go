package machine

import (
	"strings"
	"testing"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/api/voters"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/release"
)

func played(t *testing.T, script string) (*lifecycle.Catalog, string) {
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

// Promise 57. Reads are resent without an id, so the previous rules could run one twice, as a write. They can never return.
func TestRulesThatMakeAMethodReadOnlyGetNoProbation(t *testing.T) {
	for _, when := range []string{"", " at=1s"} {
		c, said := played(t, "start whole level=4\nupgrade looking window=5 allowed=0"+when)
		if c.Active().Number != 1 || c.Schedule != nil || !strings.Contains(said, "refused "+protocol.CannotRollBack) {
			t.Errorf("with a probation, the upgrade was not refused:%s", said)
		}
	}
	if c, said := played(t, "start whole level=4\nupgrade looking window=0"); c.Active().Number != 2 {
		t.Errorf("without a probation, the upgrade did not happen:%s", said)
	}
}

func TestLevel2ReplaysARepairThatLapsedWithItsMigration(t *testing.T) {
	c, said := played(t, `start whole level=2
		call set key=a
		upgrade tenths
		upgrade fixed repair at=1s
		sweep
		wait 1s
		ping`)
	if c.Schedule == nil || c.Schedule.Lapsed != protocol.NothingToRepair {
		t.Errorf("the schedule is %+v:%s", c.Schedule, said)
	}
}

// Promise 59. To activate without the votes could halt a majority, so calls are refused meanwhile.
func TestAScheduleWaitsForNoVote(t *testing.T) {
	wantOnSchedule(t, `start whole level=3
		stage fee
		ready fee voter=1
		ready fee voter=2
		activate fee at=1s
		ready fee voter=2 incapable refusal=it~needs~host~level~2`)
}

// Voter 3 is dead, so voter 2 must attest every answer, and cannot run the new version. Calls are held for a while. Then
// they run the old version, and say so, until a majority is ready.
func TestAScheduleThatNoMajorityCanRunLetsTheOldVersionServe(t *testing.T) {
	c, said := played(t, `start whole level=3
		stage fee
		ready fee voter=1
		ready fee voter=2
		activate fee at=1s
		ready fee voter=2 incapable refusal=it~needs~host~level~2
		wait 1s
		call add key=b amount=5
		wait 30s
		call add key=b amount=5
		ready fee voter=3
		call add key=b amount=5`)
	for _, want := range []string{"version=1 time=1s refused not_ready (retryable)", `version=1 time=31s ok {"balance":5`, "version=2 time=31s ok"} {
		if !strings.Contains(said, want) || c.Schedule != nil {
			t.Errorf("want %s, and no schedule left:%s", want, said)
		}
	}
}

// No voter has declined, so the votes will come from any majority that serves, however late that is.
func TestAScheduleHoldsCallsUntilANewVoterHasVoted(t *testing.T) {
	m := start(t, Genesis{Voters: 1, Level: release.Mended, Module: variant(t, "whole")}, Options{})
	defer m.Close()
	chunks := chunksOf(variant(t, "fee"))
	hash := moduleOf(chunks)
	keyed := call(t, m, "add", `{"key": "a", "amount": 1}`)
	keyed.ID, keyed.Life = command.ID{1}, 2*3600*second
	two := voters.List{Revision: voters.Revision{Changes: 1}, Members: []voters.Member{{Name: "a"}, {Name: "b"}}}
	apply(t, m, append(chunks, keyed, command.Command{Body: command.Ready{Module: hash, Voter: 1}}, command.Command{Body: command.Activate{Module: hash, Replaces: 1, At: second}}, command.Command{Body: command.SetVoters{Voters: two}})...)
	add := call(t, m, "add", `{"key": "b", "amount": 100}`)
	if r := toldOf(t, m, second-1, add); r.Outcome != OK {
		t.Errorf("before its time, a call got %+v", r)
	}
	if r := toldOf(t, m, 3600*second, add); r.Reason != protocol.NotReady || !r.Retryable {
		t.Errorf("after its time, a call got %+v", r)
	}
	if r := receiptOf(t, m, keyed); r.Outcome != OK {
		t.Errorf("a resend got %+v", r)
	}
	apply(t, m, command.Command{Body: command.Ready{Module: hash, Voter: 2}})
	if r := receiptOf(t, m, add); r.Outcome != OK || r.Version != 2 {
		t.Errorf("after the vote, a call got %+v", r)
	}
}

// The newcomer may be dead, and in no quorum yet.
func TestAScheduleHoldsNoCallForEverForAPromotion(t *testing.T) {
	m := start(t, Genesis{Voters: 1, Level: release.Mended, Module: variant(t, "whole")}, Options{})
	defer m.Close()
	chunks := chunksOf(variant(t, "fee"))
	hash := moduleOf(chunks)
	two := voters.List{
		Revision: voters.Revision{Changes: 1}, Members: []voters.Member{{Name: "a"}, {Name: "b", Stage: voters.Promoting}},
		Orders: []voters.Order{{Step: voters.Promote, Name: "b"}},
	}
	apply(t, m, append(chunks, command.Command{Body: command.Ready{Module: hash, Voter: 1}}, command.Command{Body: command.Activate{Module: hash, Replaces: 1, At: second}}, command.Command{Body: command.SetVoters{Voters: two}})...)
	add := call(t, m, "add", `{"key": "b", "amount": 100}`)
	if held, late := toldOf(t, m, second, add), toldOf(t, m, second+int64(lifecycle.LongestHold), add); held.Reason != protocol.NotReady || late.Outcome != OK {
		t.Errorf("the calls got %+v and %+v", held, late)
	}
}

// Promise 59. The new rules could not read the records that are two layouts old, so they are not scheduled.
func TestAScheduleWaitsForNoMigration(t *testing.T) {
	wantOnSchedule(t, `start whole level=3
		call set key=a
		upgrade tenths
		upgrade hundredths at=1s`)
}

func TestLevel2ReplaysAScheduleThatWaitedForAMigration(t *testing.T) {
	c, said := played(t, `start whole level=2
		call set key=a
		upgrade tenths
		upgrade hundredths at=1s
		wait 1s
		ping`)
	if c.Active().Number != 2 || !c.ScheduleAwaitsMigration() {
		t.Errorf("version %d is active, and the schedule is %+v:%s", c.Active().Number, c.Schedule, said)
	}
}

// wantOnSchedule plays a script that schedules an upgrade for 1s, and then makes a call at that time.
func wantOnSchedule(t *testing.T, script string) {
	c, said := played(t, script+"\nwait 1s\ncall set key=b")
	if last := strings.Fields(said[strings.LastIndex(said, "index="):]); c.Schedule != nil && last[3] == "ok" {
		t.Errorf("version %d ran a call at the scheduled time:%s", c.Active().Number, said)
	}
}
