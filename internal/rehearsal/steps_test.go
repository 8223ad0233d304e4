package rehearsal

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"testing"

	"example.com/rulebook/api/plan"
	"example.com/rulebook/api/protocol"
	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/machine/settings"
	"example.com/rulebook/internal/release"
)

const (
	day     = 86_400_000 // in milliseconds
	oneCall = "the replicas remember only the last 1 of the active version's calls"
)

func plansModule(version string) []byte {
	return moduleIn("../../cmd/rulebook/testdata/plans/" + version)
}

// subscribers returns a ledger with an account for each region, named after it, whose first renewal is so many milliseconds away.
func subscribers(t *testing.T, in int64, regions ...string) *ledger {
	l := emptyLedger(t, machine.Genesis{Module: plansModule("v1"), Level: int(release.Entries)}, machine.Options{}, 1<<20)
	for _, region := range regions {
		l.apply(l.call("open", `{"account": %q, "region": %[1]q, "in": %d}`, region, in))
	}
	l.memory.Forget(l.Machine)
	return l
}

func (l *ledger) rehearse(t *testing.T, version string, r Request) *plan.Plan {
	return l.rehearseModule(t, plansModule(version), r)
}

func (l *ledger) rehearseModule(t *testing.T, module []byte, r Request) *plan.Plan {
	return plan.Judge([]*plan.Plan{ofWhatWasTried(l.wholeAccount(t, module, r))})
}

// ofWhatWasTried spares a test the calls of every method: see TestAMethodThatNoCallUsedIsNoPass.
func ofWhatWasTried(account *plan.Plan) *plan.Plan {
	if account.Commands.Uncalled = nil; account.Timers != nil {
		account.Timers.Unset = nil
	}
	return account
}

func (l *ledger) wholeAccount(t *testing.T, module []byte, r Request) *plan.Plan {
	r.Module, r.Replaces = l.stageModule(module), l.Catalog().Active().Number
	participant, since := l.participant(t)
	r.Since = since
	account := must(participant.Run(r))
	if !r.Interpret {
		account.Replicas[0].Interpreted = new(plan.Interpreted) // which spares a warning
	}
	return account
}

func wantText(t *testing.T, got any, want ...string) {
	t.Helper()
	if text := strings.Join(want, "\n"); fmt.Sprint(got) != text {
		t.Errorf("got\n%v\nwant\n%s", got, text)
	}
}

func TestStepMeetsRehearsal(t *testing.T) {
	l := subscribers(t, 2*day, "north", "atlantis", "lemuria")
	l.apply(l.call("pay", `{"account": "north", "amount": 30}`))
	p := l.rehearse(t, "dearer", Request{Interpret: true})
	// Each version renews two of the accounts, on days 2 and 32, and fails once for the third.
	wantText(t, findings(p), "blocked", "timer_fails: within 35 days, the timer renew would newly fail for 1 of 3 keys", oneCall,
		`1 of 1 call would emit other events "low": 1 in all, where the active rules emit 0`,
		"within 35 days, the timers would leave 3 of 3 keys otherwise than the active rules would",
		`the timers of those keys would move the total "money" by -48, and under the active rules by -40`,
		`3 of 3 keys' timers would emit other events "renewed": 4 in all, where the active rules emit 4`)
	wantText(t, p.Timers.Steps, "[{timer:renew 5 5 1 1 [{lemuria trap, panic: no tariff for lemuria}]}]")
	wantText(t, p.Timers.Fields[0], "{balance kept 3 0 [{lemuria 80 100} {atlantis 100 76}]}")
	wantText(t, p.Commands.Writes.Events, `[{low 0 1 1 [{north none {"amount":70}}]}]`)
}

func TestATimerBeyondThirtyFiveDaysIsNotRehearsed(t *testing.T) {
	for days, want := range map[int64]string{34: "1 blocked", 36: "0 inconclusive"} {
		p := subscribers(t, days*day, "lemuria").rehearse(t, "dearer", Request{})
		wantText(t, fmt.Sprint(len(p.Timers.Steps), " ", p.Outcome), want)
	}
}

