package lint

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
)

// layers lists the packages from the bottom up, each folder's parts before the folder itself.
// Each may import only those before it. A package that is not listed belongs to the folder above it.
var layers = []string{
	"internal/proof/known", "internal/proof/fuzzing", "internal/proof/crash",
	"internal/schema/snake", "sdk", "api/protocol", "api/voters", "api/status", "internal/words", "api/plan", "internal/release", "internal/schema", "api/feed",
	"internal/sandbox/meter", "internal/sheet", "internal/sandbox",
	"internal/machine/crew", "internal/machine/pages", "internal/machine/entry", "internal/machine/table", "internal/machine/kept",
	"internal/machine/codec", "internal/machine/refusal", "internal/machine/outcomes", "internal/machine/settings", "internal/machine/command",
	"internal/machine/lifecycle", "internal/machine/level5", "internal/machine",
	"internal/rehearsal/past", "internal/rehearsal",
	"internal/text", "internal/build", "internal/proof/cache", "sdk/sdktest", ".",
	"internal/durable", "internal/cluster", "internal/decimal", "internal/size", "internal/socket", "internal/stall", "internal/logs", "internal/dial",
	"internal/replica/consensus", "internal/replica/attest", "internal/replica/tree",
	"internal/replica/loop", "internal/replica/wire", "internal/replica/govern", "internal/replica/members", "internal/replica/order",
	"internal/replica/recent", "internal/replica/apply", "internal/replica/upgrade", "internal/replica/state", "internal/replica",
	"internal/node/storage", "internal/node/transport", "internal/node",
	"api", "internal/framed", "client", "internal/kafka",
	"internal/server/budget", "internal/server/conns", "internal/server/traffic", "internal/server/console", "internal/server/openapi", "internal/server/h2", "internal/server/neighbour", "internal/server/readers", "internal/server",
	"internal/archive/store", "internal/archive", "internal/export", "internal/mirror", "internal/importer", "internal/rerate",
	"internal/clients", "internal/cli/project", "internal/cli/batch", "internal/cli", "cmd/rulebook",
	"examples", "workloads", "internal/proof/story", "cmd/rulebook/running", "cmd/rulebook/recovering", "cmd/rulebook/changing", "cmd/rulebook/archiving",
	"cmd/rulebook/exporting", "cmd/rulebook/pacing", "cmd/rulebook/overriding", "cmd/rulebook/rehearsing", "cmd/rulebook/moving", "cmd/rulebook/starting", "cmd/rulebook/operating", "cmd/rulebook/long", "examples/lanterna/gy", "examples/lanterna/chf",
	"internal/proof/levels", "internal/proof/replay", "internal/proof/audit/steps", "internal/proof/sim", "internal/proof/rig", "internal/proof/drill", "internal/proof/trials", "cmd/drill",
	"internal/proof/audit", "internal/proof/compare", "internal/proof/spec", "packaging",
	"internal/proof/lint",
}

// Each of these lists stands for the packages below it too.
var (
	// The state machine gives the same results on every host.
	deterministic = []string{"api/protocol", "internal/schema", "internal/sandbox", "internal/machine"}
	// It starts goroutines only for its crew, whose order the tests in replay vary, and to have memory backed.
	concurrent = []string{"internal/machine/crew", "internal/machine/pages"}
	// The protocol is handed its clock, dice, disk and network, so that the simulator can run it.
	simulated = []string{"internal/rehearsal/past", "internal/replica"}

	// outside is the packages that reach the world, with those below them.
	outside = []string{
		"os", "net", "syscall", "io/ioutil", "path/filepath", "plugin", "crypto/rand", "crypto/tls", "math/rand", "hash/maphash",
		"golang.org/x/sys", "golang.org/x/net", "google.golang.org/grpc", "github.com/cockroachdb/pebble",
	}
	clocks = []string{
		"time.Now", "time.Since", "time.Until", "time.Sleep", "time.After", "time.AfterFunc", "time.Tick", "time.NewTicker", "time.NewTimer",
		"time.Local", "context.WithTimeout", "context.WithDeadline",
	}
)

// A rule returns what is wrong with a tree of sources.
type rule func(files []file) (faults []string)

var rules = map[string]rule{
	"it is all Go":                   allGo,
	"imports point down":             importsPointDown,
	"the core has no world":          coreHasNoWorld,
	"files are durable":              filesAreDurable,
	"rulebook knows no rules":        rulebookKnowsNoRules,
	"the client is light":            clientIsLight,
	"the model stands alone":         standsAlone("examples/lanterna/model"),
	"the sdk stands alone":           standsAlone("sdk", "internal/schema/snake"),
	"the rules do not use the model": rulesIgnoreModel,
	"the audit stands outside":       auditStandsOutside,
}

