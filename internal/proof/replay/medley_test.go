package replay

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"flag"
	"fmt"
	"hash"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"example.com/rulebook/api/feed"
	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/machine/settings"
	"example.com/rulebook/internal/replica/recent"
)

// A medley is a history with everything that could make calls depend on one another, in large batches.
// It is composed on a machine with one worker, one command at a time.
type medley struct {
	genesis machine.Genesis
	batches []passage
	writes  []string       // the feed
	met     map[string]int // how often each reason came, and some other things
	summary string
}

// A passage is one batch, and what came of it.
type passage struct {
	time     int64
	commands [][]byte
	answers  []string
	after    standing
}

type standing struct {
	index      uint64
	chain      [16]byte
	digest     protocol.Digest
	checkpoint machine.Checkpoint
	usage      machine.Usage
}

func standingOf(m *machine.Machine) standing {
	return standing{m.Index(), m.Chain(), m.Digest(), m.Checkpoint(), m.Usage()}
}

// receiptText leaves out Detail, whose wording may differ between releases.
func receiptText(r *machine.Receipt) string {
	return fmt.Sprint(r.Index, r.Version, r.Time, r.KeptUntil, r.Graceless, r.Outcome, r.Reason, r.Retryable, string(r.Reply))
}

func answerText(r, told *machine.Receipt) string {
	if told != r {
		return receiptText(r) + r.Detail + receiptText(told)
	}
	return receiptText(r) + r.Detail
}

func writeText(w *feed.Write) string {
	return fmt.Sprint(w.Index, w.Version, w.Time.UnixNano(), w.Caller, w.Method, w.Keys, w.Outcome, w.Reason, string(w.Args.Wire), string(w.Reply.Wire))
}

const (
	medleyKeys    = 3000
	medleyRecall  = 64 << 20
	medleySeeds   = 6
	medleyRecords = "testdata/medleys.txt"
)

func medleyKey(n int) string {
	if n < 128 { // which a chase may come to
		return string(rune(n))
	}
	return strconv.Itoa(n)
}

type composer struct {
	*rand.Rand
	medley
	t        *testing.T
	m        *machine.Machine
	now      int64
	sent     []command.Command
	receipts hash.Hash
	busy     int // one call in so many goes to a few busy keys
}

var medleys = map[uint64]*medley{}

// composeMedley begins at level 2 for an odd seed, and raises that. For an even one it begins at 3.
func composeMedley(t *testing.T, seed uint64) *medley {
	if medleys[seed] != nil {
		return medleys[seed]
	}
	c := &composer{Rand: rand.New(rand.NewPCG(seed, 37)), t: t, now: launch, receipts: sha256.New()}
	c.met, c.genesis = map[string]int{}, machine.Genesis{
		Seed: seed, Voters: voters, Level: 3 - int(seed%2), Time: launch, Module: counterRules(1, 0, false), Relays: []string{"ann", "bob:add"},
		Limits: settings.Limits{DigestEvery: 97, StateBytes: 1 << 30, ReceiptBytes: 1 << 30, LongReceiptBytes: 1 << 29},
	}
	c.m = must(machine.New(c.genesis, machine.Options{Loader: compiler, RecallBytes: medleyRecall}))(t)
	defer c.m.Close()
	c.compose()
	c.summary = fmt.Sprintf("seed %d: index %d, receipts %.16x, chain %x, digest %v\n", seed, c.m.Index(), c.receipts.Sum(nil), c.m.Chain(), c.m.Digest())
	c.countVersions()
	medleys[seed] = &c.medley
	return &c.medley
}

func (c *composer) countVersions() {
	for _, v := range c.m.Catalog().Versions {
		c.met[fmt.Sprint(v.Why)]++
		c.met[fmt.Sprint(v.Probation.Verdict)]++
	}
}