func TestATimerThatFailsUnderBothVersionsOnlyWarns(t *testing.T) {
	for _, in := range []int64{day, 1} { // It is yet to fail, or it has.
		l := subscribers(t, in, "north", "atlantis")
		l.apply(l.call("balance", `{"account": "atlantis"}`))
		wantText(t, findings(l.rehearse(t, "v1", Request{})), "warned", oneCall, "the timer renew fails for 1 of 2 keys under the active rules, and still would")
	}
}

// The next version runs the failed timer as soon as it is active. That takes a fee, and is no fault of the upgrade.
func TestARetriedTimerChangesNoTotalOfTheUpgrade(t *testing.T) {
	for _, repair := range []bool{false, true} {
		l := subscribers(t, 1, "atlantis")
		l.apply(command.Command{Body: command.Wake{Key: []byte("atlantis")}})
		p := l.rehearse(t, "dearer", Request{Repair: repair})
		wantText(t, fmt.Sprint(p.Blocks, p.Timers.Totals), "[] [{money 0 -24 1 <nil> <nil> <nil>}]")
	}
	l := subscribers(t, 1000, "lemuria")
	l.apply(command.Command{Body: command.Activate{Module: l.stageModule(plansModule("dearer")), Replaces: 1}})
	for range 1000 {
		l.apply(command.Command{Body: command.Ping{}})
	}
	// This conversion loses a bonus of 7. The fee of 10 comes after it.
	p := l.rehearse(t, "split", Request{})
	wantText(t, fmt.Sprint(p.Records.Totals[0].Examples, p.Timers.Totals), "[{lemuria 107 becomes 100}] [{money 0 -20 1 <nil> <nil> <nil>}]")
}

func TestTableAndTimerMeetAVersionThatLacksThemInThePlan(t *testing.T) {
	p := subscribers(t, 40*day, "north", "south").rehearse(t, "bare", Request{})
	wantText(t, findings(p), "inconclusive", "the next rules would refuse any call of open",
		`the next rules lack the table "sim", which has a row in 2 of 4 keys. Its rows are kept as they are, and may go stale`,
		`the next rules lack the timer "renew", which is set in 2 of 4 keys. It waits until some version has it again`)
}

func TestThePlanWarnsOfARepairThatStopsTheJob(t *testing.T) {
	for _, repair := range []bool{false, true} {
		l := subscribers(t, 40*day, "north")
		l.apply(command.Command{Body: command.Job{Name: "goodwill", JobID: "1", Args: []byte{8, 10}}})
		renamed := bytes.ReplaceAll(plansModule("v1"), []byte("goodwill"), []byte("kindness"))
		p := l.rehearseModule(t, renamed, Request{Repair: repair})
		if strings.Contains(fmt.Sprint(p.Warnings), `the repair lacks the running job "goodwill", and so stops it`) != repair {
			t.Errorf("with repair=%v, the plan is %s", repair, findings(p))
		}
	}
}

// A total adds up over the entry, so the plan tells a bonus that has moved from one that is lost.
func TestTotalMeetsSplit(t *testing.T) {
	l := subscribers(t, day, "north", "lemuria")
	l.apply(l.call("pay", `{"account": "north", "amount": 60}`))
	p := l.rehearse(t, "split", Request{})
	wantText(t, findings(p), "blocked", `total_changed: the total "money" changes in 1 of 4 keys`, `the conversion empties the field "bonus" in 2 of 4 keys`, oneCall)
	wantText(t, fmt.Sprint(p.Records.Fields[1:], p.Records.Events), `[{table:bonus added 1 0 [{north  {"amount":7}}]}] map[gift:1]`)
	wantText(t, p.Records.Totals[0].Examples, "[{lemuria 107 becomes 100}]")
	wantText(t, subscribers(t, day, "north", "south").rehearse(t, "split", Request{}).Blocks, "[]")
}

