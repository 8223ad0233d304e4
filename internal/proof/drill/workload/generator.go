package workload

import (
	"cmp"
	"iter"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

// Command is an operation, with who sends it and when.
type Command struct {
	Op
	Due    time.Duration // since the start of the load
	Client int
	Resend bool // it is also sent to another replica, under the same id
}

// Commands yields what the given clients send, in the order in which it is
// due. With no clients given, it yields every client's commands.
//
// Time passes in rounds, in each of which every client sends one command at a
// moment of its own. A command is drawn from the seed, its round and its client,
// so the load is the same however the clients are divided among processes.
func (f *File) Commands(clients ...int) iter.Seq[Command] {
	if len(clients) == 0 {
		for client := range f.Clients {
			clients = append(clients, client)
		}
	}
	return func(yield func(Command) bool) {
		g := newGenerator(f)
		for i, step := range f.Rate {
			end := f.Duration
			if i+1 < len(f.Rate) {
				end = min(end, f.Rate[i+1].At)
			}
			if step.PerSecond > 0 && !g.runStep(step, end, clients, yield) {
				return
			}
		}
	}
}

type generator struct {
	file    *File
	people  Population
	zipf    zipf
	source  *rand.PCG
	random  *rand.Rand
	round   uint64
	mix     [len(mixed)]float64 // cumulative weights
	shuffle shuffle
}

func newGenerator(f *File) *generator {
	source := new(rand.PCG)
	return &generator{file: f, people: f.Population(), zipf: newZipf(f.Accounts, f.Keys.Zipf), source: source, random: rand.New(source)}
}

func (g *generator) runStep(step Step, end Seconds, clients []int, yield func(Command) bool) bool {
	g.mix = g.file.mixOf(step).weights()
	for i := 1; i < len(g.mix); i++ {
		g.mix[i] += g.mix[i-1]
	}
	period := Seconds(float64(g.file.Clients) / step.PerSecond)
	round := make([]Command, 0, len(clients))
	for n := Seconds(0); step.At+n*period < end; n++ {
		g.round++
		round = round[:0]
		for _, client := range clients {
			g.source.Seed(scramble(uint64(g.file.Seed)^scramble(g.round)), scramble(uint64(client)+g.round<<32))
			if due := step.At + (n+Seconds(g.random.Float64()))*period; due < end {
				op := g.op(due)
				resend := !op.Kind.ReadOnly() && g.random.Float64() < g.file.ResendShare
				round = append(round, Command{Op: op, Due: due.Duration(), Client: client, Resend: resend})
			}
		}
		slices.SortFunc(round, func(a, b Command) int { return cmp.Compare(a.Due, b.Due) })
		for _, command := range round {
			if !yield(command) {
				return false
			}
		}
	}
	return true
}

func (g *generator) op(due Seconds) Op {
	op := Op{Account: g.account(due)}
	op.Kind = g.kind()
	switch op.Kind {
	case Usage:
		g.usage(&op)
	case Charge:
		op.Service, op.Zone, op.Amount = sms, g.zone(), g.between(1, 3)
		if g.random.IntN(4) == 0 {
			op.Service, op.Amount = voice, g.between(1, 120)
		}
	case Topup:
		op.Amount = g.between(5_000_000, 20_000_000)
	case Buy:
		op.Offer = uint8(g.random.IntN(len(offers)))
	case Transfer:
		op.To, op.Amount = g.random.Uint32N(g.people.Accounts), g.between(10_000, 2_000_000)
	case SwapSIM, Lookup:
		op.Session = uint8(g.random.IntN(simsEach))
	}
	return op
}

func (g *generator) kind() Kind {
	x := g.random.Float64() * g.mix[len(mixed)-1]
	for i, sum := range g.mix {
		if x < sum {
			return mixed[i]
		}
	}
	return Balance
}

// usage reports on one of the account's sessions. A report opens its session if
// need be, and one in ten closes it, so the generator keeps nothing for an account.
func (g *generator) usage(op *Op) {
	sessions := 2
	if g.people.Pooled(op.Account) {
		sessions = 64
	}
	op.Session, op.Zone = uint8(1+g.random.IntN(sessions)), g.zone()
	op.Service, op.Want = data, 5000
	if op.Session%2 == 0 {
		op.Service, op.Want = voice, 60
	}
	op.Amount = g.between(0, op.Want)
	if g.random.IntN(10) == 0 {
		op.Want = 0
	}
}

func (g *generator) between(low, high uint32) uint32 { return low + g.random.Uint32N(high-low+1) }

func (g *generator) zone() uint8 {
	switch x := g.random.IntN(100); {
	case x < 92:
		return home
	case x < 98:
		return europe
	}
	return world
}

func (g *generator) account(due Seconds) uint32 {
	keys, p := g.file.Keys, g.people
	x := g.random.Float64()
	if x >= keys.HotShare+keys.ZipfShare {
		return g.random.Uint32N(p.Accounts)
	}
	epoch := uint64(0)
	if keys.ReshuffleEvery > 0 {
		epoch = uint64(math.Floor(float64(due / keys.ReshuffleEvery)))
	}
	if g.shuffle.stride == 0 || g.shuffle.epoch != epoch {
		g.shuffle = newShuffle(uint64(g.file.Seed), epoch, uint64(p.Accounts))
	}
	if x < keys.HotShare {
		pools := uint64((p.Accounts + p.PooledEvery - 1) / p.PooledEvery)
		hot := uint64(keys.HotAccounts)
		return uint32((epoch*hot+g.random.Uint64N(hot))%pools) * p.PooledEvery
	}
	return uint32((g.shuffle.offset + uint64(g.zipf.draw(g.random))*g.shuffle.stride) % uint64(p.Accounts))
}

// shuffle places the Zipf ranks among the accounts for one epoch. Its stride
// shares no factor with their number, so no two ranks meet.
type shuffle struct{ epoch, offset, stride uint64 }

func newShuffle(seed, epoch, accounts uint64) shuffle {
	x := scramble(scramble(seed) + epoch)
	s := shuffle{epoch: epoch, offset: x % accounts, stride: 1 + scramble(x)%accounts}
	for gcd(s.stride, accounts) != 1 {
		s.stride++
	}
	return s
}

func gcd(a, b uint64) uint64 {
	for b != 0 {
		a, b = b, a%b
	}
	return a
}

// scramble makes neighbouring numbers unrelated (SplitMix64).
func scramble(z uint64) uint64 {
	z += 0x9E3779B97F4A7C15
	z = (z ^ z>>30) * 0xBF58476D1CE4E5B9
	z = (z ^ z>>27) * 0x94D049BB133111EB
	return z ^ z>>31
}
