package machine

import (
	"bytes"
	"errors"
	"strings"
	"testing"

	"example.com/rulebook/internal/machine/command"
)

func TestABrokenPassHaltsAndIsNotRestored(t *testing.T) {
	s := &showing{t: t, m: start(t, plotGenesis(t), Options{}), lines: map[string][]string{}}
	defer s.m.Close()
	s.run(words{"open", "a"}, words{"job", "bonus", "id=1"})
	s.run(words{"upgrade", "a11j"})
	u, g := *s.m.catalog, *s.m.catalog.Migration
	g.Version, u.Migration = 2, &g
	s.m.catalog = u.WithSettings(u.Settings) // which checks it anew

	const want = "lacks its job bonus"
	err := s.m.Apply(0, encodeAll([]command.Command{{Body: command.Sweep{}}}), nil)
	if _, halted := errors.AsType[*Halt](err); !halted || !strings.Contains(err.Error(), want) {
		t.Errorf("a sweep came to %v", err)
	}
	if _, err := Restore(bytes.NewReader(save(t, s.m.Snapshot())), s.m.options); err == nil {
		t.Error("its snapshot was restored")
	}
}
