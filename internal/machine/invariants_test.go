package machine

import (
	"bytes"
	"errors"
	"strings"
	"testing"
)

func TestABrokenPassHaltsAndIsNotRestored(t *testing.T) {
	s := &showing{t: t, m: start(t, plotGenesis(t), Options{}), lines: map[string][]string{}}
	defer s.m.Close()
	s.run(words{"open", "a"}, words{"job", "bonus", "id=1"})
	s.run(words{"upgrade", "a11j"})
	u, g := *s.m.upgrades, *s.m.upgrades.migration
	g.Version, u.migration = 2, &g
	s.m.publish(u)

	const want = "lacks its job bonus"
	err := s.m.Apply(0, encodeAll([]Command{{Kind: Sweep}}), nil)
	if _, halted := errors.AsType[*Halt](err); !halted || !strings.Contains(err.Error(), want) {
		t.Errorf("a sweep came to %v", err)
	}
	if _, err := Restore(bytes.NewReader(save(t, s.m.Snapshot())), s.m.options); err == nil {
		t.Error("its snapshot was restored")
	}
}
