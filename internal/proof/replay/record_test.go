package replay

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/examples/lanterna/model"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/machine/settings"
	"example.com/rulebook/internal/release"
	"example.com/rulebook/internal/schema"
)

// A plan decides a history. Its sweep has no say in which calls are made, or when.
type plan struct {
	seed     uint64
	versions []string
	calls    int // under each version
	sweep    pace
	credit   bool // whether most calls are credit-control requests
	forgets  bool // whether they are all about events and sessions that their accounts forget
	vague    bool // whether they are all vague, impossible or late reports
	raise    bool // whether the format level goes from the first to the highest, in the middle of a migration
}

// A pace is how many records a sweep step may convert, and how many calls come between steps.
// Whatever is left is swept before the next change of layout.
type pace struct {
	records uint32
	every   int
}

// A history is a run of commands, with what each one came to.
type history struct {
	genesis  machine.Genesis
	steps    []step
	accounts map[string]string // at the end, as the rules encode them
	seen     map[string]int    // how often each outcome, reason and rarity came up
}

type step struct {
	time    int64
	command []byte
	receipt machine.Receipt
	after   state
}

// state is all that can be seen of a machine without asking the rules.
type state struct {
	index      uint64
	digest     protocol.Digest
	chain      [16]byte
	checkpoint machine.Checkpoint
	usage      machine.Usage
}

func stateOf(m *machine.Machine) state {
	return state{m.Index(), m.Digest(), m.Chain(), m.Checkpoint(), m.Usage()}
}

func sameReceipt(a, b machine.Receipt) bool {
	same := bytes.Equal(a.Reply, b.Reply)
	a.Reply, b.Reply = nil, nil
	return same && reflect.DeepEqual(a, b)
}

// A recorder applies commands one at a time, and holds each receipt to the model.
type recorder struct {
	t testing.TB
	history
	plan
	customers customers
	gateway   gateway
	machine   *machine.Machine
	ledger    *model.Ledger
	rules     *schema.Description
	now       int64 // in whole milliseconds, as deadlines are
	sent      []sent
	made      int // calls so far
}

// sent is a call whose receipt was kept.
type sent struct {
	command.Command
	receipt machine.Receipt
}

func record(t testing.TB, p plan) *history {
	r := &recorder{t: t, plan: p, ledger: model.New(), rules: program(t, "v1").Description()}
	r.customers.Rand = rand.New(rand.NewPCG(p.seed, 0))
	r.gateway = gateway{customers: &r.customers, layouts: map[uint64]int{}}
	r.now = time.Date(2027, time.January, 4, 19, 59, 0, 0, time.UTC).UnixNano()
	r.seen = map[string]int{}
	r.genesis = machine.Genesis{Seed: p.seed, Voters: voters, Time: r.now, Module: module(t, "v1"), Limits: settings.Limits{DigestEvery: 1000}}
	r.machine = must(machine.New(r.genesis, machine.Options{Loader: compiler}))(t)
	defer r.machine.Close()

	for range 32 {
		r.call(r.customers.provision())
	}
	r.call(hoard()...)
	trade := r.trade
	if p.credit {
		trade = r.tradeCredit
	}
	if p.forgets {
		trade = r.tradeForgotten
	}
	if p.vague {
		trade = r.tradeVague
	}
	trade()
	for _, label := range p.versions {
		r.upgrade(label)
		trade()
	}
	r.finishSweep()
	r.audit()
	return &r.history
}

func (r *recorder) apply(c command.Command) machine.Receipt {
	s := step{time: r.now, command: c.Append(nil)}
	check(r.t, r.machine.Apply(r.now, [][]byte{s.command}, func(_ int, receipt *machine.Receipt) {
		s.receipt = *receipt
		s.receipt.Reply = bytes.Clone(receipt.Reply)
	}))
	r.machine.Settle(r.machine.Index())
	s.after = stateOf(r.machine)
	r.steps = append(r.steps, s)
	r.seen[s.receipt.Outcome.String()]++
	r.seen[s.receipt.Reason]++
	return s.receipt
}

func (r *recorder) expect(c command.Command, outcome machine.Outcome, reason string) {
	if got := r.apply(c); got.Outcome != outcome || got.Reason != reason {
		r.t.Fatalf("a %v command got %+v, not %v %q", c.Kind(), got, outcome, reason)
	}
}

// trade makes one version's calls. It ends with a crowd, so that conversions meet open reservations.
func (r *recorder) trade() {
	r.call(provoke()...)
	for range r.calls {
		switch n := r.customers.IntN(200); {
		case n < 6:
			r.now += int64(r.customers.pause().Truncate(time.Millisecond))
		case n < 10:
			r.resend()
		case n < 11:
			r.expect(command.Command{Body: command.Call{Method: "topup", Args: []byte{0xff}}}, machine.Refused, protocol.BadArguments)
		default:
			r.call(r.customers.call())
		}
	}
	r.call(r.customers.crowd()...)
}

func (r *recorder) call(calls ...model.Args) {
	for _, args := range calls {
		r.callOnce(args)
		if r.made++; r.sweeping() && r.made%r.sweep.every == 0 {
			r.expect(command.Command{Body: command.Sweep{Records: r.sweep.records}}, machine.OK, "")
		}
		if g := r.machine.Catalog().Migration; r.raise && g != nil && g.Left < g.Total && r.machine.Catalog().Level < release.Highest {
			r.expect(command.Command{Body: command.RaiseLevel{Level: release.Highest}}, machine.OK, "")
			r.seen["a raise"]++
		}
	}
}