func TestRules(t *testing.T) {
	files := repository(t)
	for _, pkg := range slices.Concat(deterministic, simulated, []string{"client", "cmd/rulebook", "examples/lanterna/model", "sdk"}) {
		if !slices.ContainsFunc(files, func(f file) bool { return f.pkg == pkg }) {
			t.Errorf("a rule names %s, which has no sources", pkg)
		}
	}
	for name, check := range rules {
		for _, fault := range slices.Compact(check(files)) {
			t.Errorf("%s: %s", name, fault)
		}
	}
}

func TestRulesCatchPlantedFaults(t *testing.T) {
	for _, plant := range []struct{ rule, pkg, source string }{
		{"it is all Go", "internal/node/storage", `import "C"`},
		{"imports point down", "internal/machine/table", `import "example.com/rulebook/internal/machine"`},
		{"imports point down", "internal/unheard", ``},
		{"imports point down", "internal/proof/unheard", ``},
		{"the core has no world", "internal/machine", `import clock "time"; var _ = clock.Now()`},
		{"the core has no world", "internal/machine", `import "math/rand/v2"`},
		{"the core has no world", "internal/replica", `import "math/rand/v2"; var _ = rand.IntN(6)`},
		{"the core has no world", "internal/replica", `import "net/http"`},
		{"the core has no world", "internal/machine", `func f() { go f() }`},
		{"the core has no world", "internal/replica/consensus", `func f() { go f() }`},
		{"the core has no world", "internal/machine/pages", `import "golang.org/x/sys/unix"; var _ = unix.Open`},
		{"files are durable", "internal/node", `import "os"; var _ = os.WriteFile`},
		{"files are durable", "internal/cli", `import "os"; var _ = os.Rename`},
		{"files are durable", "internal/archive/store", `import "os"; var _ = os.O_CREATE`},
		{"rulebook knows no rules", "cmd/rulebook", `import "example.com/rulebook/examples/lanterna/model"`},
		{"the client is light", "client", `import "example.com/rulebook/internal/machine"`},
		{"the client is light", "client", `import "go.etcd.io/raft/v3"`},
		{"the model stands alone", "examples/lanterna/model", `import "example.com/rulebook/examples/lanterna/tariff"`},
		{"the sdk stands alone", "sdk", `import "github.com/zeebo/xxh3"`},
		{"the sdk stands alone", "sdk", `import "example.com/rulebook/internal/schema"`},
		{"the sdk stands alone", "internal/schema/snake", `import "github.com/zeebo/xxh3"`},
		{"the audit stands outside", "internal/proof/audit/history", `import "example.com/rulebook/internal/proof/drill/check"`},
		{"the audit stands outside", "internal/proof/audit", `import "example.com/rulebook/internal/cluster"`},
		{"the rules do not use the model", "examples/lanterna/tariff", `import "example.com/rulebook/examples/lanterna/model"`},
	} {
		files := read(t, fstest.MapFS{plant.pkg + "/x.go": {Data: []byte("package x; " + plant.source)}})
		if len(rules[plant.rule](files)) == 0 {
			t.Errorf("%q missed this in %s: %s", plant.rule, plant.pkg, plant.source)
		}
	}
}

// layerOf returns -1 for a package that has no place.
func layerOf(pkg string) int {
	for {
		parent := strings.LastIndexByte(pkg, '/')
		if i := slices.Index(layers, pkg); i >= 0 || parent < 0 {
			return i
		}
		pkg = pkg[:parent]
	}
}

func allGo(files []file) (faults []string) {
	for _, f := range files {
		if slices.Contains(f.imports, "C") {
			faults = append(faults, f.path+" calls C")
		}
	}
	return faults
}

func importsPointDown(files []file) (faults []string) {
	for _, f := range files {
		if layerOf(f.pkg) < 0 {
			faults = append(faults, fmt.Sprintf("%s has no place: add it to the layers", f.pkg))
			continue
		}
		for _, pkg := range f.ours {
			if layerOf(pkg) > layerOf(f.pkg) {
				faults = append(faults, fmt.Sprintf("%s imports %s, which lies above it", f.path, pkg))
			}
		}
	}
	return faults
}

func coreHasNoWorld(files []file) (faults []string) {
	for _, f := range files {
		if !within(f.pkg, deterministic...) && !within(f.pkg, simulated...) {
			continue
		}
		for _, pkg := range f.imports {
			if within(pkg, outside...) && !mayImport(f.pkg, pkg) {
				faults = append(faults, fmt.Sprintf("%s imports %s", f.path, pkg))
			}
		}
		for _, name := range f.uses {
			if touchesWorld(name) {
				faults = append(faults, fmt.Sprintf("%s uses %s", f.path, name))
			}
		}
		if f.starts && !within(f.pkg, concurrent...) {
			faults = append(faults, fmt.Sprintf("%s starts a goroutine, which the simulator cannot order", f.path))
		}
	}
	return faults
}

