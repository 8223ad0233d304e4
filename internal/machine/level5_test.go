package machine

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/build"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/machine/level5"
	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/machine/settings"
)

var buildSpoiling = sync.OnceValues(func() ([]byte, error) { return build.Module(context.Background(), "testdata/spoiling") })

// plans is a machine with the rules of testdata/spoiling.
type plans struct {
	*Machine
	t    *testing.T
	wasm []byte
}

func startPlans(t *testing.T) plans { return startPlansAt(t, 5) }

func startPlansAt(t *testing.T, level int) plans {
	if testing.Short() {
		t.Skip("the short tests are for the race detector, and this has one goroutine")
	}
	wasm, err := buildSpoiling()
	if err != nil {
		t.Fatal(err)
	}
	m := start(t, Genesis{Voters: 1, Level: level, Module: wasm}, Options{})
	t.Cleanup(m.Close)
	return plans{m, t, wasm}
}

func (p plans) upgrade(variant string, flags ...string) {
	p.upgradeOn(protocol.Terms{Window: 1_000_000, Allowed: 100}, variant, flags...)
}

func (p plans) upgradeOn(terms protocol.Terms, variant string, flags ...string) {
	commands := upgradeCommands(p.Machine, bytes.Replace(p.wasm, []byte("variant=_"), []byte("variant="+variant), 1), flags)
	amend(&commands[len(commands)-1], func(a *command.Activate) { a.Probation = terms })
	apply(p.t, p.Machine, commands...)
}

// rush calls a method on so many keys, at 60,000 a second.
func (p plans) rush(keys int, method, args string) {
	var calls []command.Command
	for key := range keys {
		calls = append(calls, call(p.t, p.Machine, method, `{"key": "%d", %s}`, key, args))
	}
	for batch := range slices.Chunk(encodeAll(calls), 120) {
		if err := p.Apply(p.Time()+int64(2*time.Millisecond), batch, nil); err != nil {
			p.t.Fatal(err)
		}
		p.Settle(p.Index())
	}
}

// outlasts reports whether the active version stays through 101 charges that fail.
func (p plans) outlasts(key string) bool {
	version := p.Catalog().Active().Number
	for range 101 {
		if r := receiptOf(p.t, p.Machine, call(p.t, p.Machine, "charge", `{"key": %q, "parts": 1}`, key)); r.Outcome != Failed {
			p.t.Fatalf("a charge got %+v", r)
		}
	}
	p.awaitAnswers()
	return p.Catalog().Active().Number == version
}

// awaitAnswers sends a call that writes nothing every 2 ms, until the shadow has no questions. It fails if any runs over 1,000 others again.
func (p plans) awaitAnswers() {
	for began := p.Time(); p.shadow.Questions > 0; {
		before := p.deferred()
		p.rush(1, "look", `"plan": 0`)
		if ran := before - p.deferred(); p.shadow.Of != 0 && ran > 1000 {
			p.t.Fatalf("one call ran %d others again", ran)
		}
		if p.Time()-began > 4*second {
			p.t.Fatal("the shadow does not catch up")
		}
	}
}

func (p plans) deferred() int { return p.shadow.Deferred() }

func (p plans) verdict(version int) protocol.Verdict {
	return p.Catalog().Versions[version-1].Probation.Verdict
}

// fill writes until the shadow lacks an entry.
func (p plans) fill() {
	for key := 0; !p.shadow.Partial; key++ {
		p.choose(fmt.Sprintf("%0200d", key), 0)
	}
}

func (p plans) choose(key string, plan int) {
	apply(p.t, p.Machine, call(p.t, p.Machine, "choose", `{"key": %q, "plan": %d}`, key, plan))
}

func (p plans) promote() {
	apply(p.t, p.Machine, command.Command{Body: command.Job{JobID: "1", Name: "promote"}})
}

func TestAnOldFlawIsExcusedAfterAJobOrManyWrites(t *testing.T) {
	for name, meanwhile := range map[string]func(plans){
		"many writes":               func(p plans) { p.choose("a", 2); p.rush(110_000, "rent", `"plan": 0`) },
		"a write in a rush":         func(p plans) { p.rush(10_000, "rent", `"plan": 0`); p.choose("a", 2) },
		"a job that runs":           plans.promote,
		"a job that has ended":      func(p plans) { p.promote(); apply(p.t, p.Machine, command.Command{Body: command.Sweep{}}) },
		"a job and another upgrade": func(p plans) { p.promote(); p.upgrade("x") },
	} {
		t.Run(name, func(t *testing.T) {
			p := startPlans(t)
			p.upgrade("d")
			p.choose("a", 1)
			if meanwhile(p); !p.outlasts("a") {
				t.Error("the sound version was rolled back")
			}
		})
	}
}

