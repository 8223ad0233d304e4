//go:build tools

package clients_test

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/rulebook/api/feed"
	"example.com/rulebook/api/status"
	"example.com/rulebook/client"
	"example.com/rulebook/internal/proof/rig"
	"example.com/rulebook/internal/proof/story"
)

// A cluster is real replicas with mutual TLS, each at a site of its own name, which run the rules till, by default v1.
type cluster struct {
	t        testing.TB
	workshop *rig.Workshop
	replicas map[string]*rig.Process
	config   client.Config // of the operator
	operator *client.Client
}

func startCluster(t testing.TB, names ...string) *cluster { return startClusterOf(t, "v1", names...) }

func startClusterOf(t testing.TB, label string, names ...string) *cluster {
	check(t, built())
	w, err := rig.Open("")
	check(t, err)
	t.Cleanup(func() { w.Close() })
	w.Binary = filepath.Join(scratch, "rulebook")
	c := &cluster{t: t, workshop: w, replicas: map[string]*rig.Process{}}
	ports, err := w.Ports(2 * len(names))
	check(t, err)
	line := []string{"init", "--dir", c.folder(""), "--rules", filepath.Join(scratch, label+".wasm")}
	for i, name := range names {
		line = append(line, "--replica", fmt.Sprintf("%s@%[1]s=127.0.0.1:%d:%d", name, ports[2*i], ports[2*i+1]))
	}
	c.run(line...)
	c.run("credentials", "shop", "--dir", c.folder(""), "--methods", "*", "--read", "feed")
	for _, name := range names {
		c.replicas[name] = w.Serve(c.folder(name))
		check(t, c.replicas[name].Start(0))
	}
	t.Cleanup(func() {
		for _, replica := range c.replicas {
			rig.PowerCut(replica) // which leaves no witness behind
		}
	})
	c.config, err = client.Load(c.folder("operator"))
	check(t, err)
	c.operator, err = client.New(c.config)
	check(t, err)
	t.Cleanup(func() { c.operator.Close() })
	c.awaitAll()
	return c
}

func (c *cluster) folder(name string) string { return filepath.Join(c.workshop.Dir, "prod", name) }

func (c *cluster) run(args ...string) {
	c.t.Helper()
	_, err := c.workshop.Run(c.t.Context(), args...)
	check(c.t, err)
}

// awaitAll waits until every replica serves, and returns the leader.
func (c *cluster) awaitAll() (leader string) {
	eventually(c.t, "every replica serves", func() bool {
		leader = ""
		for name := range c.replicas {
			own, err := c.operator.Status(c.t.Context(), name)
			if err != nil || own.State != status.Serving {
				return false
			}
			if own.Role == status.Leader {
				leader = name
			}
		}
		return leader != ""
	})
	return leader
}

// feed returns the whole feed as the Go client reads it and the drivers describe it, and the mark that ends it.
func (c *cluster) feed(keys ...string) (lines []string, end feed.Mark) {
	until, err := c.operator.LatestIndex(c.t.Context())
	check(c.t, err)
	for part, err := range c.operator.Feed(c.t.Context(), client.FeedQuery{Until: until, Filter: feed.Filter{Keys: keys}}) {
		check(c.t, err)
		for _, w := range part.Writes {
			lines = append(lines, c.describe(&w))
		}
		end = part.Mark
	}
	return lines, end
}

func (c *cluster) describe(w *feed.Write) string {
	words := []string{fmt.Sprint(w.Index), w.Method, string(w.Outcome)}
	var args struct{ Account string }
	var value struct{ Balance int64 }
	if w.Method == "pay" {
		check(c.t, w.Args.Decode(&args))
		check(c.t, w.Reply.Decode(&value))
		words = append(words, args.Account, fmt.Sprint(value.Balance))
	}
	events := w.Events
	for _, step := range w.Steps {
		words, events = append(words, step.Name), append(events, step.Events...)
	}
	for _, event := range events {
		check(c.t, event.Value.Decode(&value))
		words = append(words, fmt.Sprintf("%s=%d", event.Key, value.Balance))
	}
	return strings.Join(words, "/")
}

// lossyLinks stand between some callers and the replicas. While on, they lose answers, and cut the feed within lines.
type lossyLinks struct {
	folder string // credentials that use them
	on     atomic.Bool
	lost   atomic.Int64
}

func (c *cluster) lossyLinks() *lossyLinks {
	links := &lossyLinks{folder: c.t.TempDir()}
	check(c.t, os.CopyFS(links.folder, os.DirFS(c.folder("shop"))))
	file := filepath.Join(links.folder, "cluster.json")
	text, err := os.ReadFile(file)
	check(c.t, err)
	for _, replica := range c.config.Replicas {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		check(c.t, err)
		c.t.Cleanup(func() { listener.Close() })
		go links.serve(listener, replica.Address)
		text = []byte(strings.ReplaceAll(string(text), replica.Address, listener.Addr().String()))
	}
	check(c.t, os.WriteFile(file, text, 0o600))
	return links
}

func (l *lossyLinks) serve(listener net.Listener, replica string) {
	for {
		caller, err := listener.Accept()
		if err != nil {
			return
		}
		go l.relay(caller, replica)
	}
}

func (l *lossyLinks) relay(caller net.Conn, address string) {
	defer caller.Close()
	replica, err := net.Dial("tcp", address)
	if err != nil {
		return
	}
	defer replica.Close()
	go func() {
		io.Copy(replica, caller)
		replica.Close()
	}()
	buffer := make([]byte, 32<<10)
	for {
		n, err := replica.Read(buffer)
		if err != nil {
			return
		}
		if l.on.Load() && rand.IntN(10) == 0 {
			l.lost.Add(1)
			caller.Write(buffer[:rand.IntN(n)])
			return
		}
		caller.Write(buffer[:n])
	}
}

func eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for giveUp := time.Now().Add(story.Patience); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(giveUp) {
			t.Fatalf("waited in vain until %s", what)
		}
	}
}