func (r *recorder) callOnce(args model.Args) (model.Answer, machine.Receipt) {
	call := command.Call{Method: args.Method()}
	m := method(r.rules, call.Method)
	if m != nil {
		call.Args = must(m.Args.Marshal(nil, args))(r.t)
	}
	c := command.Command{Body: call}
	if m != nil && !m.ReadOnly {
		binary.BigEndian.PutUint64(c.ID[:], r.customers.Uint64())
		life := oneOf(&r.customers, 0, time.Second, time.Minute, time.Minute, 24*time.Hour)
		c.Deadline = r.now + int64(life)
	}
	receipt := r.apply(c)
	got := model.Answer{Outcome: receipt.Outcome.String(), Reason: receipt.Reason}
	if receipt.Outcome == machine.OK || receipt.Outcome == machine.Declined {
		got.Reply = model.NewReply(call.Method, r.ledger.Version())
		check(r.t, m.Reply.Unmarshal(receipt.Reply, got.Reply))
	}
	if want := r.ledger.Apply(time.Unix(0, r.now), args); !got.Equal(want) {
		r.t.Fatalf("index %d, under %v: %s %+v\nthe rules: %v\nthe model: %v", receipt.Index, r.ledger.Version(), call.Method, args, got, want)
	}
	if a, ok := got.Reply.(*model.AccountReply); ok {
		r.notice(a)
	}
	if c.ID != (command.ID{}) {
		r.sent = append(r.sent, sent{c, receipt})
	}
	return got, receipt
}

// notice counts the rare states that a history should reach.
func (r *recorder) notice(a *model.AccountReply) {
	for rarity, met := range map[string]bool{
		"a full pool": len(a.Reservations) == 64,
		"an overrun":  a.Overrun > 0,
		"a fraction":  a.BalanceFraction > 0,
		"a rollover":  len(a.Rollover) > 1,

		"256 reservations":     len(a.Reservations) == 256,
		"256 sessions":         len(a.Sessions) >= 256,
		"a skipped number":     slices.ContainsFunc(a.Sessions, func(s model.Session) bool { return s.Missing != 0 }),
		"an ended reservation": slices.ContainsFunc(a.Reservations, func(r model.Reservation) bool { return r.Ended }),
		"a shared reservation": slices.ContainsFunc(a.Reservations, func(r model.Reservation) bool { return r.Shared }),
		"16 events":            len(a.Events) == 16,
		"spare octets":         slices.ContainsFunc(a.Reservations, func(r model.Reservation) bool { return r.Spare > 0 }),
	} {
		if met {
			r.seen[rarity]++
		}
	}
}

// resend repeats a recent call, which must not run again. Its receipt may outlive its deadline a little.
func (r *recorder) resend() {
	s := r.sent[len(r.sent)-1-r.customers.IntN(300)]
	late := s.Deadline < r.now
	if r.customers.IntN(5) == 0 && !late {
		s.Body = command.Call{Method: "refund"}
		r.expect(s.Command, machine.Refused, protocol.IDReused)
		return
	}
	switch got := r.apply(s.Command); {
	case sameReceipt(got, s.receipt):
		r.seen["a resend"]++
	case !late || got.Outcome != machine.Expired:
		r.t.Fatalf("a resend got %+v, not %+v", got, s.receipt)
	}
}

func (r *recorder) upgrade(label string) {
	version := must(model.ParseVersion(label))(r.t)
	if program(r.t, label).Description().HasParts() && r.machine.Catalog().Level < release.Highest {
		r.expect(command.Command{Body: command.RaiseLevel{Level: release.Highest}}, machine.OK, "")
	}
	commands := upgradeCommands(module(r.t, label), r.machine.Catalog().Active().Number)
	activate := commands[len(commands)-1]
	for _, c := range commands[:len(commands)-1] {
		r.expect(c, machine.OK, "")
	}
	if r.sweeping() && version.Layout() != r.ledger.Version().Layout() {
		r.expect(activate, machine.Refused, protocol.MigrationRunning)
		r.finishSweep()
	}
	r.expect(activate, machine.OK, "")
	check(r.t, r.ledger.Activate(version, time.Unix(0, r.now)))
	r.rules = program(r.t, label).Description()
}

func (r *recorder) sweeping() bool { return r.machine.Catalog().Migration != nil }

func (r *recorder) finishSweep() {
	for r.sweeping() {
		if m := r.machine.Catalog().Migration; m.Stuck > 0 {
			r.t.Fatalf("the conversion failed for %q", m.StuckKeys)
		}
		r.expect(command.Command{Body: command.Sweep{Records: 100}}, machine.OK, "")
	}
}

// audit reads every account, and checks that money was conserved.
func (r *recorder) audit() {
	if got := r.machine.Usage().Records; got != uint64(r.ledger.Len()) {
		r.t.Fatalf("the machine holds %d accounts, and the model %d", got, r.ledger.Len())
	}
	var audit model.Audit
	r.accounts = map[string]string{}
	for _, name := range slices.Sorted(r.ledger.Names()) {
		answer, receipt := r.callOnce(&model.AccountArgs{Account: name})
		check(r.t, audit.Account(answer.Reply.(*model.AccountReply)))
		r.accounts[name] = string(receipt.Reply)
	}
	check(r.t, audit.Check())
}
