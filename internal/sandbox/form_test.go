package sandbox

import (
	"runtime"
	"testing"

	"github.com/tetratelabs/wazero"
)

// A cache knows the code of a host module by that module's address, which the collector may give to another.
func TestAForgottenProgramLeavesNothingWrongInACache(t *testing.T) {
	defer KeepCode(keptCode)
	KeepCode(wazero.NewCompilationCache())
	o, nothing := Options{Interpreter: true}, func(*Instance) error { return nil }
	for range 5 {
		for range 20 {
			must(load(sketch{functions: only()}.bytes(), o, nothing))(t)
		}
		runtime.GC()
		for range 20 {
			_, run := startSketch(t, sketch{imports: wasi("sched_yield", "", "i"), functions: only(callTo(0), drop)}, o)
			if end := run(); end.failure != "" {
				t.Fatal(end)
			}
		}
	}
}
