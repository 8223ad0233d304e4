package local

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"runtime/debug"
	"strconv"
	"syscall"
	"time"

	"example.com/rulebook/internal/build"
	"example.com/rulebook/internal/drill/wan"
)

// helperVariable makes the running program act as one of the helpers.
const helperVariable = "RULEBOOK_DRILL_HELPER"

// RunHelper does a helper's work and exits, if this process was started as one.
// A program that starts a Cluster must call it first.
func RunHelper() {
	var err error
	switch os.Getenv(helperVariable) {
	case "network":
		debug.SetGCPercent(1000)
		runtime.GOMAXPROCS(share(networkParts))
		err = wan.Serve(os.Stdin, os.Stdout)
	case "builder":
		err = buildModule(os.Args[1], os.Args[2])
	case "janitor":
		err = sweepUp(os.Args[1], os.Args[2])
	default:
		return
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "drill:", err)
		os.Exit(1)
	}
	os.Exit(0)
}

// buildModule runs in a process of its own so that the compiler dies with the workshop.
func buildModule(rules, path string) error {
	module, err := build.Module(context.Background(), rules)
	if err != nil {
		return err
	}
	return os.WriteFile(path, module, 0o600)
}

// sweepUp waits for its input to close, which happens however the drill ends.
// Then it kills the cluster's process group, and removes its folder.
func sweepUp(group, dir string) error {
	signal.Ignore(syscall.SIGINT, syscall.SIGTERM, syscall.SIGHUP)
	id, err := strconv.Atoi(group)
	if err != nil {
		return err
	}
	io.Copy(io.Discard, os.Stdin)
	syscall.Kill(-id, syscall.SIGKILL)
	for range 50 { // a dying process may still be making files
		time.Sleep(20 * time.Millisecond)
		if err = os.RemoveAll(dir); err == nil {
			break
		}
	}
	return err
}

// A helper is a copy of this program that leads a process group of its own,
// so that a signal to the drill's group does not reach it.
type helper struct {
	cmd *exec.Cmd
	in  io.WriteCloser
	out io.Reader
}

func startHelper(role string, args ...string) (*helper, error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	h := &helper{cmd: exec.Command(self, args...)}
	h.cmd.Env = append(os.Environ(), helperVariable+"="+role)
	h.cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	h.cmd.Stderr = os.Stderr
	if h.in, err = h.cmd.StdinPipe(); err != nil {
		return nil, err
	}
	if h.out, err = h.cmd.StdoutPipe(); err != nil {
		return nil, err
	}
	return h, h.cmd.Start()
}

func (h *helper) stop() error {
	h.in.Close()
	return h.cmd.Wait()
}
