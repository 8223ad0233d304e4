package rehearsal

import (
	"strings"
	"testing"

	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/machine/settings"
	"example.com/rulebook/internal/release"
)

func TestOldRowsAreKeptUnaskedOnlyWithAmpleRoom(t *testing.T) {
	for name, c := range map[string]struct {
		prepare func(*ledger)
		want    bool
	}{
		"room": {func(*ledger) {}, true},
		"small disks": {func(l *ledger) {
			l.apply(command.Command{Body: command.SetCeiling{Ceiling: settings.Ceiling{NewRecords: 3 * l.Usage().Quotas(&l.Catalog().Limits)[0].Used}}})
		}, false},
		"a large key": {func(l *ledger) {
			l.apply(l.call("open", `{"account": "big", "region": %q, "in": %d}`, strings.Repeat("x", 40_000), day))
		}, true},
	} {
		l := subscribers(t, day, "north", "south")
		l.apply(command.Command{Body: command.RaiseLevel{Level: release.LowestServed}})
		c.prepare(l)
		if r := l.rehearse(t, "split", Request{}).Records; r.RoomToKeep != c.want || strings.Join(r.Tables, " ") != "record" {
			t.Errorf("with %s, it says %+v", name, r)
		}
	}
}

func TestARewriteMustFitAVoterThatDoesNotRehearse(t *testing.T) {
	p := subscribers(t, day, "north").rehearse(t, "split", Request{Smallest: status.Machine{Voter: "c2", Memory: 100}})
	if got := findings(p); !strings.Contains(got, "would fill the memory of c2") {
		t.Errorf("got %s", got)
	}
}