// mayImport holds the exceptions. touchesWorld says how little of each may be used.
func mayImport(importer, pkg string) bool {
	return pkg == "math/rand/v2" && within(importer, simulated...) ||
		pkg == "golang.org/x/sys/unix" && within(importer, deterministic...)
}

func touchesWorld(name string) bool {
	switch pkg, symbol, _ := strings.Cut(name, "."); pkg {
	case "rand": // only a source that it is handed
		return symbol != "Rand"
	case "unix": // only memory
		return !slices.ContainsFunc([]string{"Mmap", "Munmap", "Madvise", "MAP_", "MADV_", "PROT_", "ENOMEM"},
			func(prefix string) bool { return strings.HasPrefix(symbol, prefix) })
	}
	return slices.Contains(clocks, name)
}

func rulebookKnowsNoRules(files []file) (faults []string) {
	for _, pkg := range reach(files, "cmd/rulebook") {
		if within(pkg, "examples", "internal/proof") {
			faults = append(faults, "cmd/rulebook depends on "+pkg)
		}
	}
	return faults
}

// clientIsLight keeps the replica, and all that it needs, out of a caller's binary.
func clientIsLight(files []file) (faults []string) {
	allowed := []string{"api", "internal/dial", "internal/framed", "internal/schema", "internal/cluster", "internal/durable", "internal/text", "internal/words", "google.golang.org", "golang.org/x/sync", "golang.org/x/sys", "golang.org/x/text"}
	reached := reach(files, "client")
	for _, f := range files {
		for _, pkg := range f.imports {
			if slices.Contains(reached, f.pkg) && !standard(f, pkg) && !within(pkg, allowed...) {
				faults = append(faults, fmt.Sprintf("%s imports %s, and so would every caller", f.path, pkg))
			}
		}
	}
	return faults
}

// standsAlone allows some packages only each other, and the standard library.
func standsAlone(alone ...string) rule {
	return func(files []file) (faults []string) {
		for _, f := range files {
			for _, pkg := range f.imports {
				if slices.Contains(alone, f.pkg) && !standard(f, pkg) && !slices.Contains(alone, pkg) {
					faults = append(faults, fmt.Sprintf("%s imports %s", f.path, pkg))
				}
			}
		}
		return faults
	}
}

// auditStandsOutside keeps the audit to the public packages and the rig. The drill lies below it, and so cannot borrow its checker either.
func auditStandsOutside(files []file) (faults []string) {
	for _, f := range files {
		for _, pkg := range f.ours {
			if within(f.pkg, "internal/proof/audit") && !within(pkg, "api", "client", "sdk", "internal/proof/audit", "internal/proof/rig") {
				faults = append(faults, fmt.Sprintf("%s imports %s", f.path, pkg))
			}
		}
	}
	return faults
}

// rulesIgnoreModel keeps the model a second opinion.
func rulesIgnoreModel(files []file) (faults []string) {
	for _, f := range files {
		if within(f.pkg, "examples") && slices.Contains(f.ours, "examples/lanterna/model") {
			faults = append(faults, f.path+" imports the model")
		}
	}
	return faults
}

// filesAreDurable keeps what Rulebook writes down from vanishing in a power cut.
func filesAreDurable(files []file) (faults []string) {
	raw := []string{"os.WriteFile", "os.Create", "os.CreateTemp", "os.O_CREATE", "os.Mkdir", "os.MkdirAll", "os.Rename", "os.Link", "os.Symlink", "os.CopyFS"}
	exempt := []string{
		"internal/durable", "internal/proof", "internal/node/hooks_faults.go",
		"internal/build",             // temporary files
		"internal/node/bootstrap.go", // a spool with no name
		"internal/node/feed.go",      // a cache, which is checked when it is read
		"internal/node/witness",      // which must not outlast the power
		"internal/cli/supervisor.go", // the logs of dev's replicas
		"internal/clients/write.go",  // folders of source, which others may read too
		"internal/cli/project",       // a draft, which is synced as a whole
	}
	for _, f := range files {
		if !within(f.pkg, "internal", "client", "cmd/rulebook") || within(f.path, exempt...) {
			continue
		}
		for _, use := range f.uses {
			if slices.Contains(raw, use) {
				faults = append(faults, fmt.Sprintf("%s uses %s, which does not sync: use internal/durable", f.path, use))
			}
		}
	}
	return faults
}
