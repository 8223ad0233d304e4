package meter

import (
	"crypto/sha256"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"

	"github.com/tetratelabs/wazero"
	"golang.org/x/sys/cpu"
)

var (
	firstSeed = flag.Uint64("first", 0, "the seed of the first crowded module")
	rounds    = flag.Int("rounds", 5, "how many crowded modules to compare the engines on, for each instruction")
)

// An ending is all that a call of a crowded module leaves behind.
type ending struct {
	trapped bool
	fuel    int64
	globals string
	memory  [sha256.Size]byte
}

func endingOf(t *testing.T, config wazero.RuntimeConfig, m Module, wasm []byte) ending {
	runtime := wazero.NewRuntimeWithConfig(ctx, config)
	defer runtime.Close(ctx)
	g := guestOf(t, runtime, &m, wasm)
	_, err := g.call(t, "run", 1_000_000, 12345)
	end := ending{trapped: err != nil, fuel: g.fuel(), memory: sha256.Sum256(g.memory())}
	for _, name := range m.Globals {
		end.globals += fmt.Sprint(g.counter(name).Get(), " ")
	}
	return end
}

// checkCrowded compares the compiler, with detours, to the interpreter without. It returns what the interpreter did.
func checkCrowded(t *testing.T, seed uint64) (*Module, ending) {
	m, err := Rewrite(crowded(seed, false), 2)
	if err != nil {
		t.Fatalf("seed %d: %v", seed, err)
	}
	want := endingOf(t, wazero.NewRuntimeConfigInterpreter(), *m, m.Plain)
	if got := endingOf(t, wazero.NewRuntimeConfigCompiler(), *m, m.Detoured()); got != want {
		t.Errorf("seed %d, on instruction %#x: the compiler leaves\n%v, and the interpreter\n%v", seed, subjectOf(seed).op, got, want)
	}
	return m, want
}

func TestTheEnginesAgreeOnCrowdedModules(t *testing.T) {
	modules, traps := uint64(*rounds*len(subjects)), uint64(0)
	if testing.Short() {
		modules = uint64(len(subjects))
	}
	for i := range modules {
		if _, end := checkCrowded(t, *firstSeed+i); end.trapped {
			traps++
		}
	}
	if traps > modules/4 {
		t.Errorf("%d of %d modules trapped, and so compared little", traps, modules)
	}
}

// Lean code has other shapes than the whole module's, and so might meet other faults of the compiler.
func TestTheEnginesAgreeOnCrowdedLeanModules(t *testing.T) {
	modules, quits := uint64(*rounds*len(subjects)), uint64(0)
	if testing.Short() {
		modules = uint64(len(subjects))
	}
	for i := range modules {
		seed := *firstSeed + i
		m, err := Rewrite(crowded(seed, true), 2)
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		want, got := endingOf(t, wazero.NewRuntimeConfigInterpreter(), *m, m.Plain), leanEndingOf(t, m)
		if want.globals = ""; got.trapped {
			quits++
		} else if got != want {
			t.Errorf("seed %d, on instruction %#x: the lean form leaves\n%v, and the interpreter\n%v", seed, subjectOf(seed).op, got, want)
		}
	}
	if t.Log(quits, "quit"); quits > modules/4 {
		t.Errorf("%d of %d modules quit, and so compared little", quits, modules)
	}
}

func leanEndingOf(t *testing.T, m *Module) ending {
	var globals []uint64
	r := &reader{b: m.source.sections[secGlobal]}
	for range r.u32() {
		globals = append(globals, uint64(readConstant(r, r.take(2)[0])))
	}
	runtime := wazero.NewRuntimeWithConfig(ctx, wazero.NewRuntimeConfigCompiler())
	defer runtime.Close(ctx)
	g := guestOf(t, runtime, m, leanOf(t, m, globals))
	results, err := g.instance.ExportedFunction(GatePrefix+"run").Call(ctx, 12345, 1_000_000)
	if err != nil || int64(results[0]) < Quit {
		return ending{trapped: true}
	}
	return ending{fuel: int64(results[0]), memory: sha256.Sum256(g.memory())}
}

// Each fault of the engine shows in a crowded module that lacks the detours. If one no longer does after
// an upgrade of the engine, then logs below format level 4 may no longer replay.
func TestTheEngineNeedsEachDetour(t *testing.T) {
	amd64, arm64 := runtime.GOARCH == "amd64", runtime.GOARCH == "arm64"
	for _, fault := range []struct {
		name    string
		here    bool
		op, typ byte
		round   int // in which it is known to show; another processor may need more
	}{
		{"select", amd64, opSelect, f64, 12},
		{"copysign", amd64, opF32Copysign, f32, 10},
		{"unsigned conversion", amd64, opF64ConvertI64U, f64, 187},
		{"clz", amd64 && !cpu.X86.HasBMI1, opI32Clz, i32, 42},
		{"order of an and", amd64, opI64LtS, i32, 69},
		{"order of an and", arm64, opI64LtS, i32, 53},
		{"remainder", arm64, opI32RemU, i32, 0},
		{"popcnt", arm64, opI32Popcnt, i32, 20},
	} {
		if !fault.here {
			continue
		}
		first := slices.IndexFunc(subjects, func(s subject) bool { return s.op == fault.op && s.to == fault.typ })
		shows := func(round int) bool {
			m, want := checkCrowded(t, uint64(first+round*len(subjects)))
			return endingOf(t, wazero.NewRuntimeConfigCompiler(), *m, m.Plain) != want
		}
		round := fault.round
		for !shows(round) {
			if round++; round == fault.round+5000 {
				t.Fatalf("%s: the compiler is right without the detour", fault.name)
			}
		}
		t.Logf("%s is wrong without its detour in round %d", fault.name, round)
	}
}

// The engine's faults depend on every instruction, so old logs replay only if the plain code stays exactly as it was.
func TestThePlainCodeIsThatOfRelease120(t *testing.T) {
	paths, _ := filepath.Glob(filepath.Join(specFolder(t, "v2"), "*.wasm"))
	sum := sha256.New()
	for _, path := range paths {
		wasm, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		if m, err := Rewrite(wasm, 4); err == nil {
			sum.Write(m.Plain)
		}
	}
	for seed := range uint64(100) {
		if m, err := Rewrite(generate(randomBytes(seed)), 2); err == nil {
			sum.Write(m.Plain)
		}
	}
	if got := fmt.Sprintf("%x", sum.Sum(nil)[:16]); got != "9a881e6386a8f8254a98792621b8453e" {
		t.Errorf("the plain code has changed: its hash is %s", got)
	}
}
