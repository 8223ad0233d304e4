// Package servertest runs real replicas, each with its server, inside a test.
// They use real disks and sockets, and every wire has a valve.
package servertest

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/build"
	"example.com/rulebook/internal/cluster"
	"example.com/rulebook/internal/machine/settings"
	"example.com/rulebook/internal/node"
	_ "example.com/rulebook/internal/proof/cache"
	"example.com/rulebook/internal/release"
	"example.com/rulebook/internal/sandbox"
	"example.com/rulebook/internal/sandbox/meter"
	"example.com/rulebook/internal/server"
)

// Module compiles each of the rules once. No replica must do that again while a test or a client waits for it.

// Rewriting the same rules for every replica would be half of what these tests cost.
func init() { meter.KeepRewrites() }

// Change is the arguments of every method of the test rules.
type Change struct {
	Account string
	Amount  int64
}

// Account is their record, and the usual reply.
type Account struct{ Balance int64 }

var modules sync.Map

// Module builds one of the rules in testdata: v1, v2, v3 or repair.
func Module(t testing.TB, name string) []byte {
	t.Helper()
	_, here, _, _ := runtime.Caller(0)
	once, _ := modules.LoadOrStore(name, sync.OnceValues(func() ([]byte, error) {
		module, err := build.Module(context.Background(), filepath.Join(filepath.Dir(here), "testdata", name))
		if err != nil {
			return nil, err
		}
		program, err := sandbox.Load(module, sandbox.Options{})
		if err == nil {
			program.Close()
		}
		return module, err
	}))
	module, err := once.(func() ([]byte, error))()
	must(t, err)
	return module
}

// Cluster runs v1 until its test ends.
type Cluster struct {
	Dir      string // laid out as by `rulebook init`
	File     cluster.File
	Replicas []*Replica
}

// Replica is one of them.
type Replica struct {
	cluster.Replica
	Node   *node.Node
	Server *server.Server
	// Peers stops its traffic with other replicas. Clients is for a test's own connections to it.
	Peers, Clients Valve
}

// Start runs one replica for each site given, and waits until they all serve.
// They are named after their site and their place: a1, a2, b3.
func Start(t testing.TB, secure bool, sites ...string) *Cluster {
	t.Helper()
	return StartAt(t, release.Highest, secure, sites...)
}

// StartAt is Start, at a format level.
func StartAt(t testing.TB, level int, secure bool, sites ...string) *Cluster {
	t.Helper()
	return start(t, level, secure, nil, sites)
}

// StartCramped is a secure Start, in which the named replicas believe that their machines have so many bytes of memory.
func StartCramped(t testing.TB, memory map[string]int64, sites ...string) *Cluster {
	t.Helper()
	return start(t, release.Highest, true, memory, sites)
}

func start(t testing.TB, level int, secure bool, memory map[string]int64, sites []string) *Cluster {
	t.Helper()
	c := &Cluster{Dir: filepath.Join(t.TempDir(), "cluster")}
	var entries []cluster.Replica
	var clients, peers []net.Listener
	for i, site := range sites {
		clients, peers = append(clients, listen(t)), append(peers, listen(t))
		entries = append(entries, cluster.Replica{
			Name: fmt.Sprint(site, i+1), Site: site, Client: clients[i].Addr().String(), Peer: peers[i].Addr().String(),
		})
		c.Replicas = append(c.Replicas, &Replica{Replica: entries[i]})
	}
	var err error
	c.File, err = cluster.New(entries)
	must(t, err)
	must(t, cluster.Init(c.Dir, c.File))
	must(t, node.CreateDisks(c.Dir, c.File, Module(t, "v1"), settings.Limits{}, level))

	log := slog.New(slog.DiscardHandler)
	for i, r := range c.Replicas {
		var credentials *cluster.Credentials
		if secure {
			credentials = c.Credentials(t, r.Name)
		}
		r.Node, err = node.Start(node.Config{
			File: c.seenFrom(t, r), Self: i + 1, Credentials: credentials, Data: cluster.DataDir(c.Dir, r.Name), Peers: peers[i], Log: log, FeedBytes: 1 << 20,
			Memory: memory[r.Name],
		})
		must(t, err)
		r.Server = server.New(server.Config{Backend: r.Node, Advice: r.Node.Advice(), Recovery: r.Node, Rehearser: r.Node, Credentials: credentials, Revocations: r.Node.Revocations(), Log: log})
		go r.Server.Serve(clients[i])
		t.Cleanup(r.Stop)
	}
	for _, r := range c.Replicas {
		Eventually(t, r.Name+" serves", func() bool { return r.Node.Status().State == status.Serving })
	}
	return c
}