func TestThePlanSaysWhatKeepingCosts(t *testing.T) {
	used := func(l *ledger) int64 { return l.Usage().Quotas(&l.Catalog().Limits)[0].Used }
	after := map[bool]int64{}
	for _, keep := range []bool{false, true} {
		l := subscribers(t, day, "north", "south")
		p := l.rehearse(t, "split", Request{KeepOld: keep})
		l.apply(command.Command{Body: command.Activate{Module: p.Next.Module, Replaces: 1, KeepOld: keep}})
		for l.Catalog().Migration != nil {
			l.apply(command.Command{Body: command.Sweep{Records: 100}})
		}
		if after[keep] = used(l); p.Records.Quota.After != used(l) || p.Records.KeptBytes != after[keep]-after[false] || !p.Fits() {
			t.Errorf("the plan says %+v with %d bytes kept, and the records came to %v", p.Records.Quota, p.Records.KeptBytes, after)
		}
	}
	l := subscribers(t, day, "north", "south")
	l.apply(command.Command{Body: command.SetCeiling{Ceiling: settings.Ceiling{NewRecords: after[true] - 1}}})
	if !l.rehearse(t, "split", Request{}).Fits() || l.rehearse(t, "split", Request{KeepOld: true}).Fits() {
		t.Errorf("the disks have room for the rewrite but not for the old rows, of %v, and the plans say otherwise", after)
	}
}

// Timers come due among the calls, and wakes run some of them first.
func TestReplayRepeatsHistoryAmongTimers(t *testing.T) {
	l := subscribers(t, 0)
	for i := range 300 {
		key := func() string { return fmt.Sprint("k", l.rand.IntN(i+1)) }
		l.apply(l.call("open", `{"account": "k%d", "in": %d}`, i, l.rand.IntN(100)), command.Command{Body: command.Wake{Key: []byte(key())}},
			l.call("pay", `{"account": %q, "amount": 31}`, key()), l.call("balance", `{"account": %q}`, key()))
		if i == 100 {
			l.memory.Forget(l.Machine)
		}
	}
	p := l.rehearse(t, "v1", Request{})
	participant, since := l.participant(t)
	j, stretch := must(newJob(participant, Request{Module: p.Next.Module, Replaces: 1})), participant.scene.After(since)
	for i, got := range must(j.take(j.active, false, stretch, stretch.Calls, replayFuel)).answers {
		if want := l.receipts[stretch.Calls[i].Index]; got.outcome != want.Outcome || !bytes.Equal(got.reply, want.Reply) {
			t.Fatalf("%+v got %+v, and had got %+v", stretch.Calls[i], got, want)
		}
	}
	wantText(t, findings(p), "warned", "the replicas remember only the last 597 of the active version's calls")
}

func TestAJobsDryRun(t *testing.T) {
	l := subscribers(t, 1, "north", "south", "atlantis")
	l.apply(command.Command{Body: command.Ping{}}) // The renewals are now due, and come before the job.
	try := func(name, args string) (*plan.Job, error) {
		participant, since := l.participant(t)
		return participant.DryRun(Request{Job: name, JobArgs: args, Since: since})
	}
	j := must(try("goodwill", `{"amount": 5}`))
	wantText(t, fmt.Sprint(j.Keys, j.Sampled, j.Rows, j.Changed, j.Failed, j.FailedExamples, j.Fields, j.Totals[0].Before, j.Totals[0].After, j.Events),
		"6 6 3 1 1 [{atlantis trap, panic: nobody lives there}] [{balance kept 1 0 [{north 90 95}]}] 301 306 map[gift:1]")
	for want, job := range map[string][2]string{protocol.UnknownJob: {"other", "{}"}, protocol.BadArguments: {"goodwill", `{"amount": "x"}`}} {
		_, err := try(job[0], job[1])
		if refused, ok := errors.AsType[*Refused](err); !ok || refused.Reason != want || refused.Index == 0 {
			t.Errorf("%s: got %#v, want %s", job, err, want)
		}
	}
}

func TestATimerThatRunsEverySecondIsCutShort(t *testing.T) {
	found := subscribers(t, day, "mercury", "north").rehearse(t, "v1", Request{}).Timers
	wantText(t, fmt.Sprint(found.Keys, found.CutShort, found.Differ, found.Steps), "2 1 0 [{timer:renew 66 66 0 0 []}]")
}

