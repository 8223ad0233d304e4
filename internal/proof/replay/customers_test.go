package replay

import (
	"hash/fnv"
	"math"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"

	"example.com/rulebook/examples/lanterna/model"
)

const (
	firstAccount = 447_700_900_000
	pooledEvery  = 100
)

// customers make up calls, a few of them senseless, and never look at an answer.
type customers struct {
	*rand.Rand
	provisioned uint64 // accounts so far
}

func oneOf[T any](c *customers, choices ...T) T { return choices[c.IntN(len(choices))] }

func (c *customers) rarely() bool { return c.IntN(50) == 0 }

// pause is the time between two runs of calls. It is sometimes long enough for things to expire.
func (c *customers) pause() time.Duration {
	longest := 2 * time.Second
	switch n := c.IntN(100); {
	case n < 2:
		longest = 20 * 24 * time.Hour
	case n < 7:
		longest = 12 * time.Hour
	case n < 15:
		longest = 5 * time.Minute
	}
	return time.Duration(c.Int64N(int64(longest)))
}

// account favours a few accounts, so that they have long stories and the sweep has work too.
func (c *customers) account() string {
	switch n := c.IntN(100); {
	case n < 1:
		return oneOf(c, "", "nobody", strings.Repeat("9", 33))
	case n < 8:
		return oneOf(c, "alice", "bob", "zoë", strings.Repeat("9", 32))
	case n < 80:
		return strconv.FormatUint(firstAccount+c.Uint64N(40), 10)
	}
	return strconv.FormatUint(firstAccount+c.Uint64N(c.provisioned+1), 10)
}

// number is mostly up to usual, and otherwise at or beyond an end of what is allowed.
func (c *customers) number(usual, most int64) int64 {
	if c.rarely() {
		return oneOf(c, math.MinInt64, -1, 0, most, most+1, math.MaxInt64)
	}
	return 1 + c.Int64N(1+usual>>c.IntN(12))
}

func (c *customers) amount() int64 { return c.number(200e6, 1e12) }

func (c *customers) use() (service, zone string, units func() int64) {
	service, zone = oneOf(c, "voice", "sms", "data"), oneOf(c, "", "", "home", "europe", "world")
	usual := map[string]int64{"voice": 4000, "sms": 100, "data": 1e6}[service]
	if c.rarely() {
		service = oneOf(c, "", "fax")
	}
	if c.rarely() {
		zone = "mars"
	}
	return service, zone, func() int64 { return c.number(usual, 1e9) }
}

func (c *customers) provision() model.Args {
	args := &model.ProvisionArgs{First: firstAccount + c.provisioned, Count: 32, Seed: c.Uint64(), LowPPM: 200_000, PooledEvery: pooledEvery}
	if c.provisioned > 1000 {
		args.First -= c.Uint64N(8) // some exist already
		args.Count = c.Uint32N(36)
		args.PooledEvery = oneOf[uint64](c, 0, 7)
	}
	if args.Count <= 32 {
		c.provisioned = max(c.provisioned, args.First+uint64(args.Count)-firstAccount)
	}
	return args
}

func (c *customers) usage(account string, sessions uint64) model.Args {
	service, zone, units := c.use()
	return &model.UsageArgs{
		Account: account, ID: c.Uint64N(sessions) * 0x9E3779B97F4A7C15, Service: service, Zone: zone,
		Used: oneOf(c, 0, units(), units()), Want: oneOf(c, 0, units(), units(), units(), units()),
	}
}

func (c *customers) call() model.Args {
	account := c.account()
	service, zone, units := c.use()
	switch n := c.IntN(200); {
	case n < 80:
		return c.usage(account, 8)
	case n < 115:
		return &model.ChargeArgs{Account: account, Service: service, Zone: zone, Units: units()}
	case n < 135:
		return &model.TopupArgs{Account: account, Amount: c.amount()}
	case n < 150:
		return &model.BuyArgs{Account: account, Offer: oneOf(c, "data-day", "data-week", "data-month", "talk-month", "text-month", "")}
	case n < 162:
		return &model.TransferArgs{Account: account, To: c.account(), Amount: c.amount()}
	case n < 168:
		return &model.RefundArgs{Account: account, Amount: c.amount()}
	case n < 176:
		return &model.QuoteArgs{Account: account, Service: service, Zone: zone, Units: units()}
	case n < 182:
		return &model.BalanceArgs{Account: account}
	case n < 196:
		return &model.AccountArgs{Account: account}
	case n < 199:
		return &model.OpenArgs{Account: account}
	}
	return c.provision()
}

// crowd opens more sessions on a pooled account than it may hold, and then looks at it.
func (c *customers) crowd() []model.Args {
	account := strconv.FormatUint(firstAccount+pooledEvery, 10)
	calls := []model.Args{&model.TopupArgs{Account: account, Amount: 1e12}}
	for id := range uint64(70) {
		calls = append(calls, &model.UsageArgs{Account: account, ID: id, Service: "data", Want: 1 + c.Int64N(200_000)})
	}
	calls = append(calls, &model.AccountArgs{Account: account})
	for range 30 {
		calls = append(calls, c.usage(account, 100))
	}
	return calls
}

// hoard fills an account to its limit, where an overflow would be nearest.
func hoard() []model.Args {
	calls := []model.Args{&model.OpenArgs{Account: "alice"}}
	for range 1005 {
		calls = append(calls, &model.TopupArgs{Account: "alice", Amount: 1e12})
	}
	return calls
}

// provoke returns top-ups of which, under a bad variant, one traps and one loops.
func provoke() []model.Args {
	const account = "447700900200"
	hash := fnv.New32a()
	hash.Write([]byte(account))
	var calls []model.Args
	for amount := int64(1); len(calls) < 2; amount++ {
		if (int64(hash.Sum32())+amount)%997 == 0 {
			calls = append(calls, &model.TopupArgs{Account: account, Amount: amount})
		}
	}
	return append(calls, &model.AccountArgs{Account: account})
}