func TestASpoiltRowCountsAfterAJob(t *testing.T) {
	p := startPlans(t)
	p.upgrade("u")
	p.choose("a", 0)
	p.promote()
	if apply(t, p.Machine, command.Command{Body: command.Sweep{}}); p.outlasts("a") {
		t.Error("the version has stayed")
	}
}

func TestNoWriteRunsTwiceUntilACallFailsUnderBothVersions(t *testing.T) {
	const writes = 10_000
	p := startPlans(t)
	p.upgrade("u")
	p.rush(writes, "choose", `"plan": 1`)
	if waiting := p.deferred(); waiting != writes {
		t.Errorf("the shadow has followed %d writes", writes-waiting)
	}
	p.Machine = restore(t, save(t, p.Snapshot()), p.options)
	defer p.Close()
	if p.outlasts(fmt.Sprint(writes - 1)) {
		t.Error("a spoilt row was excused")
	}
}

func TestNoCallPaysForThousandsThatTheShadowHasDeferred(t *testing.T) {
	p := startPlans(t)
	p.upgrade("d")
	p.rush(9000, "choose", `"plan": 1`)
	before := p.deferred()
	for range 101 {
		receiptOf(t, p.Machine, call(t, p.Machine, "charge", `{"key": "0"}`))
	}
	if ran := before - p.deferred(); ran > 1000 {
		t.Errorf("one moment's calls ran %d others again", ran)
	}
	if p.awaitAnswers(); p.verdict(2) != protocol.ProbationRunning || p.tally.Failures > 0 {
		t.Errorf("bad input led to %s, with %+v", p.verdict(2), p.tally)
	}
}

func TestNoCallPaysForThousandsInALongProbation(t *testing.T) {
	p := startPlans(t)
	p.upgrade("d")
	for key, waiting := 0, 0; key == 0 || waiting > 0; key++ {
		p.choose(fmt.Sprintf("%0200d", key), 1)
		before := waiting
		if waiting = p.deferred(); before > waiting+1000 || p.shadow.Partial {
			t.Fatalf("one call took the deferred ones from %d to %d, and the shadow is partial: %v", before, waiting, p.shadow.Partial)
		}
	}
}

// A failed call forfeits all its fuel, but takes little time.
func TestAShadowSoonPassesTheCallsThatOnlyTheProvenRulesFail(t *testing.T) {
	p := startPlans(t)
	p.choose("a", 2)
	p.upgrade("m")
	for range 2000 {
		apply(t, p.Machine, call(t, p.Machine, "charge", `{"key": "a", "parts": 1}`))
	}
	receiptOf(t, p.Machine, call(t, p.Machine, "charge", `{"key": "a"}`))
	if p.awaitAnswers(); p.Time() > second/2 {
		t.Errorf("the answer took %v", time.Duration(p.Time()))
	}
}

func TestAProbationAwaitsItsShadowsAnswers(t *testing.T) {
	for variant, want := range map[string]protocol.Verdict{"d": protocol.ProbationPassed, "u": protocol.ProbationFailed} {
		p := startPlans(t)
		p.choose("a", 2)
		p.upgradeOn(protocol.Terms{Window: 5001}, variant)
		p.rush(5000, "choose", `"plan": 1`)
		receiptOf(t, p.Machine, call(t, p.Machine, "charge", `{"key": %q, "parts": 1}`, map[string]string{"d": "a", "u": "4999"}[variant]))
		if p.verdict(2) != protocol.ProbationRunning {
			t.Fatalf("variant %s has %s at once", variant, p.verdict(2))
		}
		p.Machine = restore(t, save(t, p.Snapshot()), p.options)
		defer p.Close()
		p.choose("a", 0) // The answer is about the rows as they were.
		if p.awaitAnswers(); p.verdict(2) != want {
			t.Errorf("variant %s has %s", variant, p.verdict(2))
		}
	}
}

// The charge fails on a blank row too.
func TestARushOfWritesClearsNoSpoiltRow(t *testing.T) {
	p := startPlans(t)
	p.upgrade("z")
	var writes []command.Command
	for i := range 20_000 {
		writes = append(writes, call(t, p.Machine, "choose", `{"key": "%d"}`, i%101))
	}
	apply(t, p.Machine, writes...)
	p.rush(101, "charge", `"parts": 2`)
	if p.awaitAnswers(); p.Catalog().Active().Number == 2 {
		t.Error("the version has stayed")
	}
}

