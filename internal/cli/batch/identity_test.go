package batch

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/rulebook/api"
	"example.com/rulebook/client"
	"example.com/rulebook/internal/cluster"
	"example.com/rulebook/internal/server/servertest"
)

type bank struct {
	*testing.T
	cluster *client.Client
}

func newBank(t *testing.T) bank { return bankOf(t, servertest.Start(t, true, "a")) }

func bankOf(t *testing.T, replicas *servertest.Cluster) bank { return bankAs(t, replicas, "operator") }

func bankAs(t *testing.T, replicas *servertest.Cluster, name string) bank {
	b := bank{T: t}
	config, err := client.Load(filepath.Join(replicas.Dir, name))
	b.must(err)
	config.Timeout = 5 * time.Minute
	b.cluster, err = client.New(config)
	b.must(err)
	t.Cleanup(b.cluster.Close)
	return b
}

func (b bank) must(err error) {
	if b.Helper(); err != nil {
		b.Fatal(err)
	}
}

func (b bank) runOf(method, key, text string) *Run {
	file, err := Open(b.Context(), strings.NewReader(text), method, key)
	b.must(err)
	return &Run{File: file, Cluster: b.cluster, Resumed: func(client.Position) {}, Answered: func(uint64, client.Answer) error { return nil }}
}

// want runs a file, which must end in a certain way and leave ann with a balance.
func (b bank) want(method, key, text string, end error, balance int64) {
	b.Helper()
	_, ended := b.runOf(method, key, text).Finish(b.Context())
	answer, err := b.cluster.Do(b.Context(), client.Command{Method: "add", Args: json.RawMessage(`{"account":"ann"}`)})
	b.must(err)
	var reply struct{ Balance int64 }
	if b.must(answer.Decode(&reply)); !errors.Is(ended, end) || reply.Balance != balance {
		b.Fatalf("it ended with %v, and ann has %d, want %v and %d", ended, reply.Balance, end, balance)
	}
}

const one, ten = `{"account":"ann","amount":1}` + "\n", `{"account":"ann","amount":10}` + "\n"

func TestTheSameCallsInAnotherSpellingAreTheSameFile(t *testing.T) {
	b := newBank(t)
	for i, key := range []string{"", "march"} {
		paid := int64(11 * (i + 1))
		b.want("add", key, one+ten, nil, paid)
		b.want("add", key, `{"amount": "1", "account": "ann"}`+"\r\n\r\n"+`{"account":"\u0061nn","amount":10.0}`, nil, paid)
		b.want("", key, `{"method":"add","args":{"account":"ann","amount":1}}`+"\n"+`{"args":{"account":"ann","amount":10},"method":"add"}`, nil, paid)
	}
	b.want("add", "", ten+one, nil, 33)
}

func TestAFileThatAddsToARememberedOneNeedsANewKey(t *testing.T) {
	b := newBank(t)
	const calls = api.MaxSequences/2 + 5 // so the search takes two requests
	first := strings.Repeat(one, calls)
	b.want("add", "", first, nil, calls)
	b.want("add", "", strings.ReplaceAll(first, ":", ": ")+ten, ErrAmbiguous, calls)
	b.want("add", "", one+ten, nil, calls+11)
	b.want("add", "", one+ten+ten, ErrAmbiguous, calls+11)
	b.want("add", "new", one+ten+ten, nil, calls+32)
}

func TestAFileThatRelease130BeganGoesOn(t *testing.T) {
	b := newBank(t)
	sum := sha256.Sum256([]byte(`"add" "march"` + "\n" + one + ten))
	_, err := b.cluster.Do(t.Context(), client.Command{ID: client.ID(sum[:]), Sequence: 1, Method: "add", Args: json.RawMessage(one)})
	b.must(err)
	b.want("add", "march", one+ten+ten, ErrAmbiguous, 1)
	b.want("add", "march", one+ten, nil, 11)
	b.want("add", "march", one+ten, nil, 11)
}

func TestRepliesThatGrowNeverOverfillAReplica(t *testing.T) {
	const small, large, replyBytes, kept = 1000, 300, 60_000, 8 << 20
	b := newBank(t)
	run := b.runOf("pad", "", strings.Repeat(`{"amount":1}`+"\n", small)+strings.Repeat(`{"amount":60000}`+"\n", large))
	var heard, most uint64
	run.Thorough, run.Answered = true, func(line uint64, _ client.Answer) error {
		heard, most = heard+1, max(most, max(run.Sent, small)-max(line, small))
		return nil
	}
	_, err := run.Finish(t.Context())
	if b.must(err); heard != small+large || most*replyBytes > kept {
		t.Errorf("%d answers came, and up to %d large ones were under way", heard, most)
	}
}

func TestAKeyIsRefusedForOtherCalls(t *testing.T) {
	b := newBank(t)
	if _, err := b.runOf("add", "march", `{"amuont":1}`).Finish(t.Context()); err == nil {
		t.Fatal("a misspelt line ran")
	}
	b.want("add", "march", one+ten, nil, 11)
	for _, other := range []string{one, ten + one, one + one + ten} {
		b.want("add", "march", other, ErrAmbiguous, 11)
	}
	b.want("add", "march", one+ten, nil, 11)
	b.want("add", "april", ten+one, nil, 22)
}

