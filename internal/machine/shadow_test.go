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

func startPlans(t *testing.T) plans { return startPlansAt(t, release.Highest) }

func startPlansAt(t *testing.T, level int) plans {
	if testing.Short() {
		t.Skip("the short tests are for the race detector, and this has one goroutine")
	}
	wasm, err := buildSpoiling()
	if err != nil {
		t.Fatal(err)
	}
	m := start(t, Genesis{Voters: 1, Level: level, Module: wasm}, Options{})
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

func TestAnOldFlawIsExcusedAfterAJobOrManyWrites(t *testing.T) {
	for name, meanwhile := range map[string]func(plans){
		"many writes":               func(p plans) { p.choose("a", 2); p.rush(110_000, "rent", `"plan": 0`) },
		"a write in a rush":         func(p plans) { p.rush(10_000, "rent", `"plan": 0`); p.choose("a", 2) },
		"a job that runs":           plans.promote,
		"a job that has ended":      func(p plans) { p.promote(); apply(p.t, p.Machine, Command{Kind: Sweep}) },
		"a job and another upgrade": func(p plans) { p.promote(); p.upgrade("x") },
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

func TestNoWriteRunsTwiceUntilACallFailsUnderBothVersions(t *testing.T) {
	const writes = 10_000
	p := startPlans(t)
	p.upgrade("u")
	p.rush(writes, "choose", `"plan": 1`)
	if waiting := len(p.shadow.deferred.oldestFirst()); waiting != writes {
		t.Errorf("the shadow has followed %d writes", writes-waiting)
	}
	p.Machine = restore(t, save(t, p.Snapshot()), p.options)
	defer p.Close()
	if p.outlasts(fmt.Sprint(writes - 1)) {
		t.Error("a spoilt row was excused")
	}
}

func TestNoCallPaysForThousandsThatTheShadowHasDeferred(t *testing.T) {
	p := startPlans(t)
	if known.Bug(t, "one call ran .* others again") {
		return
	}
	p.upgrade("d")
	p.rush(9000, "choose", `"plan": 1`)
	before := len(p.shadow.deferred.oldestFirst())
	receiptOf(t, p.Machine, call(t, p.Machine, "charge", `{"key": "0"}`))
	if ran := before - len(p.shadow.deferred.oldestFirst()); ran > 1000 {
		t.Errorf("one call ran %d others again", ran)
	}
}

// The charge fails on a blank row too.
func TestARushOfWritesClearsNoSpoiltRow(t *testing.T) {
	p := startPlans(t)
	p.upgrade("z")
	var writes []Command
	for i := range 20_000 {
		writes = append(writes, call(t, p.Machine, "choose", `{"key": "%d"}`, i%101))
	}
	apply(t, p.Machine, writes...)
	if p.rush(101, "charge", `"parts": 2`); p.Catalog().Active().Number == 2 {
		t.Error("the version has stayed")
	}
}

func TestOneSpoiltRowLeavesOtherFailuresExcused(t *testing.T) {
	p := startPlans(t)
	p.choose("old", 2)
	p.upgrade("u")
	p.choose("a", 1)
	if receiptOf(t, p.Machine, call(t, p.Machine, "charge", `{"key": "a", "parts": 1}`)); !p.outlasts("old") {
		t.Error("an old flaw has counted")
	}
}

func TestARaiseExcusesNoRowThatWasSpoiltBeforeIt(t *testing.T) {
	p := startPlansAt(t, 4)
	p.upgrade("z")
	p.rush(101, "choose", `"plan": 1`)
	apply(t, p.Machine, Command{Kind: RaiseLevel, Level: 5})
	if p.rush(101, "charge", `"parts": 2`); p.Catalog().Active().Number == 2 {
		t.Error("the version has stayed")
	}
}

func TestAnOldFlawIsExcusedThoughTheShadowIsFull(t *testing.T) {
	p := startPlans(t)
	if known.Bug(t, "the sound version was rolled back") {
		return
	}
	p.choose("a", 2)
	p.upgrade("d")
	for key := 0; key < mostShadowBytes/200 && !p.shadow.partial; key++ {
		p.choose(fmt.Sprintf("%0200d", key), 1)
	}
	if !p.outlasts("a") {
		t.Error("the sound version was rolled back")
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