// seenFrom returns a cluster file whose peers lie behind valves.
func (c *Cluster) seenFrom(t testing.TB, from *Replica) cluster.File {
	file := cluster.File{ID: c.File.ID}
	for _, to := range c.Replicas {
		entry := to.Replica
		if to != from {
			listener := listen(t)
			entry.Peer = listener.Addr().String()
			go relay(listener, to.Peer, &from.Peers, &to.Peers)
		}
		file.Replicas = append(file.Replicas, entry)
	}
	return file
}

// Credentials returns those of "operator", "caller" or a replica.
func (c *Cluster) Credentials(t testing.TB, name string) *cluster.Credentials {
	t.Helper()
	credentials, err := cluster.LoadCredentials(filepath.Join(c.Dir, name))
	must(t, err)
	return credentials
}

// Admit makes a folder of credentials for a caller, which Credentials then finds.
func (c *Cluster) Admit(t testing.TB, name string, grant cluster.Grant) {
	t.Helper()
	authority, err := cluster.LoadAuthority(filepath.Join(c.Dir, cluster.AuthorityFolder))
	must(t, err)
	credentials, err := authority.IssueCaller(c.File, name, grant)
	must(t, err)
	must(t, credentials.Save(filepath.Join(c.Dir, name)))
}

// Frugal starts a second server for a replica, with a budget of so many bytes, and returns its address.
func (c *Cluster) Frugal(t testing.TB, r *Replica, budget int64) string {
	return c.Beside(t, r, server.Config{Backend: r.Node, Budget: budget})
}

// Beside starts a second server with a replica's credentials, and returns its address.
func (c *Cluster) Beside(t testing.TB, r *Replica, config server.Config) string {
	config.Credentials, config.Log = c.Credentials(t, r.Name), slog.New(slog.DiscardHandler)
	s := server.New(config)
	listener := listen(t)
	go s.Serve(listener)
	t.Cleanup(s.Stop)
	return listener.Addr().String()
}

// Named returns a replica.
func (c *Cluster) Named(name string) *Replica {
	number, _ := c.File.Number(name)
	return c.Replicas[number-1]
}

// Alarms returns the replica's present ones. On a busy machine one slow sync rightly raises an alarm for a few seconds, so that one need only end.
func (r *Replica) Alarms(t testing.TB) []string {
	t.Helper()
	slowDisk := func(alarm string) bool { return strings.HasPrefix(alarm, "its disk is slow to sync") }
	alarms := slices.DeleteFunc(slices.Clone(r.Node.Status().Alarms), slowDisk)
	Eventually(t, "its disk is no longer slow", func() bool { return !slices.ContainsFunc(r.Node.Status().Alarms, slowDisk) })
	return alarms
}

// Stop ends the replica for good.
func (r *Replica) Stop() {
	r.Peers.Open()
	r.Clients.Open()
	r.Server.Stop()
	r.Node.Close()
}

// Eventually waits for a condition, for far longer than it should ever take.
func Eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for start := time.Now(); !holds(); time.Sleep(5 * time.Millisecond) {
		if time.Since(start) > 2*time.Minute {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

// ListenAgain takes the client port of a replica whose server was stopped, which lets go of it a moment later.
func (r *Replica) ListenAgain(t testing.TB) (listener net.Listener) {
	Eventually(t, "the port is free", func() bool {
		var err error
		listener, err = net.Listen("tcp", r.Client)
		return err == nil
	})
	return listener
}

func listen(t testing.TB) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	t.Cleanup(func() { listener.Close() })
	return listener
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
