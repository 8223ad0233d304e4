package rig

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"example.com/rulebook/internal/cluster"
	"example.com/rulebook/internal/node/witness"
)

// The fault build looks for these files in the folder that faultsVariable names.
const (
	faultsVariable = "RULEBOOK_FAULTS"
	slowDiskSwitch = "slow_disk"
	oldHostSwitch  = "old_host"
	divergeSwitch  = "diverge"
)

// Replica is one `rulebook serve`. Faults may overlap, so each is counted: a
// replica that is killed twice runs again once it has been revived twice.
type Replica struct {
	Name, Site string

	shop    *Workshop
	dir     string
	prefix  []string // a command that runs the rest
	instead []string // what a gateway runs, in place of `rulebook serve`
	onCrash func(name string, err error)

	mu            sync.Mutex
	process       *process // nil while it is dead
	kills, pauses int
	syncDelay     time.Duration
	ended         Usage // of its earlier processes
}

type process struct {
	*os.Process
	doomed atomic.Bool
	gone   chan struct{}
}

func (r *Replica) data() string      { return filepath.Join(r.dir, cluster.DataFolder) }
func (r *Replica) savedData() string { return filepath.Join(r.dir, "saved") }
func (r *Replica) switches() string  { return filepath.Join(r.dir, "faults") }
func (r *Replica) logPath() string   { return filepath.Join(r.dir, "log") }

func (r *Replica) start() error {
	log, err := os.OpenFile(r.logPath(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	line := append(slices.Clip(r.prefix), r.shop.binary(), "serve", "--dir", r.dir)
	if r.instead != nil {
		line = r.instead
	}
	cmd := r.shop.command(context.Background(), line[0], line[1:]...)
	cmd.Env = append(cmd.Env, faultsVariable+"="+r.switches())
	if r.prefix == nil {
		cmd.Env = append(cmd.Env, "GOMAXPROCS="+strconv.Itoa(share(replicaParts)))
	}
	cmd.Stdout, cmd.Stderr = log, log
	if err := cmd.Start(); err != nil {
		return err
	}
	p := &process{Process: cmd.Process, gone: make(chan struct{})}
	go func() {
		defer close(p.gone)
		if err := cmd.Wait(); !p.doomed.Load() {
			r.onCrash(r.Name, cmp.Or(err, errors.New("exit status 0")))
		}
	}()
	r.process = p
	if r.pauses > 0 {
		r.signal(syscall.SIGSTOP)
	}
	return nil
}

// signal ignores failure: a process that has ended by itself is reported as a crash.
func (r *Replica) signal(s syscall.Signal) {
	if r.process != nil {
		r.process.Signal(s)
	}
}

// Kill sends SIGKILL to some replicas at once, and waits until they are gone. As in a power cut, their witnesses go too.
func Kill(replicas ...*Replica) { endAll(replicas, syscall.SIGKILL) }

// Stop is like Kill, but with SIGTERM, as an operator would send. The witnesses stay.
func Stop(replicas ...*Replica) { endAll(replicas, syscall.SIGTERM) }

func endAll(replicas []*Replica, how syscall.Signal) {
	var all sync.WaitGroup
	for _, r := range replicas {
		all.Go(func() { r.end(how) })
	}
	all.Wait()
}

func (r *Replica) end(how syscall.Signal) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.kills++; r.process != nil {
		r.ended = r.usage()
		r.process.doomed.Store(true)
		r.signal(how)
		r.signal(syscall.SIGCONT) // or one that is paused would never hear it
		<-r.process.gone
		r.process = nil
	}
	if how == syscall.SIGKILL && r.instead == nil {
		r.forgetWitness()
	}
}

// forgetWitness empties the machine's memory. A failure counts as a crash, or the fault would pass for a harder one than it was.
func (r *Replica) forgetWitness() {
	file, err := cluster.Load(filepath.Join(r.dir, cluster.FileName))
	if err == nil {
		err = witness.Forget(file.ID, r.Name)
	}
	if err != nil {
		r.onCrash(r.Name, err)
	}
}

// Revive undoes a Kill or a Stop.
func (r *Replica) Revive() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.kills--; r.kills > 0 {
		return nil
	}
	return r.start()
}

// Pause sends SIGSTOP.
func (r *Replica) Pause() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.pauses++
	r.signal(syscall.SIGSTOP)
	return nil
}

// Resume undoes a Pause.
func (r *Replica) Resume() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.pauses--; r.pauses == 0 {
		r.signal(syscall.SIGCONT)
	}
	return nil
}

// Stutter stops some replicas for 30 ms in every 200, as a busy host would, until undo is called.
func Stutter(replicas []*Replica) (undo func() error) {
	const stall, period = 30 * time.Millisecond, 200 * time.Millisecond
	ctx, cancel := context.WithCancel(context.Background())
	var all sync.WaitGroup
	for _, r := range replicas {
		all.Go(func() {
			for beat := time.Tick(period); ctx.Err() == nil; <-beat {
				r.Pause()
				time.Sleep(stall)
				r.Resume()
			}
		})
	}
	return func() error { cancel(); all.Wait(); return nil }
}

// SaveDisk copies the replica's disk as it is at one instant, for RewindDisk.
func (r *Replica) SaveDisk() error {
	r.Pause()
	defer r.Resume()
	// This returns once every thread has stopped, and so is outside any write.
	if _, err := syscall.Wait4(r.process.Pid, nil, syscall.WUNTRACED, nil); err != nil {
		return os.NewSyscallError("wait4", err)
	}
	return os.CopyFS(r.savedData(), os.DirFS(r.data()))
}

// WipeDisk empties a dead replica's disk.
func (r *Replica) WipeDisk() error {
	return errors.Join(os.RemoveAll(r.data()), os.Mkdir(r.data(), 0o700))
}

// RewindDisk gives a dead replica the disk that SaveDisk copied.
func (r *Replica) RewindDisk() error {
	return errors.Join(r.WipeDisk(), os.CopyFS(r.data(), os.DirFS(r.savedData())))
}

func (r *Replica) switchOn(name string) error {
	return os.WriteFile(filepath.Join(r.switches(), name), nil, 0o600)
}

// switchOff reports whether the switch was on.
func (r *Replica) switchOff(name string) (bool, error) {
	err := os.Remove(filepath.Join(r.switches(), name))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return true, err
}

// SlowDisk makes every sync take longer by some delay. Its negative undoes that.
func (r *Replica) SlowDisk(delay time.Duration) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.syncDelay += delay
	// The replica must never read half of the file.
	path := filepath.Join(r.switches(), slowDiskSwitch)
	if err := os.WriteFile(path+".new", []byte(r.syncDelay.String()), 0o600); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}

// AgeHost makes a dead replica's host unable to run any version but those that it has run.
func (r *Replica) AgeHost() error { return r.switchOn(oldHostSwitch) }

// RenewHost undoes AgeHost, on a dead replica.
func (r *Replica) RenewHost() error {
	_, err := r.switchOff(oldHostSwitch)
	return err
}

// Diverge makes the replica miscompute its next write.
func (r *Replica) Diverge() error { return r.switchOn(divergeSwitch) }

// Diverged calls off a Diverge, and reports whether it had already struck.
func (r *Replica) Diverged() (bool, error) {
	waiting, err := r.switchOff(divergeSwitch)
	return !waiting, err
}
