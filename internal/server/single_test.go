package server_test

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"regexp"
	"strings"
	"sync"
	"testing"

	"example.com/rulebook/api"
	"example.com/rulebook/api/protocol"
	"example.com/rulebook/api/status"
	"example.com/rulebook/client"
	"example.com/rulebook/internal/cluster"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/replica"
	"example.com/rulebook/internal/replica/govern"
	"example.com/rulebook/internal/replica/order"
	"example.com/rulebook/internal/server"
	"example.com/rulebook/internal/server/servertest"
)

// laggard is a second front door for a replica, behind which commands stand still until the test lets them go.
type laggard struct {
	server.Backend
	advice  govern.Advice
	address string
	server  *server.Server
	held    chan heldCommand
}

type heldCommand struct {
	command []byte
	done    func(machine.Receipt, error)
}

func (l *laggard) Submit(command []byte, done func(machine.Receipt, error)) {
	l.held <- heldCommand{command, done}
}

func (l *laggard) SubmitAll(calls order.Bundle) { servertest.OneByOne(calls, l.Submit) }

// run lets a command go on, and returns when the replica has ended it.
func (l *laggard) run(h heldCommand) {
	var ended sync.WaitGroup
	ended.Add(1)
	l.Backend.Submit(h.command, func(r machine.Receipt, err error) { h.done(r, err); ended.Done() })
	ended.Wait()
}

func startLaggard(t *testing.T, c *servertest.Cluster, secure bool) (*laggard, *tls.Config) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	l := &laggard{Backend: c.Replicas[0].Node, address: listener.Addr().String(), held: make(chan heldCommand, 16)}
	config := server.Config{Backend: l, Advice: &l.advice, Log: slog.New(slog.DiscardHandler)}
	var caller *tls.Config
	if secure {
		c.Admit(t, "shop", cluster.Grant{Methods: []string{"add", "get"}})
		config.Credentials, caller = c.Credentials(t, "a1"), c.Credentials(t, "shop").ClientTLS("")
	}
	l.server = server.New(config)
	go l.server.Serve(listener)
	t.Cleanup(l.server.Stop)
	return l, caller
}

func TestAReplicaThatLagsPassesItsHTTPCallsToANeighbour(t *testing.T) {
	t.Parallel()
	for version, secure := range map[int]bool{1: false, 2: true} {
		cluster := servertest.Start(t, secure, "a", "a", "b")
		l, config := startLaggard(t, cluster, secure)
		c, direct := speaking(t, version, l.address, config), speaking(t, version, cluster.Replicas[2].Client, config)
		start := func(line, body string, header ...string) (heldCommand, chan string) {
			answer := make(chan string, 1)
			go func() {
				got, err := c.do(line, body, header...)
				answer <- fmt.Sprint(got, err)
			}()
			return <-l.held, answer
		}

		// Of the calls that wait already, only those that can do no harm twice are passed on.
		bare, bareAnswer := start("POST /v1/call/add", `{"account": "ann", "amount": 100}`)
		keyed, keyedAnswer := start("POST /v1/call/add", `{"account": "ann", "amount": 5}`, "Idempotency-Key", "k")
		read, readAnswer := start("POST /v1/call/get", `{"account": "bob"}`)
		l.advice.SetLags(true)
		first := strings.TrimSuffix(<-keyedAnswer, "<nil>")
		if got := <-readAnswer; !strings.HasPrefix(got, "200 ") || !strings.Contains(first, `"reply":{"balance":5}`) {
			t.Fatalf("got %s and %s", got, first)
		}
		// A key is private to its caller, so this shows that the neighbour kept the caller's name.
		direct.want(t, first, "POST /v1/call/add", `{"account": "ann", "amount": 5}`, "Idempotency-Key", "k")

		got := c.want(t, `200 ..."reply":{"balance":"6"}`, "POST /v1/call/add?integers=strings", `{"account": "ann", "amount": 1}`)
		if strings.Contains(got, "kept_until") || len(l.held) > 0 {
			t.Errorf("a new call without a key got %s, and %d commands were also started here", got, len(l.held))
		}
		go func() { l.run(<-l.held) }() // since a refusal is always this replica's own
		c.want(t, `409 {"code":"id_reused"`, "POST /v1/call/add", `{"account": "ann", "amount": 7}`, "Idempotency-Key", "k")
		if secure {
			c.want(t, `403 {"code":"forbidden"`, "POST /v1/call/pad", `{}`)
		}

		l.run(keyed)
		l.run(read)
		l.run(bare)
		if got := <-bareAnswer; !strings.Contains(got, `"reply":{"balance":106}`) {
			t.Errorf("each write should have run once: %s", got)
		}
	}
}

