//go:build drills

package drill

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/rulebook/client"
	"example.com/rulebook/internal/proof/drill/drilltest"
	"example.com/rulebook/internal/proof/drill/load"
	"example.com/rulebook/internal/proof/drill/workload"
	"example.com/rulebook/internal/proof/rig"
)

// cues lets a test wait until the drill has said something.
type cues struct {
	io.Writer
	mu   sync.Mutex
	said string
}

func (c *cues) Write(line []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.said += string(line)
	return c.Writer.Write(line)
}

func (c *cues) await(ctx context.Context, words string) {
	for heard := false; !heard && ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		c.mu.Lock()
		heard = strings.Contains(c.said, words)
		c.mu.Unlock()
	}
}

// The operator declares one fault. Behind the checker's back, a replica miscomputes
// and repairs itself, another is restarted, and some clients lose their network.
func TestAnUndeclaredForkRestartOrLostCommandFailsTheRun(t *testing.T) {
	file := drilltest.Read(t, "../../../workloads/smoke.json")
	file.Accounts, file.Duration, file.Events, file.Rate = 5000, 12, nil, []workload.Step{{PerSecond: 300}}
	shop, cluster, listener := startElsewhere(t, file, true)
	declared, progress := filepath.Join(t.TempDir(), "faults"), &cues{Writer: t.Output()}
	network, loseNetwork := context.WithCancel(t.Context())
	defer loseNetwork()
	// The short timeout below is for the lost network, and not for the cluster's start.
	if _, err := new(load.GoClient).Connect(network, 0, configOf(cluster.Callers["B"], cluster.Callers["B"].File, "B")); err != nil {
		t.Fatal(err)
	}

	group, ctx := errgroup.WithContext(t.Context())
	for number, site := range []string{"A", "B"} {
		caller := configOf(cluster.Callers[site], cluster.Callers[site].File, site)
		if site == "B" {
			caller.Timeout = 10 * time.Second
			caller.Dial = func(_ context.Context, to client.Replica) (net.Conn, error) {
				conn, err := new(net.Dialer).DialContext(network, "tcp", to.Address)
				if err == nil {
					context.AfterFunc(network, func() { conn.Close() })
				}
				return conn, err
			}
		}
		group.Go(func() error {
			return Share{File: file, Caller: caller, Checker: listener.Addr().String(), Number: number, Of: 2}.Run(ctx)
		})
	}
	group.Go(func() error {
		b1, c1, c2 := cluster.Replicas[3], cluster.Replicas[5], cluster.Replicas[6]
		progress.await(ctx, "answers/s")
		err := errors.Join(b1.Diverge(), os.WriteFile(declared, []byte("kill c1\n"), 0o600))
		progress.await(ctx, "kill c1")
		rig.Kill(c1, c2)
		loseNetwork()
		return errors.Join(err, c1.Revive(), c2.Revive(), os.WriteFile(declared, []byte("kill c1\nundo kill c1\n"), 0o600))
	})
	result, err := Checker{
		Options:  Options{File: file, Progress: progress},
		Operator: configOf(cluster.Operator, cluster.Operator.File, "A"),
		Listener: listener, Shares: 2, Drift: time.Millisecond, Modules: shop.Dir, Faults: declared,
	}.Run(ctx)
	if err != nil {
		t.Fatal(err)
	}
	if err := group.Wait(); err != nil {
		t.Fatal(err)
	}
	result.WriteText(t.Output())
	found := func(words string) bool {
		return slices.ContainsFunc(result.Violations, func(v string) bool { return strings.Contains(v, words) })
	}
	for _, want := range []string{"b1 forked", "c2 was started again", "unanswered: "} {
		if !found(want) {
			t.Errorf("no violation says %q", want)
		}
	}
	if found("c1 was started again") || len(result.Faults) != 1 {
		t.Error("the declared fault did not count")
	}
}

func TestAStepOfAFaultThatFailsEndsTheRunAtOnce(t *testing.T) {
	file := drilltest.Read(t, "../../../workloads/smoke.json")
	file.Accounts, file.Duration, file.Rate = 1000, 3600, []workload.Step{{PerSecond: 100}}
	file.Events = []workload.Event{{At: 1, Fault: workload.Kill, Target: workload.All}}
	dir := t.TempDir()
	// Without their program, the replicas cannot be started again.
	progress := onLine(func(line []byte) {
		if binaries, _ := filepath.Glob(filepath.Join(dir, "*", "rulebook")); bytes.HasPrefix(line, []byte("Running")) {
			os.Remove(binaries[0])
		}
	})
	_, err := Run(t.Context(), Options{File: file, Dir: dir, Progress: progress})
	if err == nil || !strings.Contains(err.Error(), "could not carry out its kill") {
		t.Fatalf("got %v", err)
	}
}

type onLine func([]byte)

func (do onLine) Write(line []byte) (int, error) {
	do(line)
	return len(line), nil
}