// Whatever is under way, the same rules must come to the same under both courses.
func TestARehearsalBesideAPassOrAScheduleFindsNoFalseDifference(t *testing.T) {
	for _, c := range []struct {
		beside, rules string
		repair        bool
		steps         string
	}{
		{"a job", "v1", false, "[{timer:renew 4 4 0 0 []}]"},
		{"a job", "v1", true, "[{job:goodwill 1 1 0 0 []} {timer:renew 4 4 0 0 []}]"},
		{"a migration", "split", false, "[{timer:renew 4 4 0 0 []}]"},
		{"a migration", "split", true, "[{timer:renew 0 2 0 0 []}]"},
		{"a schedule", "v1", false, "[{timer:renew 4 4 0 0 []}]"},
	} {
		l := subscribers(t, day, "north", "south")
		activate := command.Activate{Module: l.stageModule(plansModule(c.rules)), Replaces: 1}
		cmd := command.Command{Body: activate}
		switch c.beside {
		case "a job":
			cmd = command.Command{Body: command.Job{Name: "goodwill", JobID: "1", Args: []byte{8, 10}}}
		case "a schedule":
			activate.At = 1.8e18 + day*1e6
			cmd.Body = activate
		}
		l.apply(cmd)
		l.apply(l.call("pay", `{"account": "north", "amount": 60}`))
		p := l.rehearse(t, c.rules, Request{Repair: c.repair})
		if w := p.Commands.Writes; w.Compared != 1 || w.Differ > 0 || w.Events[0].Differ > 0 || p.Timers.Differ > 0 || fmt.Sprint(p.Timers.Steps) != c.steps {
			t.Errorf("%+v: got %s, with %+v", c, findings(p), p.Timers)
		}
	}
}

// Calls are held from the schedule's time on, and a timer comes due meanwhile. The forecast has its next run.
func TestARehearsalLooksPastAScheduleThatAwaitsVotes(t *testing.T) {
	l := emptyLedger(t, machine.Genesis{Module: plansModule("v1"), Level: int(release.Entries), Voters: 3}, machine.Options{}, 1<<20)
	scheduled, same := l.stageModule(plansModule("dearer")), l.stageModule(plansModule("v1"))
	l.apply(command.Command{Body: command.Ready{Module: scheduled, Voter: 2}}, command.Command{Body: command.Ready{Module: same, Voter: 2}})
	l.apply(l.call("open", `{"account": "ann", "in": 1100}`))
	l.apply(command.Command{Body: command.Activate{Module: scheduled, Replaces: 1, At: l.Time() + 1e9}})
	l.apply(command.Command{Body: command.Ready{Module: scheduled, Voter: 2, Incapable: true}})
	for range 1200 {
		l.apply(command.Command{Body: command.Ping{}})
	}
	p := l.rehearse(t, "v1", Request{})
	wantText(t, fmt.Sprint(l.Catalog().Holds(l.Time()), p.Timers.Steps, p.Timers.Totals, p.Voids != nil), "true [{timer:renew 1 1 0 0 []}] [{money -10 -10 0 <nil> <nil> <nil>}] true")
}

// Only the second of two voters is short, and only if the old rows are kept.
func TestThePlanBlocksARewriteThatAVotersMemoryCannotHold(t *testing.T) {
	l := subscribers(t, day)
	for i := range 10 {
		l.apply(l.call("open", `{"account": "k%d", "count": 10, "region": %q, "in": %d}`, i, strings.Repeat("x", 10_000), day))
	}
	module, used := l.stageModule(plansModule("split")), l.Usage().Quotas(&l.Catalog().Limits)[0].Used
	for _, keep := range []bool{false, true} {
		var accounts []*plan.Plan
		for _, memory := range []float64{1 << 40, status.MemoryFor(2*used, 0, 0)} {
			participant, since := l.participant(t)
			participant.host.Memory = int64(memory)
			accounts = append(accounts, must(participant.Run(Request{Module: module, Replaces: 1, Since: since, KeepOld: keep})))
		}
		if p := plan.Judge(accounts); p.Fits() == keep || keep && !strings.Contains(p.Blocks[0].Message, "fill the memory of test") {
			t.Errorf("with KeepOld %v, it says %s", keep, findings(p))
		}
	}
}
