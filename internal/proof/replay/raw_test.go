package replay

import (
	"math"
	"math/rand/v2"
	"testing"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/build"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/release"
	"example.com/rulebook/internal/sandbox"
)

func TestBadValuesInTheImportsOfLevel2FailAlikeInBothEngines(t *testing.T) {
	type use struct {
		Import, Key, Size, Part uint32
		Value                   int64
	}
	genesis := machine.Genesis{Seed: 1, Voters: voters, Level: release.Highest, Time: launch, Module: must(build.Module(t.Context(), "testdata/raw"))(t)}
	var machines [2]*machine.Machine
	for i, engine := range []*loader{compiler, interpreter} {
		machines[i] = must(machine.New(genesis, machine.Options{Loader: engine}))(t)
		defer machines[i].Close()
	}
	r, reasons := rand.New(rand.NewPCG(1, 2)), map[string]int{}
	mostly := func(usual uint32) uint32 {
		if r.IntN(20) > 0 {
			return usual
		}
		return anyOf[uint32](r, 0, 1, 2, 3, 300, 70_000, r.Uint32N(4<<20), math.MaxInt32, math.MaxUint32)
	}
	for i := range int64(2000) {
		var args struct{ Uses []use }
		for range 1 + r.IntN(6) {
			value := anyOf[int64](r, 0, 1<<32, math.MinInt64, math.MaxInt32<<32) + int64(mostly(0))
			args.Uses = append(args.Uses, use{r.Uint32N(10), mostly(0), mostly(1 + r.Uint32N(3)), mostly(0), value})
		}
		call := command.Command{Body: command.Call{Method: "use", Args: must(machines[0].Catalog().Active().Description.Methods[0].Args.Marshal(nil, &args))(t)}}
		for _, m := range machines {
			check(t, m.Apply(launch+i, [][]byte{call.Append(nil)}, func(_ int, r *machine.Receipt) { reasons[r.Reason]++ }))
			m.Settle(m.Index())
		}
		if stateOf(machines[0]) != stateOf(machines[1]) || machines[0].Fuel() != machines[1].Fuel() {
			t.Fatalf("the engines differ after %+v", args)
		}
	}
	for _, want := range []string{"", sandbox.BadPointer, sandbox.NotAllowed, sandbox.OutOfFuel, protocol.BadKey, protocol.NoParentRow} {
		if reasons[want] == 0 {
			t.Errorf("no call ended with %q: %v", want, reasons)
		}
	}
}