func TestOneSpoiltRowLeavesOtherFailuresExcused(t *testing.T) {
	p := startPlans(t)
	p.choose("old", 2)
	p.upgrade("u")
	p.choose("a", 1)
	if receiptOf(t, p.Machine, call(t, p.Machine, "charge", `{"key": "a", "parts": 1}`)); !p.outlasts("old") {
		t.Error("an old flaw has counted")
	}
}

func TestARaiseExcusesNoRowThatWasSpoiltBeforeIt(t *testing.T) {
	p := startPlansAt(t, 4)
	p.upgrade("z")
	p.rush(101, "choose", `"plan": 1`)
	apply(t, p.Machine, command.Command{Body: command.RaiseLevel{Level: 5}})
	if p.rush(101, "charge", `"parts": 2`); p.Catalog().Active().Number == 2 {
		t.Error("the version has stayed")
	}
}

func TestAnOldFlawRollsNothingBackThoughTheShadowIsFull(t *testing.T) {
	p := startPlans(t)
	p.choose("a", 2)
	p.upgrade("d")
	if p.fill(); !p.outlasts("a") {
		t.Error("the sound version was rolled back")
	}
}

// The version is rolled back only if the shadow can blame it for most of the failures.
func TestAFullShadowPassesNoSpoiltRow(t *testing.T) {
	for blamed, stays := range map[int]bool{1: true, 51: false} {
		p := startPlans(t)
		p.upgrade("u")
		p.choose("a", 1)
		p.fill()
		late := fmt.Sprintf("%0200s", "late")
		p.choose(late, 1)
		for range blamed {
			receiptOf(t, p.Machine, call(t, p.Machine, "charge", `{"key": "a", "parts": 1}`))
		}
		if p.outlasts(late) != stays || p.verdict(2) != protocol.ProbationFailed {
			t.Errorf("with %d failures on a row in the shadow, the version has %s, and version %d is active", blamed, p.verdict(2), p.Catalog().Active().Number)
		}
	}
}

func TestTheRulesThatARollbackBringsStandByAfterARepeat(t *testing.T) {
	p := startPlans(t)
	p.upgradeOn(protocol.Terms{}, "d")
	p.upgrade("d")
	if !slices.ContainsFunc(p.Catalog().Needed(0, 0), func(m lifecycle.Module) bool { return m.Hash == protocol.HashOf(p.wasm) }) {
		t.Error("version 1 need not be kept compiled")
	}
}

func TestAnOldFlawRollsNothingBackAfterTheRepairOfAJob(t *testing.T) {
	p := startPlans(t)
	p.choose("a", 2)
	p.choose("b", 0)
	p.promote()
	if p.upgrade("d", "repair"); !p.outlasts("a") {
		t.Error("the sound repair was rolled back")
	}
	// The repair's job might have spoilt that row, so it goes no further until the operator says so.
	if c := p.Catalog(); p.verdict(2) != protocol.ProbationFailed || !c.Migration.Paused || c.RepairNeeded {
		t.Errorf("the repair has %s, and its job is %+v", p.verdict(2), c.Migration)
	}
	if apply(t, p.Machine, command.Command{Body: command.Resume{}}, command.Command{Body: command.Sweep{}}); p.Catalog().Migration != nil {
		t.Errorf("the job is still %+v", p.Catalog().Migration)
	}
}

// Without the row, the proven rules accept a charge in one part, and fail one in two.
func TestAnOldFlawOnARowThatOnlyTheNewRulesMakeRollsNothingBack(t *testing.T) {
	for _, parts := range []int{1, 2} {
		p := startPlans(t)
		p.upgrade("w")
		p.choose("a", 3)
		for range 101 {
			receiptOf(t, p.Machine, call(t, p.Machine, "charge", `{"key": "a", "parts": %d}`, parts))
		}
		if p.Catalog().Active().Number != 2 || p.verdict(2) != protocol.ProbationFailed {
			t.Errorf("in %d parts, version 2 has %s, and version %d is active", parts, p.verdict(2), p.Catalog().Active().Number)
		}
	}
}

