package rehearsal

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/rulebook/api/plan"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/release"
	"example.com/rulebook/internal/words"
)

// purses returns a ledger that has run some calls, each written like "add ada 7", and remembers those after a "forget".
func purses(t *testing.T, calls ...string) *ledger {
	l := emptyLedger(t, machine.Genesis{Module: moduleIn("testdata/purse/first")}, machine.Options{}, 1<<20)
	for _, call := range calls {
		if words := strings.Fields(call); words[0] == "forget" {
			l.memory.Forget(l.Machine)
		} else {
			l.apply(l.call(words[0], `{"purse": %q, "amount": %s}`, words[1], words[2]))
		}
	}
	return l
}

// account rehearses the rules in a folder, and returns what a caller would get.
func (l *ledger) account(t *testing.T, folder string) (account *plan.Plan) {
	sent := ofWhatWasTried(l.wholeAccount(t, moduleIn(folder), Request{}))
	must(0, json.Unmarshal(must(json.Marshal(sent)), &account))
	return account
}

func findings(p *plan.Plan) string {
	found := []string{string(p.Outcome)}
	for _, b := range p.Blocks {
		found = append(found, b.Code+": "+b.Message)
	}
	return strings.Join(append(found, p.Warnings...), "\n")
}

func TestWhatARehearsalFinds(t *testing.T) {
	for name, c := range map[string]struct {
		next  string
		calls []string
		want  []string
	}{
		"nothing": {"faulty", []string{"set ada 7", "check ada 1"}, []string{"passed"}},
		"a hundred times the amount, with the same answers": {"faulty", []string{"add ada 7", "add bo 1", "set cy 2"}, []string{
			"warned", "2 of 3 calls would leave other records than they did", `the calls would move the total "money" by +802, where they moved it by +10`,
		}},
		"a wrong amount that a later call covers up": {"faulty", []string{"add ada 7", "set ada 0"}, []string{
			"warned", "1 of 2 calls would leave other records than they did", `2 calls would move the total "money" by other amounts, though by 0 in all as before`,
		}},
		"a field that no total counts": {"faulty", []string{"give ada 7"}, []string{"warned", "1 of 1 call would leave other records than they did"}},
		"a few new declines": {"faulty", []string{"set ada 7", "check ada 1", "check ada 7"}, []string{
			"warned", "1 of 2 calls of check would newly be declined", "1 of 3 calls would get another answer",
		}},
		"most calls declined": {"faulty", []string{"set ada 7", "check ada 1", "check ada 6", "check ada 7"}, []string{
			"blocked", "method_broken: of 3 calls of check, 2 would newly be declined, and 0 would newly fail (no_funds)", "2 of 4 calls would get another answer",
		}},
		"every call declined that was not already": {"faulty", append(slices.Repeat([]string{"check ada 0"}, 20), slices.Repeat([]string{"check ada 1"}, 30)...), []string{
			"blocked", "method_broken: of 50 calls of check, 20 would newly be declined, and 0 would newly fail (no_funds)", "20 of 50 calls would get another answer",
			"1 of 50 calls would leave other records than they did", // the first makes the purse
		}},
		"a method that is gone": {"fewer", []string{"check ada 0"}, []string{
			"blocked", "method_broken: of 1 call of check, 0 would newly be declined, and 1 would newly fail (unknown_method)",
			"1 of 1 command would newly fail. A command that fails changes nothing", "1 of 1 call would leave other records than they did",
		}},
		"the same money in another layout": {"finer", []string{"set ada 7", "set ada 9"}, []string{"passed"}},
		"the old unit in another layout": {"finer", []string{"set ada 7", "add ada 20"}, []string{
			"warned", "1 of 2 calls would leave other records than they did", `the calls would move the total "money" by +9, where they moved it by +27`,
		}},
		"a field emptied inside a list, and forgotten calls": {"finer", []string{"give ada 7", "forget", "set bo 1"}, []string{
			"warned", `the conversion empties the field "vouchers[].worth" in 1 of 2 keys`, "the replicas remember only the last 1 of the active version's calls",
		}},
	} {
		t.Run(name, func(t *testing.T) {
			account := purses(t, c.calls...).account(t, "testdata/purse/"+c.next)
			if got, want := findings(plan.Judge([]*plan.Plan{account})), strings.Join(c.want, "\n"); got != want {
				t.Errorf("got:\n%s\nwant:\n%s", got, want)
			}
		})
	}
}

