package node

import (
	"errors"
	"os"
	"os/exec"
	"testing"

	"golang.org/x/sys/unix"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/sandbox"
	"example.com/rulebook/internal/size"
)

func TestOnOneCoreACompilationYieldsOnlyWhileTheReplicaServes(t *testing.T) {
	if !size.Small() {
		again := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		again.Env = append(os.Environ(), "GOMAXPROCS=1")
		if said, err := again.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, said)
		}
		return
	}
	nice := func() int {
		priority, _ := unix.Getpriority(unix.PRIO_PROCESS, 0)
		return 20 - priority
	}
	for serving, want := range map[bool]int{false: nice(), true: max(nice(), niceness)} {
		ps := newPrograms()
		ps.serving = func() bool { return serving }
		ps.load = func([]byte, sandbox.Options) (*sandbox.Program, error) {
			if got := nice(); got != want && !(serving && got == niceness) { // root may also raise a priority
				t.Errorf("serving is %v, and the niceness is %d, want %d", serving, got, want)
			}
			return nil, errors.ErrUnsupported
		}
		if _, err := ps.Load(protocol.HashOf(nil), nil); !errors.Is(err, errors.ErrUnsupported) {
			t.Errorf("it was not compiled: %v", err)
		}
	}
}
