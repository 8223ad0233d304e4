// Package story runs scripts that use the rulebook command as a person would, with real processes.
//
// The scripts are shared out between several packages' tests, by subject. Those all share one queue: see claimPorts.
package story

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	_ "example.com/rulebook/internal/cli" // so that a change to the program drops a cached result
	"example.com/rulebook/internal/proof/cache"
)

var (
	bin       string // holds the programs under test
	asShipped bool   // they are built as a user would build them, with no cache of modules and machine code
	// racing finds data races in real replicas. It is off because it makes every script far slower.
	// Set it after a change to what goroutines share, as CI does for some scripts. See journal/a-faster-ci.md.
	racing = os.Getenv("RULEBOOK_TEST_RACE") != ""
)

// root is the repository.
var root = sync.OnceValues(func() (string, error) {
	file, err := exec.Command("go", "env", "GOMOD").Output()
	return filepath.Dir(string(file)), err
})

// Main is the TestMain of a package that runs stories.
func Main(m *testing.M) {
	var err error
	if bin, err = os.MkdirTemp("", "rulebook-test-"); err != nil {
		panic(err)
	}
	defer os.RemoveAll(bin)
	// A script that forgets its keys for S3 must not ask for the role of the machine that runs the tests.
	os.Setenv("AWS_EC2_METADATA_SERVICE_ENDPOINT", "http://127.0.0.1:1")
	m.Run()
}

// MainAsShipped is like Main, for stories in which it matters that every module is really built and compiled.
func MainAsShipped(m *testing.M) {
	asShipped = true
	Main(m)
}

// noteSources lists every folder of the repository. The go command notices, and so drops its
// cached result when one changes. It cannot see what the programs and the rules are built from.
func noteSources() {
	top, _ := root() // setUp reports any trouble
	filepath.WalkDir(top, func(_ string, entry os.DirEntry, err error) error {
		if err == nil && entry.IsDir() && entry.Name() == ".git" {
			return filepath.SkipDir
		}
		return nil
	})
}

var buildPrograms = sync.OnceValue(func() error {
	noteSources()
	return errors.Join(
		Build(filepath.Join(bin, "rulebook"), "./cmd/rulebook"),
		Build(filepath.Join(bin, "rulebook-faults"), "./cmd/rulebook", "faults"),
	)
})

// Build builds a program of this repository, with build tags. It has the race detector if $RULEBOOK_TEST_RACE is set.
func Build(dest, pkg string, tags ...string) error {
	top, err := root()
	if err != nil {
		return err
	}
	if !asShipped {
		tags = append(tags, "cached")
	}
	return cache.Program(dest, top, pkg, "-tags="+strings.Join(tags, ","), fmt.Sprint("-race=", racing))
}

// Run runs the scripts that params name. They get this package's verbs and setting, before any that params add.
func Run(t *testing.T, params testscript.Params) {
	if testing.Short() {
		params = shorten(t, params)
	}
	if err := buildPrograms(); err != nil {
		t.Fatal(err)
	}
	all, more := maps.Clone(verbs), params.Setup
	maps.Copy(all, params.Cmds)
	params.Cmds, params.RequireExplicitExec = all, true
	if params.Condition == nil {
		params.Condition = holdsCondition
	}
	params.Setup = func(env *testscript.Env) error {
		if err := setUp(env); err != nil || more == nil {
			return err
		}
		return more(env)
	}
	testscript.Run(t, params)
}

// setUp gives a script the programs, Go, and these variables:
//
//	$ROOT, $LANTERNA, $JARS   the repository, and two sets of rules
//	$P0 to $P9                free ports, each with the one 50 above it
//	$A0 to $A9                the same, as loopback addresses
//	$Q0 to $Q9                those 50 above
func setUp(env *testscript.Env) error {
	root, err := root()
	if err != nil {
		return err
	}
	// Go's caches and settings hang on the real environment.
	env.Vars = append(os.Environ(), "WORK="+env.WorkDir, "RULEBOOK_ADDR=", "RULEBOOK_CREDENTIALS=")
	env.Setenv("PATH", bin+string(os.PathListSeparator)+os.Getenv("PATH"))
	env.Setenv("ROOT", root)
	env.Setenv("LANTERNA", filepath.Join(root, "examples/lanterna"))
	env.Setenv("JARS", filepath.Join(root, "cmd/rulebook/testdata/jars"))

	reportCrashes(env)

	first, claim := claimPorts()
	env.Defer(func() { claim.Close() })
	for i := range scriptPorts {
		env.Setenv(fmt.Sprint("P", i), strconv.Itoa(first+i))
		env.Setenv(fmt.Sprint("Q", i), strconv.Itoa(first+50+i))
		env.Setenv(fmt.Sprint("A", i), address(first+i))
	}
	env.Setenv("RULEBOOK_ADDR", address(first))

	env.Values[loadsKey{}] = loads{}
	env.Values[brokersKey{}] = brokers{}
	env.Values[heldKey{}] = held{}
	running := processes{}
	env.Values[processesKey{}] = running
	env.Defer(running.killAll)
	return nil
}

const scriptPorts = 10

// claimPorts finds a hundred ports below those that systems hand out by
// themselves. Listening on the last keeps other scripts away from the rest.
// So the hundreds are also the queue for the scripts of all packages. $RULEBOOK_TEST_SCRIPTS makes it narrower,
// which keeps them from starving each other. It is off because the right width depends on the cores. Set it to run many packages at once. See journal/a-faster-ci.md.
func claimPorts() (first int, claim net.Listener) {
	hundreds := 70
	if most, _ := strconv.Atoi(os.Getenv("RULEBOOK_TEST_SCRIPTS")); most > 0 {
		hundreds = min(hundreds, most)
	}
	for ; ; time.Sleep(50 * time.Millisecond) {
		first = 10_000 + 100*rand.IntN(hundreds)
		claim, err := net.Listen("tcp", address(first+99))
		if err != nil {
			continue
		}
		if free(first) && free(first+50) {
			return first, claim
		}
		claim.Close()
	}
}

func free(first int) bool {
	for i := range scriptPorts {
		listener, err := net.Listen("tcp", address(first+i))
		if err != nil {
			return false
		}
		listener.Close()
	}
	return true
}

func address(port int) string { return "127.0.0.1:" + strconv.Itoa(port) }
