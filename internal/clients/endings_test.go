//go:build tools

package clients_test

import (
	"cmp"
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/rulebook/internal/server/servertest"
)

const (
	// No row ends by its timeout.
	tablePatience = 10 * time.Minute
	// A client gives no try up sooner than this.
	leastPatience = 250 * time.Millisecond
)

// An ending says how every client must end some calls, given what the replicas do.
type ending struct {
	name      string
	rules     string // v1 by default, which the clients were made for
	voter     string // its script
	observers string // the script of twelve that the client prefers to the voter, or "down"
	// Each step is a driver's command and its answer, or else a new script for the voter. A is the row's account.
	steps []string
	// inGo replaces the steps for the Go client, which has no Key objects and learns the rules from the cluster.
	inGo      []string
	onlyKeyed bool // the row is about Key objects
	balance   int  // of the account afterwards
	// mostAtObservers bounds the tries that reach them.
	mostAtObservers int
}

var endings = []ending{
	{name: "an answer", voter: "run", steps: []string{"pay A 5: ok 5", "pay A -9: declined overdrawn", "balance A: ok 5"}, balance: 5},
	{name: "a lasting refusal", voter: "forbidden!", steps: []string{"pay A 5: refused forbidden", "again: refused forbidden"}},
	{name: "passing refusals", voter: "overloaded no_majority catching_up run", steps: []string{"pay A 5: ok 5"}, balance: 5},
	{name: "passing refusals and a lasting one", voter: "overloaded joining forbidden!", steps: []string{"pay A 5: refused forbidden"}},
	{name: "lost answers", voter: "lose lose run", steps: []string{"pay A 5: ok 5"}, balance: 5},
	{name: "a doubt and a refusal", voter: "no_majority? overloaded forbidden!", steps: []string{"pay A 5: unknown forbidden"}},
	{name: "a read is never unknown", voter: "lose forbidden!", steps: []string{"balance A: refused forbidden"}},
	{
		name: "a resend of an unknown write", voter: "lose forbidden!", balance: 5,
		steps: []string{"pay A 5: unknown forbidden", "run", "again: ok 5"},
	},
	{
		name: "a refused resend of an unknown write", voter: "lose forbidden!", balance: 5, onlyKeyed: true,
		steps: []string{"pay A 5: unknown forbidden", "again: unknown forbidden", "again: unknown forbidden"},
	},
	{
		name: "a refused resend of an answered write", voter: "run", balance: 5, onlyKeyed: true,
		steps: []string{"pay A 5: ok 5", "forbidden!", "again: unknown forbidden", "run", "again: ok 5"},
	},
	{
		name: "a refused resend of a write that is under way", voter: "hold", balance: 5, onlyKeyed: true,
		steps: []string{"leave A 5: left", "forbidden!", "again: unknown forbidden"},
	},
	{
		name: "an answered key with other arguments", voter: "run", balance: 5, onlyKeyed: true,
		steps: []string{"pay A 5: ok 5", "id_reused!", "again: refused id_reused"},
	},
	{
		name: "a write that the client takes for a read", rules: "other", voter: "lose lose run",
		steps: []string{"balance A: refused bad_request"}, inGo: []string{"balance A: ok -1", "pay A 1: ok 0"},
	},
	{name: "bytes in place of a string", rules: "other", voter: "run", steps: []string{"say PIN-1234: refused other_types"}},
	{
		name: "observers that may not relay", observers: "not_relayed", voter: "run", balance: 10, mostAtObservers: 2,
		steps: []string{"pay A 5: ok 5", "pay A 5: ok 10"},
	},
	{name: "observers that are down", observers: "down", voter: "run", steps: []string{"pay A 5: ok 5"}, balance: 5},
	{
		name: "observers that cannot serve", observers: "halted", voter: "run", balance: 5, mostAtObservers: 1,
		steps: []string{"pay A 5: ok 5"}, inGo: []string{}, // Its search pings, and these answer pings.
	},
}

// A caller is any of the four clients.
type caller interface {
	join(voters, observers []member, site string)
	ask(words ...any) string
}

func TestEveryClientEndsItsCallsAlike(t *testing.T) {
	t.Parallel()
	ledgers := map[string]*servertest.Manual{"v1": startLedger(t, "v1"), "other": startLedger(t, "other")}
	for _, language := range []string{"go", "python", "typescript", "java"} {
		t.Run(language, func(t *testing.T) {
			t.Parallel()
			var c caller = &goDriver{t: t}
			if language != "go" {
				c = startDriver(t, language)
			}
			for i, row := range endings {
				if language == "go" && row.inGo != nil {
					row.steps = row.inGo
				}
				if len(row.steps) > 0 && (language != "go" || !row.onlyKeyed) {
					row.check(t, c, ledgers[cmp.Or(row.rules, "v1")], fmt.Sprint(language, i))
				}
			}
		})
	}
}

func (row ending) check(t *testing.T, c caller, ledger *servertest.Manual, account string) {
	voter := startScripted(t, ledger, row.voter)
	var observer *scripted
	var observers []member
	if row.observers != "" {
		observer = startScripted(t, ledger, row.observers)
		for i := range 12 {
			address := map[bool]string{false: observer.address, true: "127.0.0.1:1"}[row.observers == "down"]
			observers = append(observers, member{fmt.Sprint("o", i), "near", address})
		}
	}
	c.join([]member{{"v", "far", voter.address}}, observers, map[bool]string{false: "far", true: "near"}[observer != nil])

	slow := false // A try may have been given up, which rightly leaves the write unknown.
	for _, step := range row.steps {
		command, want, isCommand := strings.Cut(step, ": ")
		if !isCommand {
			voter.follow(step)
			continue
		}
		var words []any
		for word := range strings.FieldsSeq(command) {
			words = append(words, map[bool]string{false: word, true: account}[word == "A"])
		}
		began := time.Now()
		got := c.ask(words...)
		slow = slow || time.Since(began) >= leastPatience
		if got != want && !(slow && got == strings.Replace(want, "refused", "unknown", 1)) {
			t.Errorf("%s: %s ended as %q, want %q", row.name, command, got, want)
		}
		if got == "left" {
			eventually(t, "the payment has arrived", func() bool { return voter.count() > 0 })
		}
	}
	voter.release()
	// Each try at the voter that is given up lets the observers have another turn, so a slow row may have a few more.
	if observer != nil && observer.count() > row.mostAtObservers+map[bool]int{true: 6}[slow] {
		t.Errorf("%s: the observers had %d tries", row.name, observer.count())
	}

	auditor := &goDriver{t: t}
	auditor.join([]member{{"v", "far", ledger.Serve(ledger)}}, nil, "far")
	if got := auditor.ask("pay", account, 0); got != fmt.Sprint("ok ", row.balance) {
		t.Errorf("%s: the balance is %q, want %d", row.name, got, row.balance)
	}
}
