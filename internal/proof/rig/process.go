package rig

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"example.com/rulebook/internal/cluster"
	"example.com/rulebook/internal/node/witness"
)

// Process is a program with a folder of its own, which may be started and ended many times.
// Its methods must not be called concurrently.
type Process struct {
	Dir string
	// Prefix is a command that runs the program, such as taskset. It holds from the next start.
	Prefix []string
	// OnCrash, if it is set, is told when the program ends without Crash, PowerCut or Terminate.
	OnCrash func(err error)

	shop *Workshop
	line []string
	life *life // the latest, or nil before the first
}

// A life is one start of a Process.
type life struct {
	*os.Process
	doomed atomic.Bool
	gone   chan struct{}
}

// Program prepares any command line to run as a Process.
func (w *Workshop) Program(dir string, line ...string) *Process {
	return &Process{Dir: dir, shop: w, line: line}
}

// Serve prepares `rulebook serve` to run on a replica's folder.
func (w *Workshop) Serve(dir string) *Process { return w.Program(dir, w.Binary, "serve", "--dir", dir) }

// Log is the file that holds the output of all its starts, and how each ended.
func (p *Process) Log() string { return p.Dir + ".log" }

// Switch is the file that turns on one of the fault build's faults.
func (p *Process) Switch(name string) string { return filepath.Join(p.Dir, "faults", name) }

// Start runs the program on that many threads, or with 0 on as many as it likes. It does nothing if it is running.
func (p *Process) Start(threads int) error {
	if p.Running() {
		return nil
	}
	if err := os.MkdirAll(p.Switch(""), 0o700); err != nil {
		return err
	}
	log, err := os.OpenFile(p.Log(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	line := slices.Concat(p.Prefix, p.line)
	cmd := p.shop.command(context.Background(), line[0], line[1:]...)
	cmd.Env = append(cmd.Env, "RULEBOOK_FAULTS="+p.Switch(""))
	if threads > 0 {
		cmd.Env = append(cmd.Env, fmt.Sprint("GOMAXPROCS=", threads))
	}
	cmd.Stdout, cmd.Stderr = log, log
	if err := cmd.Start(); err != nil {
		return errors.Join(err, log.Close())
	}
	l := &life{Process: cmd.Process, gone: make(chan struct{})}
	p.life = l
	go func() {
		defer close(l.gone)
		defer log.Close()
		err := cmd.Wait()
		fmt.Fprintln(log, "the process ended:", err)
		p.shop.noteCrashIn(p.Log())
		if err == nil {
			err = errors.New("exit status 0")
		}
		if !l.doomed.Load() && p.OnCrash != nil {
			p.OnCrash(err)
		}
	}()
	return nil
}

// Running reports whether the program is alive, even if it is paused.
func (p *Process) Running() bool {
	if p.life == nil {
		return false
	}
	select {
	case <-p.life.gone:
		return false
	default:
		return true
	}
}

// Socketless reports whether the program is seen to run, and to have no socket open.
func (p *Process) Socketless() bool {
	if !p.Running() {
		return false
	}
	dir := fmt.Sprintf("/proc/%d/fd", p.life.Pid)
	files, err := os.ReadDir(dir)
	return err == nil && !slices.ContainsFunc(files, func(f os.DirEntry) bool {
		target, _ := os.Readlink(filepath.Join(dir, f.Name()))
		return strings.HasPrefix(target, "socket:")
	})
}

// Signal sends a signal, if the program is there to get it.
func (p *Process) Signal(s syscall.Signal) {
	if p.life != nil {
		p.life.Signal(s)
	}
}

// Freeze sends SIGSTOP to a program that runs and is not frozen already. It returns once every thread has stopped, and so is outside any write.
func (p *Process) Freeze() error {
	p.Signal(syscall.SIGSTOP)
	_, err := syscall.Wait4(p.life.Pid, nil, syscall.WUNTRACED, nil)
	return os.NewSyscallError("wait4", err)
}

// Gone waits for the program to end, and reports whether it did so within the limit.
func (p *Process) Gone(limit time.Duration) bool {
	if p.life != nil {
		select {
		case <-p.life.gone:
		case <-time.After(limit):
		}
	}
	return !p.Running()
}

// Terminate sends SIGTERM, as an operator would, and waits until the program is gone. A voter's witness stays.
func (p *Process) Terminate() { end(syscall.SIGTERM, p) }

// Crash sends SIGKILL to some programs at once, and waits until they are gone.
// Their machines stay up, so a voter's witness stays, and shows at its next start that its disk is not an old copy.
func Crash(some ...*Process) { end(syscall.SIGKILL, some...) }

// PowerCut crashes some replicas, and destroys their witnesses, even if they had ended before.
func PowerCut(replicas ...*Process) (err error) {
	Crash(replicas...)
	for _, p := range replicas {
		path, missing := p.Witness()
		if err = errors.Join(err, missing); missing == nil {
			err = errors.Join(err, os.RemoveAll(path))
		}
	}
	return err
}

// Witness returns the file in which a voter keeps its witness. A replica's folder has its name.
func (p *Process) Witness() (string, error) {
	file, err := cluster.Load(filepath.Join(p.Dir, cluster.FileName))
	if err != nil {
		return "", err
	}
	return witness.Path(file.ID, filepath.Base(p.Dir)), nil
}

func end(how syscall.Signal, some ...*Process) {
	running := slices.DeleteFunc(slices.Clone(some), func(p *Process) bool { return !p.Running() })
	for _, p := range running {
		p.life.doomed.Store(true)
		p.Signal(how)
		p.Signal(syscall.SIGCONT) // or one that is paused would never hear it
	}
	for _, p := range running {
		<-p.life.gone
	}
}
