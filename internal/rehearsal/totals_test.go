package rehearsal

import (
	"fmt"
	"testing"

	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/release"
)

func walletModule(version string) []byte { return moduleIn("testdata/wallet/" + version) }

// wallets returns a ledger whose one account holds 100, and 900 in its wallet, once it has been through some more versions.
func wallets(t *testing.T, later ...string) *ledger {
	l := emptyLedger(t, machine.Genesis{Module: walletModule("first"), Level: int(release.Entries)}, machine.Options{}, 1<<20)
	l.apply(l.call("fill", `{"account": "ann"}`))
	l.memory.Forget(l.Machine)
	for _, version := range later {
		l.apply(command.Command{Body: command.Activate{Module: l.stageModule(walletModule(version)), Replaces: l.Catalog().Active().Number}})
	}
	return l
}

func TestATotalCountsTheRowsOfATableThatTheActiveRulesLack(t *testing.T) {
	for _, c := range []struct {
		since      []string
		next, want string
		repair     bool
	}{
		{since: []string{"without"}, next: "sound", want: "1000 1000 0"},
		{since: []string{"without"}, next: "lossy", want: "1000 100 1"},
		{since: []string{"without"}, next: "first", want: "1000 1000 0"},
		{since: []string{"without"}, next: "without", want: "1000 1000 0"},
		{since: []string{"uncounted"}, next: "sound", want: "1000 1000 0"},
		{since: []string{"uncounted"}, next: "lossy", want: "1000 100 1"},
		{since: []string{"without", "lossy"}, next: "sound", repair: true, want: "1000 1000 0"},
		{since: []string{"without", "sound"}, next: "lossy", repair: true, want: "1000 100 1"},
		{next: "without", want: "1000 100 1"},
	} {
		p := wallets(t, c.since...).rehearseModule(t, walletModule(c.next), Request{Repair: c.repair, KeepOld: true, Interpret: true})
		if totals := p.Records.Totals; len(totals) != 1 || fmt.Sprint(totals[0].Before, totals[0].After, len(p.Blocks)) != c.want {
			t.Errorf("%+v: the totals are %v, and the plan is %s", c, totals, findings(p))
		}
	}
}

// The timer of Mercury runs every second, and one command may run only 4,000.
func TestAKeyThatIsCatchingUpIsConvertedAndCounted(t *testing.T) {
	for _, repair := range []bool{false, true} {
		l := subscribers(t, 1, "mercury")
		must(0, l.Apply(l.Time()+10_000e9, [][]byte{command.Encode(command.Ping{})}, func(int, *machine.Receipt) {}))
		if l.memory.Forget(l.Machine); repair {
			l.apply(command.Command{Body: command.RaiseLevel{Level: uint32(release.StepsKeepTheirPlaces)}})
			l.apply(command.Command{Body: command.Activate{Module: l.stageModule(plansModule("split")), Replaces: 1}})
		}
		r := l.rehearse(t, "split", Request{Repair: repair}).Records
		wantText(t, fmt.Sprint(r.Uncounted, r.Totals[0].Compared, r.Totals[0].Changed, r.Events), "0 2 0 map[gift:1]")
	}
}