func TestACallThatWasPassedOnIsRefusedOnlyWhenBothTriesHaveEnded(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, false, "a", "a", "b")
	l, _ := startLaggard(t, cluster, false)
	c := newCurl(t, l.address, nil)
	for _, r := range cluster.Replicas {
		r.Peers.Shut()
	}
	var caller sync.WaitGroup
	caller.Go(func() {
		c.want(t, `200 ..."reply":{"balance":5}`, "POST /v1/call/add", `{"account": "ann", "amount": 5}`, "Idempotency-Key", "k")
	})
	own := <-l.held
	l.advice.SetLags(true)
	servertest.Eventually(t, "the call is passed on", func() bool {
		metrics, _ := c.do("GET /metrics", "")
		return regexp.MustCompile(`(?m)^rulebook_passed_calls_total 1$`).MatchString(metrics)
	})
	own.done(machine.Receipt{}, &replica.Unserved{Code: protocol.Overloaded})
	for _, r := range cluster.Replicas {
		r.Peers.Open()
	}
	caller.Wait()
}

func TestOnlyAVoterMayPassOnTheCallOfAnother(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, true, "a", "a", "b")
	for name, code := range map[string]string{"caller": api.CodeForbidden, "operator": api.CodeForbidden, "a2": ""} {
		c, err := client.New(client.Config{Replicas: []client.Replica{{Address: cluster.Replicas[0].Client}}, Credentials: cluster.Credentials(t, name)})
		must(t, err)
		defer c.Close()
		_, err = c.Do(t.Context(), client.Command{Method: "add", Args: servertest.Change{Account: "ann"}, Caller: "shop"})
		if failure, _ := err.(*client.Error); (err == nil) != (code == "") || err != nil && failure.Code != code {
			t.Errorf("%s got %v", name, err)
		}
	}
}

// The neighbours may not yet count a replica as a voter, or no longer. That must not become its callers' fault.
func TestACallThatTheNeighboursRefuseIsServedHere(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, true, "a", "a", "b")
	c.Replicas[1].Server.Stop()
	c.Replicas[2].Server.Stop()
	for _, r := range c.Replicas[1:] {
		listener := r.ListenAgain(t)
		s := server.New(server.Config{Backend: friendless{r.Node}, Credentials: c.Credentials(t, r.Name), Log: slog.New(slog.DiscardHandler)})
		go s.Serve(listener)
		t.Cleanup(s.Stop)
	}
	l, config := startLaggard(t, c, true)
	l.advice.SetLags(true)
	go func() {
		for range 2 {
			l.run(<-l.held)
		}
	}()
	caller := speaking(t, 2, l.address, config)
	caller.want(t, `200 ..."reply":{"balance":1}`, "POST /v1/call/add", `{"account": "ann", "amount": 1}`)
	caller.want(t, `200 ..."reply":{"balance":2}`, "POST /v1/call/add", `{"account": "ann", "amount": 1}`, "Idempotency-Key", "k")
}

// friendless is a replica that knows of no other voter.
type friendless struct{ server.Backend }

func (f friendless) Status() status.Status {
	own := f.Backend.Status()
	own.Peers = nil
	return own
}

// To pass a call on, a replica must keep it, and no budget would count a large one.
func TestALargeCallIsNotPassedToANeighbour(t *testing.T) {
	t.Parallel()
	l, config := startLaggard(t, servertest.Start(t, false, "a", "a", "b"), false)
	l.advice.SetLags(true)
	c, answer := speaking(t, 1, l.address, config), make(chan string, 1)
	go func() {
		got, err := c.do("POST /v1/call/get", `{"account": "ann"`+strings.Repeat(" ", 4<<10)+`}`)
		answer <- fmt.Sprint(got, err)
	}()
	select {
	case h := <-l.held:
		if l.run(h); !strings.HasPrefix(<-answer, "200 ") {
			t.Error("it was not served here either")
		}
	case got := <-answer:
		t.Errorf("a neighbour answered %s", got)
	}
}
