package main

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"sync"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"
)

// bin holds the programs under test, built as a user would build them.
var bin string

func TestMain(m *testing.M) {
	var err error
	if bin, err = os.MkdirTemp("", "rulebook-test-"); err != nil {
		panic(err)
	}
	defer os.RemoveAll(bin)
	m.Run()
}

var buildPrograms = sync.OnceValue(func() error {
	for name, tags := range map[string]string{"rulebook": "", "rulebook-faults": "faults"} {
		if output, err := exec.Command("go", "build", "-tags", tags, "-o", filepath.Join(bin, name), ".").CombinedOutput(); err != nil {
			return fmt.Errorf("building %s: %w\n%s", name, err, output)
		}
	}
	return nil
})

// TestScripts runs each story in testdata/scripts against real processes.
func TestScripts(t *testing.T) {
	t.Parallel()
	if err := buildPrograms(); err != nil {
		t.Fatal(err)
	}
	testscript.Run(t, testscript.Params{Dir: "testdata/scripts", Setup: setUp, Cmds: verbs, RequireExplicitExec: true})
}

// setUp gives a script the programs, Go, and these variables:
//
//	$ROOT, $LANTERNA, $JARS   the repository, and two sets of rules
//	$P0 to $P9                free ports, each with the one 50 above it
//	$A0 to $A9                the same, as loopback addresses
//	$Q0 to $Q9                those 50 above
func setUp(env *testscript.Env) error {
	root, err := filepath.Abs("../..")
	if err != nil {
		return err
	}
	// Go's caches and settings hang on the real environment.
	env.Vars = append(os.Environ(), "WORK="+env.WorkDir, "RULEBOOK_ADDR=", "RULEBOOK_CREDENTIALS=")
	env.Setenv("PATH", bin+string(os.PathListSeparator)+os.Getenv("PATH"))
	env.Setenv("ROOT", root)
	env.Setenv("LANTERNA", filepath.Join(root, "examples/lanterna"))
	env.Setenv("JARS", filepath.Join(root, "cmd/rulebook/testdata/jars"))

	first, claim := claimPorts()
	env.Defer(func() { claim.Close() })
	for i := range scriptPorts {
		env.Setenv(fmt.Sprint("P", i), strconv.Itoa(first+i))
		env.Setenv(fmt.Sprint("Q", i), strconv.Itoa(first+50+i))
		env.Setenv(fmt.Sprint("A", i), address(first+i))
	}
	env.Setenv("RULEBOOK_ADDR", address(first))

	env.Values[loadsKey{}] = loads{}
	running := processes{}
	env.Values[processesKey{}] = running
	env.Defer(running.killAll)
	return nil
}

const scriptPorts = 10

// claimPorts finds a hundred ports below those that systems hand out by
// themselves. Listening on the last keeps other scripts away from the rest.
func claimPorts() (first int, claim net.Listener) {
	for {
		first = 10_000 + 100*rand.IntN(70)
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
