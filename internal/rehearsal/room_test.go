package rehearsal

import (
	"strings"
	"testing"

	"example.com/rulebook/internal/machine"
)

func TestOldRowsAreKeptUnaskedOnlyWithAmpleRoom(t *testing.T) {
	for name, c := range map[string]struct {
		prepare func(*ledger)
		want    bool
	}{
		"room": {func(*ledger) {}, true},
		"small disks": {func(l *ledger) {
			l.apply(machine.Command{Kind: machine.SetCeiling, Ceiling: machine.Ceiling{NewRecords: 3 * l.Usage().Quotas(&l.Catalog().Limits)[0].Used}})
		}, false},
		"a large key": {func(l *ledger) {
			l.apply(l.call("open", `{"account": "big", "region": %q, "in": %d}`, strings.Repeat("x", 20_000), day))
		}, false},
	} {
		l := subscribers(t, day, "north", "south")
		c.prepare(l)
		if r := l.rehearse(t, "split", Request{}).Records; r.RoomToKeep != c.want || strings.Join(r.Tables, " ") != "record" {
			t.Errorf("with %s, it says %+v", name, r)
		}
	}
}
