package rig

import (
	"errors"
	"io/fs"
	"os"
	"sync"
	"syscall"
	"time"
)

// The switches of the fault build that a workload's faults use.
const (
	slowDiskSwitch = "slow_disk"
	oldHostSwitch  = "old_host"
	divergeSwitch  = "diverge"
)

// Replica is a member of a Cluster. A workload's faults may overlap, so each is counted:
// a replica that is killed twice runs again once it has been revived twice.
type Replica struct {
	Name, Site string

	process *Process
	threads int
	gateway bool
	pprof   int // its port for profiles, if it has one

	mu            sync.Mutex
	kills, pauses int
	syncDelay     time.Duration
	ended         Usage // of its earlier starts
}

func (c *Cluster) newReplica(name, site string, p *Process, onCrash func(name string, err error)) *Replica {
	p.OnCrash = func(err error) { onCrash(name, err) }
	return &Replica{Name: name, Site: site, process: p, threads: c.replicaShare()}
}

func (r *Replica) start() error {
	err := r.process.Start(r.threads)
	if r.pauses > 0 {
		r.process.Signal(syscall.SIGSTOP)
	}
	return err
}

// Kill cuts the power of some replicas at once, and waits until they are gone.
func Kill(replicas ...*Replica) {
	endAll(replicas, func(r *Replica) {
		if r.gateway {
			Crash(r.process)
		} else if err := PowerCut(r.process); err != nil {
			r.process.OnCrash(err) // or the fault would pass for a harder one than it was
		}
	})
}

// Stop is like Kill, but with SIGTERM, as an operator would send. The witnesses stay.
func Stop(replicas ...*Replica) { endAll(replicas, func(r *Replica) { r.process.Terminate() }) }

func endAll(replicas []*Replica, end func(*Replica)) {
	var all sync.WaitGroup
	for _, r := range replicas {
		all.Go(func() {
			r.mu.Lock()
			defer r.mu.Unlock()
			r.kills++
			r.ended = r.usage()
			end(r)
		})
	}
	all.Wait()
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
	r.process.Signal(syscall.SIGSTOP)
	return nil
}

// Resume undoes a Pause.
func (r *Replica) Resume() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.pauses--; r.pauses == 0 {
		r.process.Signal(syscall.SIGCONT)
	}
	return nil
}

func (r *Replica) savedDisk() string { return r.process.Dir + ".saved" }

// SaveDisk copies the replica's disk as it is at one instant, for RewindDisk. No other fault may be under way.
func (r *Replica) SaveDisk() error { return r.process.CopyDisk(r.savedDisk()) }

// WipeDisk empties a dead replica's disk.
func (r *Replica) WipeDisk() error { return r.process.WipeDisk() }

// RewindDisk gives a dead replica the disk that SaveDisk copied.
func (r *Replica) RewindDisk() error { return r.process.ReplaceDisk(r.savedDisk()) }

func (r *Replica) switchOn(name string) error {
	return os.WriteFile(r.process.Switch(name), nil, 0o600)
}

// switchOff reports whether the switch was on.
func (r *Replica) switchOff(name string) (bool, error) {
	err := os.Remove(r.process.Switch(name))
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
	path := r.process.Switch(slowDiskSwitch)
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
