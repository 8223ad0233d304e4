package client_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/api/status"
	"example.com/rulebook/client"
	"example.com/rulebook/internal/node"
	"example.com/rulebook/internal/sandbox/meter"
	"example.com/rulebook/internal/schema"
	"example.com/rulebook/internal/server"
	"example.com/rulebook/internal/server/servertest"
)

// needingItsTimer returns rules of layout 1 whose fallback.json names this one.
func needingItsTimer(t *testing.T, layout int) []byte {
	content := fmt.Appendf(nil, `{"layout": %d, "timers": ["remind"], "advice": "Keep it"}`, layout)
	return meter.Custom{Name: schema.FallbackSection, Content: content}.AppendTo(servertest.Module(t, "parts"))
}

func TestNoRulesStopATimerThatIsNeededWhateverLayoutItsFileNames(t *testing.T) {
	for _, layout := range []int{1, 7} {
		c, ctx := connect(t, servertest.Start(t, true, "a"), "a"), t.Context()
		upgrade := func(module []byte, force bool) error {
			_, err := c.Upgrade(ctx, module, client.UpgradeOptions{AnyFallback: force}, nil)
			return err
		}
		neverRun := servertest.Module(t, "v2")
		wantError(t, upgrade(needingItsTimer(t, layout), false), client.CodeUnsafeFallback, false)
		must(t, upgrade(needingItsTimer(t, layout), true))
		_, err := c.Rollback(ctx, 2)
		wantError(t, err, client.CodeUnsafeFallback, false)
		wantError(t, upgrade(neverRun, false), client.CodeUnsafeFallback, false)
		must(t, upgrade(servertest.Module(t, "parts"), false))
		wantError(t, upgrade(neverRun, false), client.CodeUnsafeFallback, false)

		// Once the timer has been given up, nothing asks for it.
		must(t, upgrade(neverRun, true))
		must(t, upgrade(servertest.Module(t, "v1"), false))
	}
}

// connectThrough reaches some replicas through servers of their own, whose backends the test has changed.
func connectThrough(t *testing.T, cluster *servertest.Cluster, timeout time.Duration, backends map[string]server.Backend) *client.Client {
	addresses := map[string]string{}
	for name, backend := range backends {
		r := cluster.Named(name)
		addresses[name] = cluster.Beside(t, r, server.Config{Backend: backend, Advice: r.Node.Advice(), Rehearser: r.Node})
	}
	return connect(t, cluster, "a", func(config *client.Config) {
		config.Timeout = timeout
		config.Dial = func(ctx context.Context, to client.Replica) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", cmp.Or(addresses[to.Name], to.Address))
		}
	})
}

// late is a replica that never gets to compile a staged module.
type late struct{ *node.Node }

func (late) Compiled(protocol.Hash) []byte { return nil }

// stateless is a replica that gives up its state before each report of its status.
type stateless struct{ *node.Node }

func (s stateless) Status() status.Status {
	own := s.Node.Status()
	own.Timers = nil
	return own
}

func TestACheckThatAReplicaCannotMakeDoesNotPass(t *testing.T) {
	t.Parallel()
	cluster, ctx := servertest.Start(t, true, "a", "b", "c"), t.Context()
	_, err := connect(t, cluster, "a").Upgrade(ctx, needingItsTimer(t, 1), client.UpgradeOptions{AnyFallback: true}, nil)
	must(t, err)
	upgrade := func(timeout time.Duration, module string, wrap func(*node.Node) server.Backend, names ...string) error {
		backends := map[string]server.Backend{}
		for _, name := range names {
			backends[name] = wrap(cluster.Named(name).Node)
		}
		_, err := connectThrough(t, cluster, timeout, backends).Upgrade(ctx, servertest.Module(t, module), client.UpgradeOptions{}, nil)
		return err
	}
	beLate := func(n *node.Node) server.Backend { return late{n} }
	wantError(t, upgrade(time.Minute, "v2", beLate, "a1"), client.CodeUnsafeFallback, false)
	wantError(t, upgrade(3*time.Second, "v2", beLate, "a1", "b2", "c3"), protocol.NotReady, false)

	// A replica that cannot say whether timers await a repair activates nothing.
	beStateless := func(n *node.Node) server.Backend { return stateless{n} }
	_, err = connect(t, cluster, "a").Rehearse(ctx, servertest.Module(t, "parts"), client.UpgradeOptions{}, nil) // so that it is compiled
	must(t, err)
	if err := upgrade(3*time.Second, "parts", beStateless, "a1", "b2", "c3"); err == nil {
		t.Error("the upgrade went through unchecked")
	}
}

func TestARollbackOfAVersionStillToComeIsNotSent(t *testing.T) {
	c, ctx := connect(t, servertest.Start(t, true, "a"), "a"), t.Context()
	_, err := c.Rollback(ctx, 2)
	if refusal, ok := errors.AsType[*client.Error](err); !ok || refusal.Code != protocol.WrongPredecessor || refusal.Index != 0 {
		t.Errorf("got %+v", err)
	}
}

// mute is a replica that stops telling its status.
type mute struct {
	*node.Node
	silent *atomic.Bool
	end    <-chan struct{}
}

func (m mute) Status() status.Status {
	if m.silent.Load() {
		<-m.end
	}
	return m.Node.Status()
}

func TestARehearsalWarnsOfADiskThatItCouldNotMeasure(t *testing.T) {
	t.Parallel()
	cluster, ctx := servertest.Start(t, true, "a", "b", "c"), t.Context()
	quiet := mute{cluster.Named("c3").Node, new(atomic.Bool), ctx.Done()}
	c := connectThrough(t, cluster, time.Minute, map[string]server.Backend{"c3": quiet})
	quiet.silent.Store(true)
	plan, err := c.Rehearse(ctx, servertest.Module(t, "v3"), client.UpgradeOptions{}, nil)
	must(t, err)
	if !slices.ContainsFunc(plan.Warnings, func(w string) bool { return strings.Contains(w, "the disk of c3") }) {
		t.Errorf("it warns only %q", plan.Warnings)
	}
}
