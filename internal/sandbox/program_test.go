package sandbox

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"example.com/rulebook/internal/sandbox/meter"
)

func TestLoadRefusesWithTheReason(t *testing.T) {
	level := []string{levelPrefix + "1"}
	for reason, wasm := range map[string][]byte{
		"not a WebAssembly module":     []byte("package main"),
		"ends too soon":                sketch{functions: only(), exports: level}.bytes()[:40],
		"does not export rulebook":     sketch{functions: only()}.bytes(),
		"type mismatch":                sketch{functions: only(add), exports: level}.bytes(),
		"too many pages":               sketch{functions: only(), exports: level, pages: memoryPages + 1}.bytes(),
		"bytes long":                   sketch{functions: only(make([]byte, meter.MaxModuleSize)), exports: level}.bytes(),
		`imports "sock_accept"`:        sketch{functions: only(), exports: level, imports: wasi("sock_accept", "iii", "i")}.bytes(),
		`imports "get" from "env"`:     sketch{functions: only(), exports: level, imports: []sketchImport{{"env", "get", "ii", "i"}}}.bytes(),
		"must be (i32) -> ()":          sketch{functions: only(), exports: level, imports: wasi("proc_exit", "", "")}.bytes(),
		"out_of_fuel in meter.start":   sketch{functions: only(forever, again), exports: level, start: true}.bytes(),
		"stack_overflow in _initializ": sketch{functions: only(callTo(0)), exports: append(level, "_initialize")}.bytes(),
		"trap in rulebook_level_1":     sketch{functions: only(unreachable), exports: level}.bytes(),
	} {
		_, err := Load(wasm, Options{})
		if refusal, ok := errors.AsType[*Refusal](err); !ok || !strings.Contains(refusal.Reason, reason) {
			t.Errorf("got %v, want a refusal that says %q", err, reason)
		}
	}
}

func TestANewerLevelIsNeverJudged(t *testing.T) {
	newer := sketch{functions: only([]byte{0xfd, 0}), imports: wasi("future", "", ""), exports: []string{levelPrefix + "7"}}
	_, err := Load(newer.bytes(), Options{})
	if level, ok := errors.AsType[*LevelError](err); !ok || *level != (LevelError{Needs: 7, Has: HostLevel}) {
		t.Errorf("got %v", err)
	}
}

func TestAFaultInTheHostIsAnError(t *testing.T) {
	faults := map[string]func(*Instance, []uint64){
		"index":  func(_ *Instance, stack []uint64) { stack[len(stack)] = 0 },
		"error":  func(*Instance, []uint64) { panic(errors.New("unreachable")) },
		"string": func(*Instance, []uint64) { panic("wasm error: unreachable") },
	}
	for name, fault := range faults {
		wasiCalls[name] = hostFunc{call: fault}
		defer delete(wasiCalls, name)
		for engine, o := range engines {
			in, _ := startSketch(t, sketch{imports: wasi(name, "", ""), functions: only(callTo(0))}, o)
			if end, err := in.run(must(in.export("run", signature("", "")))(t), callFuel); err == nil {
				t.Errorf("%s in the %s became the result %+v", name, engine, end)
			}
		}
	}
}

func TestAClosedInstanceGivesAnError(t *testing.T) {
	in, _ := startSketch(t, sketch{functions: only()}, Options{})
	in.Close()
	if err := in.reset(); !errors.Is(err, errClosed) {
		t.Errorf("got %v", err)
	}
}

func describeResult(r Result) string {
	return fmt.Sprintf("%v %s %x fuel=%d %q", r.Outcome, r.Reason, r.Reply, r.Fuel, r.Printed)
}

// Goroutines, recover and a growing stack all resume in the middle of a straightened function.
func TestGoStillMeansWhatItSays(t *testing.T) {
	in := startInstance(t, unruly(t), Options{})
	reply := in.program.Description().Methods[0].Reply
	for deed, want := range map[string]uint64{"climb": 465, "rescue": 13, "relay": 99, "churn": 1770 * 1770, "grow": 0, "nan": 0x7ff8 << 48} {
		r := act(t, in, deed)
		var got struct{ Numbers []uint64 }
		if err := reply.Unmarshal(r.Reply, &got); err != nil || !slices.Equal(got.Numbers, []uint64{want}) {
			t.Errorf("%s: %s, want %d", deed, describeResult(r), want)
		}
	}
}

func TestResultsDependOnNeitherEngineNorHistory(t *testing.T) {
	deeds := append(slices.Sorted(maps.Keys(misdeeds)), "remember", "range", "nan", "grow", "climb", "rescue", "relay")
	used := startInstance(t, unruly(t), Options{})
	interpreted := startInstance(t, unruly(t), Options{Interpreter: true})
	if !bytes.Equal(used.program.image.memory, interpreted.program.image.memory) {
		t.Fatal("the engines take different images")
	}
	want := map[string]string{}
	for _, deed := range deeds {
		fresh := must(used.program.NewInstance())(t)
		want[deed] = describeResult(act(t, fresh, deed))
		fresh.Close()
		if got := describeResult(act(t, interpreted, deed)); got != want[deed] {
			t.Errorf("%s: interpreted %s\ncompiled %s", deed, got, want[deed])
		}
	}
	random := rand.New(rand.NewPCG(3, 4))
	for range 500 {
		deed := deeds[random.IntN(len(deeds))]
		if got := describeResult(act(t, used, deed)); got != want[deed] {
			t.Fatalf("%s: well used %s\nfresh %s", deed, got, want[deed])
		}
	}
	checkReset(t, used, "a long history")
}

func TestLanternaIsTheSameOnEveryInstance(t *testing.T) {
	compiled := startInstance(t, lanternaV3(t), Options{})
	interpreted := startInstance(t, lanternaV3(t), Options{Interpreter: true})
	requests := traffic(t, compiled, 500)
	programs := []*Program{compiled.program, compiled.program, interpreted.program}
	histories := make([][]string, len(programs))
	var running sync.WaitGroup
	for i, p := range programs {
		s := provision(t, compiled)
		running.Go(func() {
			in, err := p.NewInstance()
			if err != nil {
				t.Error(err)
				return
			}
			for n, r := range requests {
				result, err := in.Call(r.method, nil, r.args, noon+int64(n)*60e9, s)
				histories[i] = append(histories[i], fmt.Sprint(describeResult(result), err))
			}
			histories[i] = append(histories[i], fmt.Sprint(s.records))
		})
	}
	running.Wait()
	for _, history := range histories[1:] {
		if !slices.Equal(history, histories[0]) {
			t.Error("the histories differ")
		}
	}
}
