// Package load sends a workload's commands through the public client, and records what comes back.
//
// It is an open loop: a command leaves when it is due, however many are still
// waiting. The client sends it again under its id until it is answered or its
// deadline has passed, after which no receipt is kept and nobody can know more.
package load

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/rulebook/client"
	"example.com/rulebook/internal/proof/drill/clock"
	"example.com/rulebook/internal/proof/drill/history"
	"example.com/rulebook/internal/proof/drill/workload"
	"example.com/rulebook/internal/size"
)

const (
	// A lane is one goroutine that paces some of the clients. It is given this many commands a second.
	laneRate = 15_000
	// A lane wakes on a beat, and not for each command. Waits include what that adds.
	beat = time.Millisecond
	// garbagePerCommand is roughly what a command allocates, in bytes, mostly inside gRPC.
	garbagePerCommand = 2 << 10
	ballastPiece      = 16 << 20
	mostBallast       = 16 << 30
	connectingAtOnce  = 64
)

// Load is some of a workload's clients, connected.
type Load struct {
	file    *workload.File
	clients map[int]*client.Client
	// A site's resends share a client, so that every other keeps to its one connection.
	resenders map[int]*client.Client
	all       []*client.Client
	ballast   [][]byte
}

// Connect connects the clients with the given numbers, each as its configuration says.
func Connect(ctx context.Context, file *workload.File, configs map[int]client.Config) (*Load, error) {
	l := &Load{file: file, clients: map[int]*client.Client{}, resenders: map[int]*client.Client{}}
	bySite := map[string]*client.Client{}
	for number, config := range configs {
		var err error
		if l.clients[number], err = l.newClient(config); err == nil && bySite[config.Site] == nil {
			bySite[config.Site], err = l.newClient(config)
		}
		if err != nil {
			l.Close()
			return nil, err
		}
		l.resenders[number] = bySite[config.Site]
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(connectingAtOnce)
	for _, c := range l.all {
		group.Go(func() error { return c.Connect(ctx) })
	}
	if err := group.Wait(); err != nil {
		l.Close()
		return nil, fmt.Errorf("connecting the clients: %w", err)
	}
	l.putOffCollecting()
	return l, nil
}

func (l *Load) rate() float64 {
	return l.file.PeakRate() * float64(len(l.clients)) / float64(l.file.Clients)
}

// putOffCollecting makes room for the whole load's garbage, within an eighth of the machine.
// Real clients do not share a collector, and one that serves a thousand holds them all up at once.
// It runs when the heap has doubled, so memory that nothing touches keeps it away.
func (l *Load) putOffCollecting() {
	garbage := l.rate() * l.file.Duration.Duration().Seconds() * garbagePerCommand
	for range min(int64(garbage), size.Memory()/8, mostBallast) / ballastPiece {
		l.ballast = append(l.ballast, make([]byte, ballastPiece))
	}
	runtime.GC()
}

func (l *Load) newClient(config client.Config) (*client.Client, error) {
	config.OnAttempt = noteRefusal
	c, err := client.New(config)
	if err == nil {
		l.all = append(l.all, c)
	}
	return c, err
}

// Close closes every client.
func (l *Load) Close() {
	for _, c := range l.all {
		c.Close()
	}
}

// Run sends the commands, counting time from start, and returns once each has
// its fate. The records name their clock by the given number.
func (l *Load) Run(ctx context.Context, start time.Time, clockNumber uint32, sink func(history.Block) error) error {
	defer context.AfterFunc(ctx, l.Close)()
	defer func() { l.ballast = nil }()
	lanes := make([][]int, min(1+int(l.rate()/laneRate), len(l.clients)))
	next := 0
	for number := range l.clients {
		lanes[next%len(lanes)] = append(lanes[next%len(lanes)], number)
		next++
	}
	var group errgroup.Group
	for _, numbers := range lanes {
		group.Go(func() error {
			r := newRecorder(l.file.Population(), start, clockNumber, sink)
			return errors.Join(l.pace(ctx, r, numbers), r.close())
		})
	}
	return group.Wait()
}

func (l *Load) pace(ctx context.Context, r *recorder, numbers []int) error {
	sleeper, err := clock.NewSleeper()
	if err != nil {
		return err
	}
	defer sleeper.Close()
	for command := range l.file.Commands(numbers...) {
		for wait := command.Due - r.now(); wait > 0 && ctx.Err() == nil; wait = command.Due - r.now() {
			untilBeat := (beat - command.Due%beat) % beat
			sleeper.Sleep(min(wait+untilBeat, 100*time.Millisecond))
		}
		if ctx.Err() != nil {
			break
		}
		if c := l.clients[command.Client]; command.Resend {
			sendTwice(r, command, c, l.resenders[command.Client])
		} else {
			k := r.begin(command.Op, command.Due)
			k.client = command.Client
			c.Go(k.command, k.end)
		}
	}
	return context.Cause(ctx)
}

// sendTwice sends a command, and a copy of it to another replica. Half the
// copies race the original, and half follow its answer.
func sendTwice(r *recorder, command workload.Command, own, resender *client.Client) {
	k := r.begin(command.Op, command.Due)
	k.client = command.Client
	k.command.ID, k.command.Deadline = client.NewID(), own.Now().Add(time.Minute)
	copied := k.command
	usual := own.Current()
	others := slices.DeleteFunc(own.Replicas(), func(r client.Replica) bool { return r.Name == usual })
	if len(others) > 0 {
		copied.Replica = others[rand.N(len(others))].Name
	}
	var first, second result
	var both sync.WaitGroup
	send := func(c *client.Client, command client.Command, into *result) {
		both.Add(1)
		c.Go(command, func(answer client.Answer, err error) {
			*into = result{answer, err, r.now()}
			both.Done()
		})
	}
	send(own, k.command, &first)
	go func() {
		if rand.N(2) == 0 {
			both.Wait()
		}
		send(resender, copied, &second)
		both.Wait()
		k.endPair(first, second)
	}()
}