func (c *composer) compose() {
	c.traffic(10)
	c.squeeze()
	c.activate(counterRules(1, 1, false), command.Activate{Probation: protocol.Terms{Window: 5000, Allowed: 4}}) // it fails
	c.traffic(6)
	c.operate(command.Command{Body: command.Revoke{Name: "eve"}})
	c.operate(command.Command{Body: command.RaiseLevel{Level: 3}})
	c.activate(counterRules(2, 0, false), command.Activate{Probation: protocol.Terms{Window: 500, Allowed: 100}})
	c.traffic(3)
	c.squeeze()
	for c.m.Catalog().Sweeping() {
		c.traffic(1)
	}
	c.traffic(3)
	c.activate(counterRules(2, 0, true), command.Activate{Repair: true})
	c.operate(command.Command{Body: command.Pause{}})
	c.convertByCalls()
	c.activate(counterRules(2, 2, true), command.Activate{At: c.now + int64(time.Second)})
	for c.m.Catalog().Schedule.Pending() {
		c.traffic(1)
	}
	c.traffic(16)
}

// squeeze serves while each quota in turn fills up.
func (c *composer) squeeze() {
	roomy := c.m.Catalog().Limits.Quotas()
	for i := range 3 {
		tight, used := roomy, c.m.Usage().Quotas(&c.m.Catalog().Limits)[i].Used
		*[]*int64{&tight.Records, &tight.Receipts, &tight.LongReceipts}[i] = used - int64(min(i, 1))*used/12 + 300
		c.operate(command.Command{Body: command.SetQuotas{Quotas: tight}})
		c.traffic(3)
	}
	c.operate(command.Command{Body: command.SetQuotas{Quotas: roomy}})
	c.operate(command.Command{Body: command.Resume{}})
}

// convertByCalls has the migration end in the midst of a block.
func (c *composer) convertByCalls() {
	c.beginBatch()
	for n := range medleyKeys {
		c.apply(command.Encode(command.Call{Method: "show", Args: counterArgs(medleyKey(n), "k", 1)}))
	}
	for range 300 { // for the keys that only a chase can name
		for _, method := range []string{"add", "chase"} {
			c.apply(command.Encode(command.Call{Method: method, Args: counterArgs("pointer", "k", 1)}))
		}
	}
	if g := c.m.Catalog().Migration; g != nil {
		c.t.Fatalf("the calls left %+v", g)
	}
}

func (c *composer) activate(wasm []byte, terms command.Activate) {
	terms.Replaces = c.m.Catalog().Active().Number
	for _, step := range upgradeOnTerms(wasm, terms) {
		c.operate(step)
	}
}

func (c *composer) operate(cmd command.Command) {
	cmd.By, cmd.Deadline = "operator", c.now+int64(time.Minute)
	binary.LittleEndian.PutUint64(cmd.ID[:], c.Uint64())
	c.apply(cmd.Append(nil))
}

func (c *composer) beginBatch() {
	c.now += int64(anyOf(c.Rand, 0, time.Millisecond, time.Millisecond, 300*time.Millisecond, time.Second))
	c.batches = append(c.batches, passage{time: c.now})
}

func (c *composer) traffic(batches int) {
	for range batches {
		c.beginBatch()
		c.busy = anyOf(c.Rand, 3, 30, 300)
		for range anyOf(c.Rand, 5, 100, 300, 600) {
			c.apply(c.command())
		}
	}
}

func anyOf[T any](r *rand.Rand, choices ...T) T { return choices[r.IntN(len(choices))] }

func (c *composer) key() string {
	if c.IntN(c.busy) == 0 {
		return medleyKey(c.IntN(4))
	}
	return medleyKey(c.IntN(medleyKeys))
}

