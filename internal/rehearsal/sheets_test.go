package rehearsal

import (
	"testing"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/release"
	"example.com/rulebook/internal/sheet"
)

// The Go client, and an earlier command line, send a module as it is.
func TestNoUpgradeEmptiesASheetUnasked(t *testing.T) {
	bare := moduleIn("../../sdk/testdata/carrier")
	d := must(loader{}.Load(protocol.HashOf(bare), bare)).Description()
	with := func(file string) []byte {
		rates, _, err := sheet.Read([]byte(file), d.Sheets[0].Row)
		return must(sheet.Set{"rates": must(rates, err)}.Into(bare, d))
	}
	l := emptyLedger(t, machine.Genesis{Module: with("prefix,price\n44,10"), Level: release.Highest}, machine.Options{}, 1<<20)
	for i, step := range []struct {
		module []byte
		active uint32
	}{{bare, 1}, {with("prefix,price"), 2}, {bare, 3}} {
		activate := command.Command{Body: command.Activate{Module: l.stageModule(step.module), Replaces: l.Catalog().Active().Number}}
		if l.apply(activate); l.Catalog().Active().Number != step.active {
			t.Fatalf("after upgrade %d, version %d is active, want %d", i+1, l.Catalog().Active().Number, step.active)
		}
	}
}
