package drill

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"example.com/rulebook/client"
	"example.com/rulebook/internal/proof/drill/floor"
	"example.com/rulebook/internal/proof/drill/load"
	"example.com/rulebook/internal/proof/drill/report"
	"example.com/rulebook/internal/proof/drill/stream"
	"example.com/rulebook/internal/proof/drill/workload"
	"example.com/rulebook/internal/proof/rig"
	"example.com/rulebook/internal/size"
)

// Checker is the process that leads a drill against a cluster on other machines.
type Checker struct {
	Options
	// Operator reaches the cluster.
	Operator client.Config
	// Listener takes the histories of this many shares of the load.
	Listener net.Listener
	Shares   int
	// Floor, if it is set, takes the stations of the floor: one for each voter, and one for each share.
	Floor net.Listener
	// FloorCallers is how many of the shares have a station, if not all do.
	FloorCallers int
	// Drift is how far another machine's clock may gain or lose on this one's during the load.
	Drift time.Duration
	// Modules is a folder with a LABEL.wasm for each upgrade. If it is empty, they are built.
	Modules string
	// Faults is the file in which the operator declares each fault, as it is injected. It may be empty.
	Faults string
	// Restored, if it is set, is the folder in which `rulebook restore` will make a new cluster, after the operator has destroyed this one.
	Restored string
}

// Run opens the accounts, starts the load once every share has joined, submits
// the upgrades, and checks everything. It injects no faults.
func (c Checker) Run(ctx context.Context) (*report.Result, error) {
	defer c.Listener.Close()
	d := newDrill(c.Options)
	d.direct, d.observers = c.Operator.Split()
	d.operator, d.restoredIn = d.direct, c.Restored
	if c.File.HasFaults() {
		d.notef("the workload's faults are left to whoever runs the machines, who declares them with --faults")
	}
	if c.Floor != nil {
		defer c.Floor.Close()
		d.gatherFloor = func(ctx context.Context) (*floor.Floor, error) {
			callers := cmp.Or(c.FloorCallers, c.Shares)
			d.sayf("Waiting at %s for the floor's stations: %d for voters, and %d for the load.", c.Floor.Addr(), len(d.direct.Replicas), callers)
			return floor.Gather(ctx, c.Floor, floor.Options{Voters: d.direct.Replicas, Callers: callers})
		}
	}
	var err error
	if c.Faults != "" {
		if d.declared, err = openDeclared(c.Faults); err != nil {
			return nil, err
		}
		defer d.declared.Close()
	}
	if d.modules, err = c.modules(ctx); err != nil {
		return nil, err
	}
	return d.run(ctx, func(ctx context.Context) (func(context.Context) error, error) {
		d.sayf("Waiting at %s for %d shares of the load.", c.Listener.Addr(), c.Shares)
		return d.gather(ctx, c.Listener, c.Shares, c.Drift)
	})
}

// gather is the source of a load that comes from so many processes. It hangs up on them when ctx ends.
func (d *drill) gather(ctx context.Context, listener net.Listener, shares int, drift time.Duration) (func(context.Context) error, error) {
	const quietFor, mostNamed = 10 * time.Second, 30
	stopReminder := func() bool { return false }
	receiver, err := stream.Gather(ctx, listener, d.File, shares, func(missing []int) {
		stopReminder()
		stopReminder = time.AfterFunc(quietFor, func() {
			d.sayf("Still waiting for %d of the shares, starting with %v.", len(missing), missing[:min(len(missing), mostNamed)])
		}).Stop
	})
	stopReminder()
	if err != nil {
		return nil, errors.Join(context.Cause(ctx), err)
	}
	context.AfterFunc(ctx, receiver.Close)
	d.readElsewhere = func(ctx context.Context, from, to uint32, sink stream.Sink) error {
		return receiver.Read(ctx, from, to, shareWindow(shares), sink)
	}
	return func(ctx context.Context) error {
		late, err := receiver.Receive(ctx, d.start, d.record)
		d.doubts = []time.Duration{0}
		for _, roundTrip := range late {
			d.doubts = append(d.doubts, roundTrip+drift)
		}
		return err
	}, nil
}

func (c Checker) modules(ctx context.Context) (modules map[string][]byte, err error) {
	if c.Modules == "" {
		shop, err := rig.Open(c.Dir)
		if err != nil {
			return nil, err
		}
		modules, err = buildModules(ctx, shop, c.File)
		return modules, errors.Join(err, shop.Close())
	}
	modules = map[string][]byte{}
	for _, u := range c.File.Upgrades() {
		if modules[u.Label], err = os.ReadFile(filepath.Join(c.Modules, u.Label+".wasm")); err != nil {
			return nil, err
		}
	}
	return modules, nil
}

// shareWindow is the most reads of final accounts that each of so many shares has unanswered.
func shareWindow(shares int) int { return 2 * auditWindow / min(shares, stream.MostReaders) }

// Share is a process that runs some of a workload's clients for a Checker.
type Share struct {
	File *workload.File
	Via  Via
	// Caller reaches the cluster, and names the site of these clients.
	Caller client.Config
	// Checker is the address of its listener.
	Checker string
	// This share has the clients whose number leaves Number when divided by Of.
	Number, Of int

	sameHost bool // as the checker and all other shares
}

// Run connects the clients, waits for the checker's word, streams their history to it, and reads its part of the final accounts.
func (s Share) Run(ctx context.Context) error {
	if s.Number < 0 || s.Number >= s.Of {
		return fmt.Errorf("there is no share %d among %d: they count from 0", s.Number, s.Of)
	}
	if !slices.ContainsFunc(s.Caller.Replicas, func(r client.Replica) bool { return r.Site == s.Caller.Site }) {
		return fmt.Errorf("the cluster has no replica at site %q", s.Caller.Site)
	}
	configs := map[int]client.Config{}
	for number := s.Number; number < s.File.Clients; number += s.Of {
		configs[number] = s.Caller
	}
	defer load.PrepareHeap(s.File, s.Of, s.roomForGarbage())()
	l, err := load.Connect(ctx, s.File, s.Via.way(s.File), configs)
	if err != nil {
		return err
	}
	defer l.Close()
	sender, err := stream.Join(ctx, s.Checker, s.File, s.Number, s.Of)
	if err != nil {
		return err
	}
	voters, _ := s.Caller.Split()
	bulk := load.Bulk{Config: voters, People: s.File.Population(), Window: shareWindow(s.Of), Start: sender.Start, Clock: uint32(1 + s.Number)}
	if s.sameHost {
		bulk.Start, bulk.Clock = sender.ExactStart, 0
		bulk.Config.Timeout = 0 // a short one is only for the load
	}
	if s.Number < stream.MostReaders {
		sender.Read = func(accounts iter.Seq[uint32], sink stream.Sink) error {
			return bulk.Run(ctx, workload.Summaries(accounts), sink)
		}
	}
	err = l.Run(ctx, bulk.Start, bulk.Clock, sender.Send)
	l.Close()
	if s.sameHost {
		runtime.GOMAXPROCS(max(size.Cores()/s.Of, 1)) // for reading
	}
	return errors.Join(err, sender.Close(err == nil))
}

// roomForGarbage keeps the shares of a machine within an eighth of its memory.
func (s Share) roomForGarbage() int64 {
	room := min(size.Memory()/8, 16<<30)
	if s.sameHost {
		return room / int64(s.Of)
	}
	return room
}
