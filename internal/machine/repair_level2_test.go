package machine

import (
	"testing"

	"example.com/rulebook/api/protocol"
)

// No record may be converted where the operator has stopped that, or by a conversion whose rules were taken back.
// Level 2 must replay its logs as it did, so only level 3 holds to that.
func TestARepairConvertsNothingUnwanted(t *testing.T) {
	for name, steps := range map[string]string{
		"in a paused sweep":   "upgrade tenths\n pause\n upgrade fixed repair",
		"after a rollback":    "upgrade tenths\n upgrade fixed repair\n rollback",
		"after its probation": "upgrade tenths\n upgrade fixed repair window=10 allowed=0\n call crash key=a amount=1",
	} {
		for _, level := range []string{"2", "3"} {
			t.Run(name+" at level "+level, func(t *testing.T) {
				s := &story{t: t, loader: loader{cannot: map[protocol.Hash]bool{}}, names: map[protocol.Hash]string{}}
				defer func() { s.m.Close() }()
				said := s.play("start whole level=" + level + "\n call add key=a amount=1\n call add key=b amount=1\n" + steps)
				before := s.m.unconverted()
				if said += s.play("sweep"); before == 0 {
					t.Errorf("no record was left to convert:%s", said)
				} else if converted := s.m.unconverted() != before; converted != (level == "2") {
					t.Errorf("whether the sweep has converted a record is %v:%s", converted, said)
				}
			})
		}
	}
}

// From level 3 on, such an upgrade must be a repair.
func TestLevel2ReplaysAnUpgradeThatKeptAFailedConversion(t *testing.T) {
	s := &story{t: t, loader: loader{cannot: map[protocol.Hash]bool{}}, names: map[protocol.Hash]string{}}
	defer func() { s.m.Close() }()
	said := s.play(`start whole level=2
		call add key=a amount=1
		call add key=b amount=1
		upgrade tenths window=10 allowed=0
		call crash key=a amount=1
		upgrade fixed`)
	if c := s.m.Catalog(); c.Active().Number != 3 || c.Migration.Version != 2 {
		t.Errorf("the upgrade did not keep the conversion, as it did when it was logged:%s", said)
	}
}