// The first file's id depends on the method's types, and the second's does not.
func TestAFileIsKnownAfterItsMethodIsRemoved(t *testing.T) {
	b := newBank(t)
	files := []string{`{"amount":"0"}`, `{"amount":1}`}
	for _, upgrade := range []bool{true, false} {
		for _, text := range files {
			if at, err := b.runOf("old", text, text).Finish(t.Context()); err != nil || at.Ran != 1 {
				t.Fatalf("%s has run through call %d: %v", text, at.Ran, err)
			}
		}
		if upgrade {
			_, err := b.cluster.Upgrade(t.Context(), servertest.Module(t, "v2"), client.UpgradeOptions{}, nil)
			b.must(err)
		}
	}
}

// Two such names would otherwise become one.
func TestHalfASurrogatePairIsRefusedInUTF16(t *testing.T) {
	file := "\xff\xfe"
	for _, c := range `{"account":"ann*","amount":1}` {
		file += string(c) + "\x00"
	}
	b := newBank(t)
	if _, err := b.runOf("add", "", strings.Replace(file, "*\x00", "\x3d\xd8", 1)).Finish(t.Context()); err == nil || !strings.Contains(err.Error(), "surrogate") {
		t.Errorf("it ended with %v", err)
	}
	b.want("add", "", strings.Replace(file, "*\x00", "\x3d\xd8\x00\xde", 1), nil, 0)
}

// banksOf returns the operator's, and that of each caller.
func banksOf(t *testing.T, callers ...string) []bank {
	replicas := servertest.Start(t, true, "a")
	all := []bank{bankOf(t, replicas)}
	for _, name := range callers {
		replicas.Admit(t, name, cluster.Grant{Methods: []string{"add"}})
		all = append(all, bankAs(t, replicas, name))
	}
	return all
}

func TestAFileThatAnotherNameHasBegunIsRefused(t *testing.T) {
	all := banksOf(t, "shop", "shop+2", "mall")
	operator, shop, successor, mall := all[0], all[1], all[2], all[3]
	respelt := `{"amount": "1", "account": "ann"}` + "\n" + ten
	for i, key := range []string{"", "march"} {
		paid := int64(11 * (i + 1))
		shop.want("add", key, one+ten, nil, paid)
		operator.want("add", key, one+ten, ErrAnotherName, paid)
		mall.want("add", key, respelt, ErrAnotherName, paid)
		mall.want("add", key, one+ten, ErrAnotherName, paid)
		shop.want("add", key, respelt, nil, paid) // Their attempts do not stop it.
		successor.want("add", key, one+ten, nil, paid)
	}
	mall.want("add", "march-again", one+ten, nil, 33)
	operator.want("add", "april", one, nil, 34)
	mall.want("add", "april", ten, nil, 44) // A key alone is nobody's.
}

func TestAnEditedFormOfAnotherNamesFileIsRefused(t *testing.T) {
	all := banksOf(t, "shop")
	line := func(amounts ...int) (text string) {
		for _, amount := range amounts {
			text += `{"account": "ann", "amount": ` + strconv.Itoa(amount) + "}\n"
		}
		return text
	}
	for i, edited := range []string{line(1, 2, 3, 4), line(0, 1, 2, 3), line(9, 2, 3), line(1, 9, 3), line(1, 2, 9), line(2, 3), line(1)} {
		all[0].want("add", strconv.Itoa(i), line(1, 2, 3), nil, int64(6+6*i))
		all[1].want("add", strconv.Itoa(i), edited, ErrAnotherName, int64(6+6*i))
	}
	all[0].want("add", "", line(1, 2), nil, 45)
	all[1].want("add", "", line(1, 2, 4), ErrAnotherName, 45)
	all[1].want("add", "", line(1, 4), nil, 50) // as under the same name
}

// The file's id depends on the method's types, which an upgrade may change.
func TestAnotherNamesFileIsKnownUnderOtherTypes(t *testing.T) {
	all := banksOf(t, "shop")
	const text = `{"account":"ann","amount":"1"}`
	all[1].want("add", "", text, nil, 1)
	run := all[0].runOf("add", "", text)
	var err error
	run.untyped, err = run.idUnder(t.Context(), nil)
	all[0].must(err)
	run.id = client.ID{1} // as other types would have it
	if err := run.claim(t.Context()); !errors.Is(err, ErrAnotherName) {
		t.Errorf("it ended with %v", err)
	}
}

func TestOfTwoNamesThatBeginAFileTogetherAtMostOneRunsIt(t *testing.T) {
	all := banksOf(t, "shop")
	var paid atomic.Int64
	for round := range 10 {
		before := paid.Load()
		var both sync.WaitGroup
		for _, b := range all {
			run := b.runOf("add", strconv.Itoa(round), one)
			both.Go(func() {
				if _, err := run.Finish(t.Context()); err == nil {
					paid.Add(1)
				} else if !errors.Is(err, ErrAnotherName) {
					t.Error(err)
				}
			})
		}
		if both.Wait(); paid.Load() > before+1 {
			t.Fatal("both ran it")
		}
	}
	all[0].want("add", "", ten, nil, paid.Load()+10)
}

// Positions are small numbers, and stay private.
func TestOnlyAHashThatIsClaimedCanBeContested(t *testing.T) {
	all := banksOf(t, "shop")
	contested := func(b bank, id byte, number uint64) bool {
		claim, err := b.cluster.Stake(t.Context(), client.ID{id}, number)
		b.must(err)
		return claim.Contested
	}
	const hash = 1 << 60
	all[0].want("add", "", one+ten, nil, 11)
	if contested(all[1], 1, 2) || contested(all[0], 1, hash) || contested(all[0], 2, hash) || contested(all[1], 1, hash) || !contested(all[1], 2, hash) {
		t.Error("a claim was misjudged")
	}
}
