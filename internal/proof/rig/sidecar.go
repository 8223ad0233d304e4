package rig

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
	"example.com/rulebook/internal/proof/rig/wan"
)

// sidecarVariable names the job of a program that was started as a sidecar.
const sidecarVariable = "RULEBOOK_DRILL_SIDECAR"

var jobs = map[string]func() error{
	"network": func() error { return serveLinks(os.Args[1]) },
	"builder": func() error { return buildModule(os.Args[1], os.Args[2]) },
	"janitor": func() error { return sweepUp(os.Args[1], os.Args[2]) },
}

// AddSidecar adds a job that a copy of this program can be started for. Call it while packages are initialized.
func AddSidecar(name string, job func() error) { jobs[name] = job }

// RunSidecar does a sidecar's work and exits, if this process was started as one.
// A program that opens a Workshop must call it first.
func RunSidecar() {
	job := jobs[os.Getenv(sidecarVariable)]
	if job == nil {
		return
	}
	if err := job(); err != nil {
		fmt.Fprintln(os.Stderr, "drill:", err)
		os.Exit(1)
	}
	os.Exit(0)
}

func serveLinks(threads string) error {
	count, err := strconv.Atoi(threads)
	if err != nil {
		return err
	}
	debug.SetGCPercent(1000)
	runtime.GOMAXPROCS(count)
	return wan.Serve(os.Stdin, os.Stdout)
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

// A sidecar is a copy of this program that leads a process group of its own,
// so that a signal to the drill's group does not reach it.
type sidecar struct {
	cmd *exec.Cmd
	in  io.WriteCloser
	out io.Reader
}

func startSidecar(job string, args ...string) (*sidecar, error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	s := &sidecar{cmd: exec.Command(self, args...)}
	s.cmd.Env = append(os.Environ(), sidecarVariable+"="+job)
	s.cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	s.cmd.Stderr = os.Stderr
	if s.in, err = s.cmd.StdinPipe(); err != nil {
		return nil, err
	}
	if s.out, err = s.cmd.StdoutPipe(); err != nil {
		return nil, err
	}
	return s, s.cmd.Start()
}

func (s *sidecar) stop() error {
	s.in.Close()
	return s.cmd.Wait()
}
