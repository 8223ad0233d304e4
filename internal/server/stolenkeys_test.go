package server_test

import (
	"log/slog"
	"net"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"example.com/rulebook/api/status"
	"example.com/rulebook/api/voters"
	"example.com/rulebook/client"
	"example.com/rulebook/internal/cluster"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/proof/known"
	"example.com/rulebook/internal/server"
	"example.com/rulebook/internal/server/servertest"
)

// A voter's key puts in the state an order under an operator's stolen key, for a removal that has not happened.
func TestARevocationSignsNoOrderThatAThiefPlanted(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, true, "a")
	voter, operator := c.Replicas[0].Node, clientAs(t, c, "operator")
	authority, err := cluster.LoadAuthority(filepath.Join(c.Dir, cluster.AuthorityFolder))
	must(t, err)
	olga, err := authority.Issue(c.File, "olga", cluster.Operator)
	must(t, err)
	planted, err := olga.Sign(voters.Order{Step: voters.Remove, Name: "a1"})
	must(t, err)
	cmd := command.SetVoters{Voters: c.File.FirstVoters().Ordered(planted)}
	cmd.Voters.Changes = 1
	voter.Submit(command.Encode(cmd), func(machine.Receipt, error) {})
	servertest.Eventually(t, "the list is in the state", func() bool { return voter.Catalog().Voters.Changes == 1 })

	_, err = operator.Revoke(t.Context(), "olga")
	must(t, err)
	if by, _ := olga.Signer(voter.Catalog().Voters.Orders[0]); by == "operator" {
		t.Error("the operator has signed the removal of a1")
	}
}

// Whoever holds the observer's key and address goes on answering.
func TestAClientTakesNoAnswerFromARevokedObserver(t *testing.T) {
	if t.Parallel(); known.Bug(t, "the client believed o1") {
		return
	}
	c := servertest.Start(t, true, "a")
	authority, err := cluster.LoadAuthority(filepath.Join(c.Dir, cluster.AuthorityFolder))
	must(t, err)
	stolen, err := authority.Issue(c.File, "o1", cluster.Observer)
	must(t, err)
	_, err = clientAs(t, c, "operator").Revoke(t.Context(), "o1")
	must(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	thief := server.New(server.Config{Backend: c.Replicas[0].Node, Credentials: stolen, Log: slog.New(slog.DiscardHandler)})
	go thief.Serve(listener)
	defer thief.Stop()

	config, err := client.Load(filepath.Join(c.Dir, "caller"))
	must(t, err)
	config.Replicas, config.Timeout = []client.Replica{{Name: "o1", Address: listener.Addr().String(), Observer: true}}, 2*time.Minute
	shop, err := client.New(config)
	must(t, err)
	defer shop.Close()
	if answer, err := shop.Call(t.Context(), "get", servertest.Change{Account: "ann"}, nil); err == nil {
		t.Errorf("the client believed %s", answer.Replica)
	}
}

// lyingVoter shows a list of voters that is not the cluster's, and keeps each command that would change it.
type lyingVoter struct {
	server.Backend
	list   voters.List
	signed chan []voters.Order
}

func (l lyingVoter) Catalog() *lifecycle.Catalog {
	catalog := *l.Backend.Catalog()
	catalog.Voters = l.list
	return &catalog
}

func (l lyingVoter) Status() status.Status {
	own := l.Backend.Status()
	own.Voters = l.list
	return own
}

func (l lyingVoter) Submit(cmd []byte, done func(machine.Receipt, error)) {
	if c := new(command.Command); c.Parse(cmd) == nil && c.Kind() == command.KindSetVoters {
		l.signed <- c.Body.(command.SetVoters).Voters.Orders
		cmd = command.Encode(command.Ping{})
	}
	l.Backend.Submit(cmd, done)
}

// The operator's client talks to the thief, who says that the removal has happened.
func TestARevocationSignsNoChangeThatAnotherVoterLacks(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, true, "a", "b", "c")
	authority, err := cluster.LoadAuthority(filepath.Join(c.Dir, cluster.AuthorityFolder))
	must(t, err)
	olga, err := authority.Issue(c.File, "olga", cluster.Operator)
	must(t, err)
	planted, err := olga.Sign(voters.Order{Step: voters.Remove, Name: "c3"})
	must(t, err)
	liar := lyingVoter{c.Replicas[0].Node, c.File.FirstVoters().Ordered(planted), make(chan []voters.Order, 100)}
	liar.list.Changes, liar.list.Members[2].Stage = 1, voters.Removed
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	thief := server.New(server.Config{Backend: liar, Credentials: c.Credentials(t, "a1"), Log: slog.New(slog.DiscardHandler)})
	go thief.Serve(listener)
	defer thief.Stop()

	config, err := client.Load(filepath.Join(c.Dir, "operator"))
	must(t, err)
	config.Replicas[0].Address, config.Site, config.Timeout = listener.Addr().String(), "a", 2*time.Minute
	operator, err := client.New(config)
	must(t, err)
	defer operator.Close()
	_, err = operator.Revoke(t.Context(), "olga")
	if must(t, err); len(liar.signed) > 0 {
		t.Error("the operator has signed the removal of c3")
	}
}

// laggingVoter serves, and shows c3 as a learner the first few times that it is asked.
type laggingVoter struct {
	server.Backend
	left *atomic.Int32
}

func (l laggingVoter) Status() status.Status {
	own := l.Backend.Status()
	if l.left.Add(-1) >= 0 {
		own.Voters.Members = []voters.Member{{Name: "c3", Stage: voters.Learner}}
	}
	return own
}

func TestARevocationWaitsForAVoterThatHasYetToRunTheChange(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, true, "a", "b", "c")
	voter := c.Replicas[0].Node
	authority, err := cluster.LoadAuthority(filepath.Join(c.Dir, cluster.AuthorityFolder))
	must(t, err)
	olga, err := authority.Issue(c.File, "olga", cluster.Operator)
	must(t, err)
	promotion, err := olga.Sign(voters.Order{Step: voters.Promote, Name: "c3"})
	must(t, err)
	cmd := command.SetVoters{Voters: c.File.FirstVoters().Ordered(promotion)}
	cmd.Voters.Changes = 1
	servertest.Eventually(t, "the list is in the state", func() bool {
		voter.Submit(command.Encode(cmd), func(machine.Receipt, error) {})
		return voter.Catalog().Voters.Changes == 1
	})
	laggard := laggingVoter{c.Replicas[1].Node, new(atomic.Int32)}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	front := server.New(server.Config{Backend: laggard, Credentials: c.Credentials(t, "b2"), Log: slog.New(slog.DiscardHandler)})
	go front.Serve(listener)
	defer front.Stop()

	config, err := client.Load(filepath.Join(c.Dir, "operator"))
	must(t, err)
	config.Replicas[1].Address, config.Site, config.Timeout = listener.Addr().String(), "a", 3*time.Minute
	operator, err := client.New(config)
	must(t, err)
	defer operator.Close()
	must(t, operator.Connect(t.Context()))
	laggard.left.Store(2)
	index, err := operator.Revoke(t.Context(), "olga")
	must(t, err)
	servertest.Eventually(t, "a1 has run the revocation", func() bool { return voter.Status().Index >= index })
	if by, _ := olga.Signer(voter.Catalog().Voters.Orders[0]); by != "operator" {
		t.Errorf("the promotion of c3 is still signed by %s", by)
	}
}