func (c *composer) command() []byte {
	by, body := anyOf(c.Rand, "ann", "ann", "ann", "ann", "bob", "bob", "", "eve"), command.Call{
		Args:   counterArgs(c.key(), c.key(), c.IntN(200)),
		Method: anyOf(c.Rand, "add", "add", "add", "add", "add", "add", "move", "move", "chase", "remove", "show"),
	}
	call := command.Command{By: by, Deadline: c.now + int64(anyOf(c.Rand, 0, time.Second, 5*time.Second, time.Minute)), Body: body}
	binary.LittleEndian.PutUint64(call.ID[:], c.Uint64())
	var stamp []byte
	switch n := c.IntN(400); {
	case n < 1:
		call = command.Command{Body: command.Sweep{Records: uint32(c.IntN(800))}}
	case n < 5:
		call.Body = command.Call{Method: "crash", Args: body.Args}
	case n < 8:
		call.Body = command.Call{Method: "unknown", Args: body.Args}
	case n < 12:
		call.Deadline = c.now - int64(time.Second)
	case n < 20:
		call.Body = command.Ping{}
	case n < 23:
		call.Body = command.Call{Method: "echo", Args: counterArgs(c.key(), strings.Repeat("x", anyOf(c.Rand, 400, 600, 600, 5000, 40_000)), 1)}
	case n < 50:
		call.ID = command.ID{}
	case n < 110:
		call.Life, call.Grace = int64(anyOf(c.Rand, time.Second, 5*time.Minute, time.Hour, time.Hour, 30*time.Hour)), c.IntN(2) == 0
	case n < 130:
		stamp = command.AppendStamp(nil, anyOf(c.Rand, "observer", "observer", "eve"))
	case n < 145:
		call.ID, call.By, call.Body = command.ID{byte(1 + c.IntN(3))}, "ann", anyOf(c.Rand, call.Body, call.Body, call.Body, command.Body(command.Ping{}))
		call.Sequence = c.m.RanInSequence(&call) + anyOf[uint64](c.Rand, 1, 1, 1, 1, 2)
	case n < 175 && len(c.sent) > 0:
		first := c.sent[max(len(c.sent)-1-c.IntN(anyOf(c.Rand, 20, 2000)), 0)]
		if sent, isCall := first.Body.(command.Call); c.IntN(4) == 0 && isCall { // another call, which a plan puts in another group
			first.Body = command.Call{Method: sent.Method, Args: body.Args}
		}
		first.Deadline = anyOf(c.Rand, first.Deadline, call.Deadline)
		call = first
	}
	c.sent = append(c.sent, call)
	return call.Append(stamp)
}

// apply adds a command to the latest batch.
func (c *composer) apply(command []byte) {
	p := &c.batches[len(c.batches)-1]
	check(c.t, c.m.Apply(p.time, [][]byte{command}, func(_ int, r *machine.Receipt) {
		told := cmp.Or(c.m.Recalled(), r)
		p.answers = append(p.answers, answerText(r, told))
		fmt.Fprintln(c.receipts, receiptText(r), receiptText(told))
		var w feed.Write
		if recent.WriteOf(c.m, r, &w) {
			c.writes = append(c.writes, writeText(&w))
			fmt.Fprintln(c.receipts, writeText(&w))
		}
		c.met[r.Reason]++
		c.met[r.Outcome.String()]++
		if told.Index != c.m.Index() {
			c.met[map[bool]string{true: "resent", false: "recalled"}[told == r]]++
		}
	}))
	c.m.Settle(c.m.Index())
	p.commands, p.after = append(p.commands, command), standingOf(c.m)
}

func medleyCount() uint64 {
	if testing.Short() {
		return 2
	}
	return medleySeeds
}

var printMedleys = flag.Bool("print-medleys", false, "print what "+medleyRecords+" holds")

// The records come from commit 27c786c7, which is release 1.2.0, with this file and counters_test.go copied there.
func TestMedleysComeToWhatTheyDidInAnEarlierRelease(t *testing.T) {
	var got strings.Builder
	met := map[string]int{}
	for seed := range medleyCount() {
		y := composeMedley(t, seed)
		got.WriteString(y.summary)
		for what, n := range y.met {
			met[what] += n
		}
	}
	for _, what := range []any{
		"resent", "recalled", machine.Declined, machine.Failed, machine.Expired, protocol.IDReused, protocol.OutOfSequence, protocol.DeadlineTooFar,
		protocol.ReceiptsFull, protocol.StateFull, protocol.RecordStuck, protocol.UnknownMethod, protocol.Revoked, protocol.RelayRevoked, protocol.NotRelayed,
		protocol.ByProbation, protocol.BySchedule, protocol.ProbationPassed,
	} {
		if met[fmt.Sprint(what)] == 0 {
			t.Errorf("no medley met %q", what)
		}
	}
	if *printMedleys {
		fmt.Print(got.String())
	} else if want := string(must(os.ReadFile(medleyRecords))(t)); !strings.HasPrefix(want, got.String()) {
		t.Errorf("they came to\n%sand not to\n%s", got.String(), want)
	}
}
