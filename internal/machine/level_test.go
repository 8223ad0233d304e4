package machine

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"testing"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/release"
)

func TestALevelIsNeverLowered(t *testing.T) {
	m := startBank(t)
	var reason string
	lower := command.Command{Body: command.RaiseLevel{Level: release.First - 1}}
	if err := m.Apply(0, [][]byte{lower.Append(nil)}, func(_ int, r *Receipt) { reason = r.Reason }); err != nil || reason != protocol.WrongLevel {
		t.Errorf("got %q, %v", reason, err)
	}
}

func TestAHostHaltsBeforeALevelThatItLacks(t *testing.T) {
	m := startBank(t)
	before := observe(m)
	raise := command.Command{Body: command.RaiseLevel{Level: release.Highest + 1}}
	err := m.Apply(0, [][]byte{raise.Append(nil)}, nil)
	if halt, ok := errors.AsType[*Halt](err); !ok || halt.Index != 1 || observe(m) != before || !strings.Contains(err.Error(), "install a newer rulebook") {
		t.Errorf("got %v at %+v, want a halt at %+v", err, observe(m), before)
	}
}

func TestASnapshotOfAnUnknownLevelIsRefused(t *testing.T) {
	_, rest, _ := bytes.Cut(save(t, startBank(t).Snapshot()), []byte("\n"))
	later := append(fmt.Appendf(nil, "%s%d\n", levelLine, release.Highest+1), rest...)
	if _, err := Restore(bytes.NewReader(later), Options{Loader: new(loader)}); err == nil || !strings.Contains(err.Error(), "install a newer rulebook") {
		t.Errorf("got %v", err)
	}
}
