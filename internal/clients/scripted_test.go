//go:build tools

package clients_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"

	"example.com/rulebook/client"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/release"
	"example.com/rulebook/internal/replica"
	"example.com/rulebook/internal/replica/order"
	"example.com/rulebook/internal/server/servertest"
)

// startLedger returns a state machine that runs one of the suite's modules.
func startLedger(t *testing.T, label string) *servertest.Manual {
	check(t, built())
	module, err := os.ReadFile(filepath.Join(scratch, label+".wasm"))
	check(t, err)
	return servertest.StartManual(t, release.Highest, false, module)
}

// scripted stands behind a real server, so it serves every protocol. It treats each try of a call as the next word of its script says:
//
//	run     runs it
//	lose    runs it, and then says that it may have
//	hold    runs it, and never answers
//	CODE    refuses it, for now
//	CODE?   refuses it for now, and says that it may have run
//	CODE!   refuses it for good
//
// The last word stays.
type scripted struct {
	*servertest.Manual
	address string

	mu     sync.Mutex
	script []string
	tries  int
	held   []order.Done
}

func startScripted(t *testing.T, ledger *servertest.Manual, script string) *scripted {
	s := &scripted{Manual: ledger, script: strings.Fields(script)}
	s.address = ledger.Serve(s)
	t.Cleanup(s.release)
	return s
}

func (s *scripted) SubmitAll(calls order.Bundle) { servertest.OneByOne(calls, s.try) }

func (s *scripted) try(command []byte, done order.Done) {
	s.mu.Lock()
	defer s.mu.Unlock()
	word := s.script[0]
	if s.tries++; len(s.script) > 1 {
		s.script = s.script[1:]
	}
	code := strings.TrimRight(word, "?!")
	switch {
	case word == "run":
		s.Submit(command, done)
	case word == "lose":
		s.Submit(command, func(machine.Receipt, error) {
			done(machine.Receipt{}, &replica.Unserved{Code: "timeout", Unknown: true})
		})
	case word == "hold":
		s.Submit(bytes.Clone(command), func(machine.Receipt, error) {})
		s.held = append(s.held, done)
	case strings.HasSuffix(word, "!"):
		go done(machine.Receipt{Index: 1, Version: 1, Outcome: machine.Refused, Reason: code}, nil)
	default:
		go done(machine.Receipt{}, &replica.Unserved{Code: code, Unknown: word != code})
	}
}

func (s *scripted) follow(script string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.script = strings.Fields(script)
}

// release refuses the tries that are held, as unknown.
func (s *scripted) release() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, done := range s.held {
		go done(machine.Receipt{}, &replica.Unserved{Code: "overloaded", Unknown: true})
	}
	s.held = nil
}

func (s *scripted) count() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.tries
}

// A member is a line of a folder's list of replicas.
type member struct {
	Name   string `json:"name"`
	Site   string `json:"site"`
	Client string `json:"client"`
}

func folderOf(t *testing.T, voters, observers []member) string {
	folder := t.TempDir()
	text, err := json.Marshal(map[string][]member{"replicas": voters, "observers": append([]member{}, observers...)})
	check(t, err)
	check(t, os.WriteFile(filepath.Join(folder, "cluster.json"), text, 0o600))
	return folder
}

// goDriver answers some of a driver's commands with the Go client.
type goDriver struct {
	t      *testing.T
	client *client.Client
	last   client.Command
}

func (g *goDriver) join(voters, observers []member, site string) {
	config := client.Config{Site: site, Timeout: tablePatience}
	for i, m := range append(voters[:len(voters):len(voters)], observers...) {
		config.Replicas = append(config.Replicas, client.Replica{Name: m.Name, Site: m.Site, Address: m.Client, Observer: i >= len(voters)})
	}
	var err error
	g.client, err = client.New(config)
	check(g.t, err)
	g.t.Cleanup(g.client.Close)
}

func (g *goDriver) ask(words ...any) string {
	type args = map[string]any
	command := func(method string, values args) client.Command {
		text, err := json.Marshal(values)
		check(g.t, err)
		return client.Command{Method: method, Args: json.RawMessage(text)}
	}
	switch words[0] {
	case "pay":
		g.last = command("pay", args{"account": words[1], "amount": words[2]})
	case "balance":
		g.last = command("balance", args{"account": words[1]})
	case "say":
		g.last = command("echo", args{"text": words[1]})
	case "again":
	default:
		g.t.Fatalf("the Go client has no command %v", words)
	}
	answer, err := g.client.Do(g.t.Context(), g.last)
	if refusal, ok := errors.AsType[*client.Error](err); ok {
		g.last.ID, g.last.Deadline = refusal.ID, refusal.Deadline
		return map[bool]string{false: "refused ", true: "unknown "}[refusal.Unknown] + refusal.Code
	}
	if check(g.t, err); answer.Outcome != client.OK {
		return fmt.Sprint(answer.Outcome, " ", answer.Reason)
	}
	var reply struct {
		Balance int64
		Text    string
	}
	if answer.Decode(&reply) != nil {
		return "refused other_types"
	}
	if words[0] == "say" {
		return "ok " + reply.Text
	}
	return "ok " + strconv.FormatInt(reply.Balance, 10)
}

func (d *driver) join(voters, observers []member, site string) {
	d.connect(folderOf(d.t.(*testing.T), voters, observers), site, tablePatience)
}
