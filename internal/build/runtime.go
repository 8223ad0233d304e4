package build

import (
	"encoding/json"
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"go/version"
	"os"
	"path/filepath"
	"slices"
)

// Most of a module is Go's runtime, which every replica must compile at every upgrade. Half of
// that can never run in the sandbox: memory is reset and not collected, nobody can trace or profile
// a command, and there is one thread and no C. The linker cannot know this. So a build closes the
// ways into those parts, by a first statement in a few functions, and the linker drops the rest.
//
// That changes how a module is made, and not how one is run. Any other toolchain's still works.

// trimmedGo is the release whose runtime the cuts were read against. Others are left whole.
const trimmedGo = "go1.26"

// What a function does in place of its work.
const (
	nothing = "return"
	no      = "return false"
	never   = `throw("this part of the runtime is left out of rules")` // the other cuts, or the platform, leave no way to it
)

// cuts holds them by file and function.
var cuts = map[string]map[string]string{
	// The collector, with its sweeper and its scavenger.
	"mgc.go":         {"gcStart": nothing, "GC": nothing, "gcenable": nothing, "gcTrigger.test": no},
	"mgcmark.go":     {"gcAssistAlloc": never, "gcmarknewobject": never},
	"mgcpacer.go":    {"*gcControllerState.revise": never, "*gcControllerState.findRunnableGCWorker": never, "*gcControllerState.assignWaitingGCWorker": never},
	"mgcsweep.go":    {"deductSweepCredit": nothing, "*activeSweep.begin": "return sweepLocker{mheap_.sweepgen, false}", "*activeSweep.isDone": "return true", "*activeSweep.end": never, "*sweepLocked.sweep": never},
	"mgcscavenge.go": {"*pageAlloc.scavenge": "return 0"},
	"mheap.go":       {"*mheap.reclaim": never},
	"mbitmap.go":     {"bulkBarrierPreWrite": nothing, "bulkBarrierPreWriteSrcOnly": nothing, "typeBitsBulkBarrier": nothing},
	"mwbbuf.go":      {"wbBufFlush": never},
	"stack.go":       {"shrinkstack": never},

	// The tracer, profiles, and dumps of the runtime's own state.
	"trace.go":        {"StartTrace": `return errorString("rules cannot be traced")`},
	"traceruntime.go": {"traceEnabled": no, "traceAllocFreeEnabled": no, "traceShuttingDown": no, "traceLocker.ok": no},
	"malloc.go":       {"profilealloc": nothing},
	"mprof.go":        {"saveblockevent": nothing},
	"hexdump.go":      {"hexdumpWords": nothing},

	// Threads, C and plugins.
	"proc.go":    {"newm": never, "mexit": never, "newextram": never, "*p.destroy": never, "defaultGOMAXPROCSUpdateEnable": nothing, "schedtrace": nothing},
	"cgocall.go": {"cgocall": never},
	"type.go":    {"typelinksinit": nothing},

	// Tests of the toolchain, at every start.
	"runtime1.go": {"check": nothing},
	"symtab.go":   {"moduledataverify": nothing},
}

// trimRuntime returns the flags that build with the cuts, and writes their files in temp.
// It returns none for a runtime that they do not fit.
func (t toolchain) trimRuntime(temp string) (flags []string, err error) {
	if version.Lang(t.GOVERSION) != trimmedGo {
		return nil, nil
	}
	replace := map[string]string{}
	for name, functions := range cuts {
		original, trimmed := filepath.Join(t.GOROOT, "src", "runtime", name), filepath.Join(temp, name)
		source, ok := cut(original, functions)
		if !ok {
			return nil, nil
		}
		if err := os.WriteFile(trimmed, source, 0o600); err != nil {
			return nil, err
		}
		replace[original] = trimmed
	}
	overlay := filepath.Join(temp, "overlay.json")
	text, _ := json.Marshal(map[string]any{"Replace": replace}) // strings always encode
	// With no collector, no store needs a write barrier.
	return []string{"-overlay=" + overlay, "-gcflags=all=-wb=false"}, os.WriteFile(overlay, text, 0o600)
}

// cut returns a file with the statements put in, and whether it has all the functions.
// Every line keeps its number, for the sake of tracebacks.
func cut(path string, functions map[string]string) ([]byte, bool) {
	source, err := os.ReadFile(path)
	if err != nil {
		return nil, false
	}
	file, err := parser.ParseFile(token.NewFileSet(), path, source, parser.SkipObjectResolution)
	if err != nil {
		return nil, false
	}
	found := 0
	for _, declaration := range slices.Backward(file.Decls) {
		f, ok := declaration.(*ast.FuncDecl)
		if !ok || f.Body == nil {
			continue
		}
		name := f.Name.Name
		if f.Recv != nil {
			name = types.ExprString(f.Recv.List[0].Type) + "." + name
		}
		if statement, ok := functions[name]; ok {
			source = slices.Insert(source, int(f.Body.Lbrace-file.FileStart)+1, []byte("if true {"+statement+"};")...)
			found++
		}
	}
	return source, found == len(functions)
}