func TestAVersionThatFailedAndStayedIsNoMeasureOfTheNext(t *testing.T) {
	for steps, want := range map[string]string{
		"d old":     ", failed, failed",
		"w a":       ", failed, failed",
		"w d old":   ", failed, cut short, failed",
		"u spoil":   ", failed, failed, running",
		"yes d old": ", overruled, running",
	} {
		p := startPlans(t)
		p.choose("old", 2)
		p.upgrade("w")
		p.choose("a", 3)
		p.outlasts("a")
		for step := range strings.FieldsSeq(steps) {
			switch {
			case len(step) == 1 && step != "a":
				p.upgrade(step)
			case step == "yes":
				apply(t, p.Machine, command.Command{Body: command.Resume{}})
			case step == "spoil":
				p.choose(step, 1)
				fallthrough
			default:
				p.outlasts(step)
			}
		}
		var verdicts []string
		for _, v := range p.Catalog().Versions {
			verdicts = append(verdicts, string(v.Probation.Verdict))
		}
		if got := strings.Join(verdicts, ", "); got != want {
			t.Errorf("after %s: got %s, want %s", steps, got, want)
		}
	}
}

func TestARepairWithProvenRulesThatFailedAndStayedStillRefereesTheNext(t *testing.T) {
	p := startPlans(t)
	p.choose("a", 2)
	p.promote()
	p.upgrade("_", "repair")
	p.outlasts("a")
	if p.upgrade("d"); p.verdict(2) != protocol.ProbationFailed || !p.outlasts("a") {
		t.Errorf("the repair has %s, and the next version %s", p.verdict(2), p.verdict(3))
	}
}

func TestAShadowThatOverflowsWhileItIsBehindBlamesNoCall(t *testing.T) {
	p := startPlans(t)
	p.choose("a", 2)
	p.upgradeOn(protocol.Terms{Window: 1_000_000}, "d")
	p.rush(5000, "choose", `"plan": 1`)
	receiptOf(t, p.Machine, call(t, p.Machine, "charge", `{"key": "a", "parts": 1}`))
	p.shadow.Bytes += level5.MostShadowBytes
	if p.choose("a", 0); p.Catalog().Active().Number != 2 || p.verdict(2) != protocol.ProbationFailed {
		t.Errorf("version 2 has %s, and version %d is active", p.verdict(2), p.Catalog().Active().Number)
	}
}

func TestAFullShadowIsTheSameOnAnyNumberOfWorkers(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs thousands of timers")
	}
	var digests []protocol.Digest
	for _, workers := range []int{1, 2, 4} {
		m := start(t, Genesis{Voters: 1, Level: 5, Module: stepsModule(t, "a11")}, Options{Workers: workers, Grain: 1})
		defer m.Close()
		var opens, wakes []command.Command
		for key := range 2000 {
			opens = append(opens, call(t, m, "open", `{"key": "%d", "once": 1, "note": "leave"}`, key))
			wakes = append(wakes, command.Command{Body: command.Wake{Key: fmt.Append(nil, key)}})
		}
		apply(t, m, opens...)
		commands := upgradeCommands(m, stepsModule(t, "b11"), nil)
		amend(&commands[len(commands)-1], func(a *command.Activate) { a.Probation = protocol.UsualTerms })
		apply(t, m, commands...)
		// Only a key that has gone fits, and not its entry.
		fill := func(int, *Receipt) { m.shadow.Bytes = level5.MostShadowBytes - settings.QuotaBytes([]byte("2000"), 0) }
		fill(0, nil)
		for batch := range slices.Chunk(encodeAll(wakes), 20) {
			if err := m.Apply(2*second, batch, fill); err != nil {
				t.Fatal(err)
			}
			m.Settle(m.Index())
		}
		if digests = append(digests, m.Digest()); m.Digest() != digests[0] || m.shadow.Empty() {
			t.Errorf("on %d workers the digest is %v, and on one %v", workers, m.Digest(), digests[0])
		}
	}
}

func TestARowThatATimerMakesUnderEveryVersionIsNoNewRow(t *testing.T) {
	p := startPlans(t)
	p.upgrade("d")
	apply(t, p.Machine, call(t, p.Machine, "order", `{"key": "a"}`))
	if err := p.Apply(p.Time()+2*second, encodeAll([]command.Command{call(t, p.Machine, "share", `{"key": "a"}`)}), nil); err != nil {
		t.Fatal(err)
	}
	if p.awaitAnswers(); p.tally.Calls < 2 || p.tally.Failures > 0 {
		t.Errorf("an old flaw led to %+v", p.tally)
	}
}

func TestANewRowThatNoCallReadsShieldsNoSpoiltOne(t *testing.T) {
	p := startPlans(t)
	p.choose("a", 1)
	p.upgrade("i")
	if p.choose("a", 1); p.outlasts("a") {
		t.Error("the version has stayed")
	}
}
