package workload

import (
	"fmt"
	"iter"
	"math"
	"slices"
	"strconv"
	"time"

	"example.com/rulebook/examples/lanterna/model"
)

// Kind is a method of Lanterna's rules.
type Kind uint8

// The kinds.
const (
	Usage Kind = iota
	Charge
	Topup
	Buy
	Transfer
	Balance
	Provision
	Account
	Credit  // a Usage or a Charge, as it is sent in Diameter
	Summary // an Account, of whose reply only a summary was kept
	SwapSIM
	Lookup
	Enrol
)

// ReadOnly reports whether the method stores nothing.
func (k Kind) ReadOnly() bool { return k == Balance || k == Account || k == Summary || k == Lookup }

// Dated reports whether its operations have a Made.
func (k Kind) Dated() bool { return k == Credit || k == Enrol }

// Ranges reports whether the method takes a run of accounts.
func (k Kind) Ranges() bool { return k == Provision || k == Enrol }

// Op is a method and its arguments, small and free of pointers. Population.Args spells it out.
type Op struct {
	Kind                 Kind
	Service, Zone, Offer uint8
	Session              uint8  // or which of the account's SIMs
	Account, To          uint32 // numbered from 0
	Amount               uint32 // money, units, or a count of accounts
	Want                 uint32

	// A Credit has a place in a numbered session, and a date.
	Step   CreditStep
	Serial uint64
	Number uint32
	Made   uint32 // in Unix seconds; in an Enrol, when the plan comes due
}

const (
	voice = iota
	sms
	data
)

const (
	home = iota
	europe
	world
)

var (
	services = [...]string{voice: "voice", sms: "sms", data: "data"}
	zones    = [...]string{home: "", europe: "europe", world: "world"}
	offers   = [...]string{"data-day", "data-week", "data-month", "talk-month", "text-month"}
)

// provisionBatch is the most accounts that one command may open or enrol.
const provisionBatch = 32

// simsEach is how many SIMs an account swaps among. No other account uses them.
const simsEach = 3

// Population is a workload's accounts.
type Population struct {
	Accounts    uint32
	PooledEvery uint32
	first       uint64 // the name of account 0
	seed        uint64
	lowPPM      uint32
}

// Population returns f's accounts. One in 1,000 is pooled, or more if the hot
// accounts need more to move among.
func (f *File) Population() Population {
	every := uint64(min(max(f.Accounts/max(2*f.Keys.HotAccounts, 1), 1), 1000))
	return Population{
		Accounts:    uint32(f.Accounts),
		PooledEvery: uint32(every),
		first:       447_100_000_000 / every * every,
		seed:        uint64(f.Seed),
		lowPPM:      uint32(math.Round(f.LowBalanceShare * 1e6)),
	}
}

// First returns the number that is the name of account 0.
func (p Population) First() uint64 { return p.first }

// Name returns an account's name.
func (p Population) Name(account uint32) string {
	return strconv.FormatUint(p.first+uint64(account), 10)
}

func (op Op) imsi() string { return fmt.Sprintf("0011%d%010d", op.Session, op.Account) }

// Pooled reports whether an account is pooled.
func (p Population) Pooled(account uint32) bool { return account%p.PooledEvery == 0 }

// Provision yields the operations that open every account.
func (p Population) Provision() iter.Seq[Op] { return p.inRanges(Op{Kind: Provision}) }

// Enrol yields the operations that give every account a plan, which comes due at a whole second.
func (p Population) Enrol(offer string, at time.Time) iter.Seq[Op] {
	return p.inRanges(Op{Kind: Enrol, Offer: uint8(slices.Index(offers[:], offer)), Made: uint32(at.Unix())})
}

func (p Population) inRanges(op Op) iter.Seq[Op] {
	return func(yield func(Op) bool) {
		for first := uint32(0); first < p.Accounts; first += provisionBatch {
			op.Account, op.Amount = first, min(provisionBatch, p.Accounts-first)
			if !yield(op) {
				return
			}
		}
	}
}

// Audit yields the operations that read every field of the accounts in [from, to).
func (p Population) Audit(from, to uint32) iter.Seq[Op] {
	return func(yield func(Op) bool) {
		for account := from; account < min(to, p.Accounts); account++ {
			if !yield(Op{Kind: Account, Account: account}) {
				return
			}
		}
	}
}

// Summaries yields the operations that read some accounts, and keep only a summary of each.
func Summaries(accounts iter.Seq[uint32]) iter.Seq[Op] {
	return func(yield func(Op) bool) {
		accounts(func(account uint32) bool { return yield(Op{Kind: Summary, Account: account}) })
	}
}

// Accounts yields the accounts that op reads or writes.
func (op Op) Accounts(yield func(uint32) bool) {
	count := uint32(1)
	if op.Kind.Ranges() {
		count = op.Amount
	}
	for i := range count {
		if !yield(op.Account + i) {
			return
		}
	}
	if op.Kind == Transfer && op.To != op.Account {
		yield(op.To)
	}
}

// Args returns op's arguments.
func (p Population) Args(op Op) model.Args {
	account, amount := p.Name(op.Account), int64(op.Amount)
	service, zone := services[op.Service], zones[op.Zone]
	switch op.Kind {
	case Usage:
		return &model.UsageArgs{Account: account, ID: uint64(op.Session), Service: service, Used: amount, Want: int64(op.Want), Zone: zone}
	case Charge:
		return &model.ChargeArgs{Account: account, Service: service, Units: amount, Zone: zone}
	case Credit:
		return op.creditArgs(account)
	case Topup:
		return &model.TopupArgs{Account: account, Amount: amount}
	case Buy:
		return &model.BuyArgs{Account: account, Offer: offers[op.Offer]}
	case Transfer:
		return &model.TransferArgs{Account: account, To: p.Name(op.To), Amount: amount}
	case Balance:
		return &model.BalanceArgs{Account: account}
	case SwapSIM:
		return &model.SwapSIMArgs{Account: account, IMSI: op.imsi()}
	case Lookup:
		return &model.LookupArgs{IMSI: op.imsi()}
	case Enrol:
		return &model.EnrolArgs{First: p.first + uint64(op.Account), Count: op.Amount, Offer: offers[op.Offer], At: int64(op.Made)}
	case Provision:
		return &model.ProvisionArgs{First: p.first + uint64(op.Account), Count: op.Amount, Seed: p.seed, LowPPM: p.lowPPM, PooledEvery: uint64(p.PooledEvery)}
	}
	return &model.AccountArgs{Account: account}
}
