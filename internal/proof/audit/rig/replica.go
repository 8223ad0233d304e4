package rig

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"
)

// Replica is one folder, and the process that serves it.
type Replica struct {
	Name, Dir string
	OpenFiles int // the most that it may have from its next start, unless 0
	binary    string
	process   *os.Process
	exited    chan struct{}
}

// Data is the replica's disk.
func (r *Replica) Data() string { return filepath.Join(r.Dir, "data") }

// Log holds the output of all its starts.
func (r *Replica) Log() string { return r.Dir + ".log" }

// Switch is the file that turns on one of the fault build's faults.
func (r *Replica) Switch(name string) string { return filepath.Join(r.Dir, "faults", name) }

// Start runs the replica on that many threads, unless it is running.
func (r *Replica) Start(threads int) error {
	if r.Running() {
		return nil
	}
	log, err := os.OpenFile(r.Log(), os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o644)
	if err := errors.Join(err, os.MkdirAll(r.Switch(""), 0o755)); err != nil {
		return err
	}
	command := exec.Command(r.binary, "serve", "--dir", r.Dir)
	if r.OpenFiles > 0 {
		command = exec.Command("prlimit", append([]string{fmt.Sprint("--nofile=", r.OpenFiles)}, command.Args...)...)
	}
	command.Env = append(os.Environ(), "RULEBOOK_FAULTS="+r.Switch(""), fmt.Sprint("GOMAXPROCS=", threads))
	command.Stdout, command.Stderr = log, log
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := command.Start(); err != nil {
		return errors.Join(err, log.Close())
	}
	exited := make(chan struct{})
	r.process, r.exited = command.Process, exited
	go func() {
		fmt.Fprintln(log, "the process ended:", command.Wait())
		log.Close()
		close(exited)
	}()
	return nil
}

// Running reports whether the process is alive, even if it is paused.
func (r *Replica) Running() bool {
	select {
	case <-r.exited:
		return false
	default:
		return r.process != nil
	}
}

// Signal sends a signal, if there is a process to get it.
func (r *Replica) Signal(signal syscall.Signal) {
	if r.Running() {
		_ = r.process.Signal(signal) // it may just have exited
	}
}

// Gone waits for the process to exit, and reports whether it did.
func (r *Replica) Gone(limit time.Duration) bool {
	select {
	case <-r.exited:
	case <-time.After(limit):
	}
	return !r.Running()
}

// CopyDisk freezes the replica for as long as it takes to copy its disk.
func (r *Replica) CopyDisk(to string) error {
	r.Signal(syscall.SIGSTOP)
	defer r.Signal(syscall.SIGCONT)
	time.Sleep(200 * time.Millisecond) // calls that are in the kernel still finish
	return errors.Join(os.RemoveAll(to), os.CopyFS(to, os.DirFS(r.Data())))
}

// ReplaceDisk gives a stopped replica a copy of another disk.
func (r *Replica) ReplaceDisk(from string) error {
	return errors.Join(os.RemoveAll(r.Data()), os.CopyFS(r.Data(), os.DirFS(from)))
}

// Damage flips a bit in, truncates or removes one file of a stopped replica, and says which.
func (r *Replica) Damage(random *rand.Rand) (string, error) {
	patterns := []string{"log/*.log", "log/*.log", "log/*.sst", "log/MANIFEST*", "snapshots/*", "snapshots/*", "identity", "log", "log/floor.*"}
	pattern, pick, where, how := patterns[random.IntN(len(patterns))], random.Float64(), random.Float64(), random.IntN(5)
	paths, _ := filepath.Glob(filepath.Join(r.Data(), pattern))
	if len(paths) == 0 {
		return r.Damage(random)
	}
	path := paths[int(pick*float64(len(paths)))]
	data, _ := os.ReadFile(path) // a folder has none, and is removed
	at := int(where * float64(len(data)))
	switch {
	case len(data) == 0 || how == 0:
		return "removed " + path, os.RemoveAll(path)
	case how == 1:
		return fmt.Sprintf("cut %s at %d of %d", path, at, len(data)), os.Truncate(path, int64(at))
	}
	data[at] ^= 1 << (at % 8)
	return fmt.Sprintf("flipped %s at %d of %d", path, at, len(data)), os.WriteFile(path, data, 0o644)
}

// DamageTail harms the last 20 kB of a stopped replica's newest write-ahead file, in one of these ways: "flip", "cut", "zero" or "remove".
func (r *Replica) DamageTail(how string, random *rand.Rand) (string, error) {
	paths, _ := filepath.Glob(filepath.Join(r.Data(), "log/*.log"))
	for _, path := range slices.Backward(paths) {
		data, err := os.ReadFile(path)
		if len(data) == 0 && err == nil {
			continue
		}
		if err != nil || how == "remove" {
			return "removed " + path, errors.Join(err, os.Remove(path))
		}
		at := len(data) - 1 - random.IntN(min(len(data), 20_000))
		did := fmt.Sprintf("%s %s at %d of %d", how, path, at, len(data))
		switch how {
		case "flip":
			data[at] ^= 1 << (at % 8)
		case "cut":
			data = data[:at]
		case "zero":
			clear(data[at:])
		}
		return did, os.WriteFile(path, data, 0o644)
	}
	return "", errors.New("there is no write-ahead file in " + r.Data())
}

// Usage returns the bytes of resident memory, and of disk.
func (r *Replica) Usage() (memory, disk int64) {
	var pages int64
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/statm", r.process.Pid))
	_, _ = fmt.Sscan(string(text), new(int64), &pages)
	_ = filepath.Walk(r.Data(), func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			disk += info.Size()
		}
		return nil
	})
	return pages * int64(os.Getpagesize()), disk
}