func TestThePlanShowsWhatCallsWrite(t *testing.T) {
	c := purses(t, "set cy 1", "close cy 0", "add ada 7", "give bo 3", "check ada 800", "check ada 8").account(t, "testdata/purse/faulty").Commands
	const want = `{6 3 [{balance kept 1 0 [{ada 7 700}]} ` +
		`{vouchers kept 1 0 [{bo [{"worth":3,"expires":9}] [{"worth":3,"expires":14}]}]} {vouchers[].expires kept 1 0 [{bo [9] [14]}]}] 0 ` +
		`[{cy exists only under the next rules}] [] [{money 7 701 694}] 0.005}`
	if got := fmt.Sprint(*c.Writes); got != want {
		t.Errorf("got  %s\nwant %s", got, want)
	}
	var methods []string
	for _, m := range c.Methods {
		methods = append(methods, fmt.Sprint(m.Name, m.Moves, string(must(json.Marshal(m.Totals)))))
	}
	wantMethods := []string{
		`add[][{"name":"money","old":7,"new":700,"differ":1,"gross":7}]`, `check[{declined ok  1}]null`,
		`close[][{"name":"money","old":-1,"new":0,"differ":1,"gross":1}]`, `give[]null`, `set[][{"name":"money","old":1,"new":1,"differ":0,"gross":1}]`,
	}
	if !slices.Equal(methods, wantMethods) {
		t.Errorf("got  %s\nwant %s", methods, wantMethods)
	}
}

func TestAnUpgradeThatVoidsAScheduleIsBlocked(t *testing.T) {
	l := purses(t, "set ada 7")
	l.apply(command.Command{Body: command.Activate{Module: l.stageModule(moduleIn("testdata/purse/finer")), Replaces: 1, At: l.Time() + int64(time.Hour)}})
	account := l.account(t, "testdata/purse/faulty")
	if got := findings(plan.Judge([]*plan.Plan{account})); !strings.HasPrefix(got, "blocked\nschedule_voided: purse v2 is scheduled for ") {
		t.Errorf("for other rules, got %s", got)
	}
	if got := findings(plan.Judge([]*plan.Plan{l.account(t, "testdata/purse/finer")})); got != "passed" {
		t.Errorf("for the scheduled rules themselves, got %s", got)
	}
}

func TestReplicasThatCompareWritesDifferentlyBlockARehearsal(t *testing.T) {
	l := purses(t, "add ada 7")
	a, b := l.account(t, "testdata/purse/faulty"), l.account(t, "testdata/purse/faulty")
	a.Replicas[0].Digest = b.Replicas[0].Digest // They were at two indexes.
	b.Replicas[0].WritesDigest[0]++
	if got := findings(plan.Judge([]*plan.Plan{a, b})); !strings.HasPrefix(got, "blocked\ndisagreement") {
		t.Errorf("replicas that compare the writes differently find %s", got)
	}
}

// The costly calls use up the replay's fuel before the one that differs.
func TestAMethodThatTheReplayNeverReachesIsNoPass(t *testing.T) {
	l := purses(t, append(slices.Repeat([]string{"count ada 4000000"}, 1100), "add ada 7")...)
	p := plan.Judge([]*plan.Plan{l.account(t, "testdata/purse/faulty")})
	if got := findings(p); got != fmt.Sprintf("warned\nthe replay reached its limit after %s of 1,101 calls, before any call of add", words.Count(p.Commands.Replayed)) {
		t.Errorf("got %s", got)
	}
}

// Each of them changes prices, and two change the layout.
func TestNoneOfLanternasUpgradesIsBlocked(t *testing.T) {
	l := newLedger(t, "v1", 0, 8<<20)
	for _, next := range []string{"v2", "v3", "v4", "v5"} {
		if next == "v5" {
			l.apply(command.Command{Body: command.RaiseLevel{Level: release.Highest}})
		}
		l.trade(200)
		p := plan.Judge([]*plan.Plan{l.account(t, "../../examples/lanterna/"+next)})
		if w := p.Commands.Writes; len(p.Blocks) > 0 || w.Compared < 500 || w.Compared != p.Commands.Replayed {
			t.Errorf("for %s, %d calls were compared, and it is %s", next, w.Compared, findings(p))
		}
		t.Logf("%s: %s", next, findings(p))
		l.apply(command.Command{Body: command.Activate{Module: l.stage(next), Replaces: l.Catalog().Active().Number}})
		for l.Catalog().Migration != nil {
			l.apply(command.Command{Body: command.Sweep{}})
		}
	}
}
