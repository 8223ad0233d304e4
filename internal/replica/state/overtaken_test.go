package state

import (
	"fmt"
	"testing"
	"time"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/build"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/proof/known"
	"example.com/rulebook/internal/release"
	"example.com/rulebook/internal/replica/consensus"
	"example.com/rulebook/internal/sandbox"
)

type loader struct{}

func (loader) Load(_ protocol.Hash, wasm []byte) (*sandbox.Program, error) {
	return sandbox.Load(wasm, sandbox.Options{})
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// A steadyDisk takes so many bytes a second, while the replica ticks.
type steadyDisk struct {
	width int
	tick  func()
}

func (d steadyDisk) Write(b []byte) (int, error) {
	for range len(b) * int(time.Second/consensus.TickInterval) / d.width {
		d.tick()
	}
	return len(b), nil
}

// Calls have replaced every record, and a backup awaits the snapshot. Its receipts take the disk over ten seconds.
func TestASnapshotThatIsWritingReceiptsIsNotGivenUp(t *testing.T) {
	if known.Bug(t, `the snapshot was given up after`) {
		return
	}
	const members, receipts, width = 40_000, 100_000, 256 << 10
	module := must(build.Module(t.Context(), "../../../cmd/rulebook/testdata/dues/cheap"))
	m := must(machine.New(machine.Genesis{Voters: 1, Module: module, Level: release.Highest}, machine.Options{Loader: loader{}}))
	defer m.Close()
	apply := func(c command.Command) {
		must(0, m.Apply(0, [][]byte{c.Append(nil)}, nil))
		m.Settle(m.Index())
	}
	join := func(every int64) {
		for first := 0; first < members; first += 100 {
			args := must(m.Catalog().Active().Description.Find("join").Args.FromJSON(nil,
				fmt.Appendf(nil, `{"first": %d, "last": %d, "in": 1000, "every": %d}`, first, first+99, every)))
			apply(command.Command{Body: command.Call{Method: "join", Args: args}})
		}
	}
	join(1)
	for i := range receipts {
		apply(command.Command{ID: command.ID{1, byte(i), byte(i >> 8), byte(i >> 16)}, Deadline: int64(time.Minute), Body: command.Ping{}})
	}
	s := &Snapshots{cfg: &Config{Sizes: Sizes{Doubled: 1}}, writing: m.Snapshot(), wishes: make([]wish, 1)}
	defer s.writing.Close()
	join(2)
	if n, err := s.writing.WriteTo(steadyDisk{width, s.watchOvertaking}); err != nil {
		t.Errorf("the snapshot was given up after %d bytes: %v", n, err)
	}
}
