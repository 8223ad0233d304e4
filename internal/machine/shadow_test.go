package machine

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/build"
	"example.com/rulebook/internal/machine/table"
	"example.com/rulebook/internal/proof/known"
	"example.com/rulebook/internal/release"
)

var buildSpoiling = sync.OnceValues(func() ([]byte, error) { return build.Module(context.Background(), "testdata/spoiling") })

// plans is a machine with the rules of testdata/spoiling.
type plans struct {
	*Machine
	t    *testing.T
	wasm []byte
}

func startPlans(t *testing.T) plans {
	if testing.Short() {
		t.Skip("the short tests are for the race detector, and this has one goroutine")
	}
	wasm, err := buildSpoiling()
	if err != nil {
		t.Fatal(err)
	}
	m := start(t, Genesis{Voters: 1, Level: release.Highest, Module: wasm}, Options{})
	t.Cleanup(m.Close)
	return plans{m, t, wasm}
}

func (p plans) upgrade(variant string, flags ...string) {
	commands := upgradeCommands(p.Machine, bytes.Replace(p.wasm, []byte("variant=_"), []byte("variant="+variant), 1), flags)
	commands[len(commands)-1].Probation = protocol.Terms{Window: 1_000_000, Allowed: 100}
	apply(p.t, p.Machine, commands...)
}

// rush calls a method on so many keys, at 60,000 a second.
func (p plans) rush(keys int, method, args string) {
	var calls []Command
	for key := range keys {
		calls = append(calls, call(p.t, p.Machine, method, `{"key": "%d", %s}`, key, args))
	}
	for batch := range slices.Chunk(encodeAll(calls), 120) {
		if err := p.Apply(p.Time()+int64(2*time.Millisecond), batch, nil); err != nil {
			p.t.Fatal(err)
		}
		p.Settle(p.Index())
	}
}

// outlasts reports whether the active version stays through 101 charges that fail.
func (p plans) outlasts(key string) bool {
	version := p.Catalog().Active().Number
	for range 101 {
		if r := receiptOf(p.t, p.Machine, call(p.t, p.Machine, "charge", `{"key": %q, "parts": 1}`, key)); r.Outcome != Failed {
			p.t.Fatalf("a charge got %+v", r)
		}
	}
	return p.Catalog().Active().Number == version
}

func (p plans) choose(key string, plan int) {
	apply(p.t, p.Machine, call(p.t, p.Machine, "choose", `{"key": %q, "plan": %d}`, key, plan))
}

func (p plans) promote() { apply(p.t, p.Machine, Command{Kind: Job, JobID: "1", Name: "promote"}) }

func TestAnOldFlawIsExcusedThoughTheShadowIsNotWhole(t *testing.T) {
	for name, meanwhile := range map[string]func(plans){
		"many writes":                        func(p plans) { p.choose("a", 2); p.rush(110_000, "rent", `"plan": 0`) },
		"a write that the shadow has missed": func(p plans) { p.rush(10_000, "rent", `"plan": 0`); p.choose("a", 2) },
		"a job that runs":                    plans.promote,
		"a job that has ended":               func(p plans) { p.promote(); apply(p.t, p.Machine, Command{Kind: Sweep}) },
		"a job and another upgrade":          func(p plans) { p.promote(); p.upgrade("x") },
	} {
		t.Run(name, func(t *testing.T) {
			p := startPlans(t)
			p.upgrade("d")
			p.choose("a", 1)
			if meanwhile(p); !p.outlasts("a") {
				t.Error("the sound version was rolled back")
			}
		})
	}
}

func TestASpoiltRowCountsAfterAJob(t *testing.T) {
	p := startPlans(t)
	p.upgrade("u")
	p.choose("a", 0)
	p.promote()
	if apply(t, p.Machine, Command{Kind: Sweep}); p.outlasts("a") {
		t.Error("the version has stayed")
	}
}

func TestTheShadowFollowsFewOfABusyClustersWrites(t *testing.T) {
	const keys = 30_000
	p := startPlans(t)
	p.upgrade("u")
	p.rush(keys, "choose", `"plan": 1`)
	if followed := len(p.shadow.root.appendAll(nil)); followed > keys/3 {
		t.Errorf("it followed %d writes of %d", followed, keys)
	}
	receiptOf(t, p.Machine, call(t, p.Machine, "charge", `{"key": "0", "parts": 1}`))
	if p.outlasts(fmt.Sprint(keys - 1)) {
		t.Error("the shadow has shown one spoilt row, and those that it has missed were still excused")
	}
}

func TestAnOldFlawIsExcusedAfterTheRepairOfAJob(t *testing.T) {
	p := startPlans(t)
	if known.Bug(t, "the sound repair was rolled back") {
		return
	}
	p.choose("a", 2)
	p.promote()
	if p.upgrade("d", "repair"); !p.outlasts("a") {
		t.Error("the sound repair was rolled back")
	}
}

func TestAShadowHoldsWhatAMapWould(t *testing.T) {
	var s shadow
	random, want := rand.New(rand.NewPCG(1, 2)), map[string]bool{}
	for range 5000 {
		key, before := fmt.Append(nil, random.IntN(200)), s
		if found := s.find(key, 1) != nil; found != want[string(key)] {
			t.Fatalf("it finds %s: %v", key, found)
		}
		if random.IntN(2) == 0 {
			s.put(table.Record{Key: key, Value: key}, true, 1)
			want[string(key)] = true
		} else {
			s.forget(key, 1)
			delete(want, string(key))
		}
		if got := len(s.root.appendAll(nil)); got != len(want) || !s.intact(1) || !before.intact(1) {
			t.Fatalf("it has %d entries of %d, or a wrong sum", got, len(want))
		}
	}
}
