// Rules are the audit's own rulebook. Every reply shows the whole record, and every
// write is chained into it, so a lost, repeated or misplaced write shows in all later replies.
//
// It is built once. The audit makes each version by overwriting settings in the module.
package main

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"

	"example.com/rulebook/sdk"
)

// settings holds the fee, the layout and a flaw.
var settings = "AUDIT-SETTINGS 000001 000001 none...."

var (
	fee, layout int64
	flaw        string
	calls       int64 // every command must find this 0
	hoard       [][]byte
)

// Account stores money multiplied by its layout, so a record converted twice, or never, is wrong.
type Account struct {
	Balance, Held, Spent, Layout int64
	Chain                        uint64
	Notes                        []byte
}

type Args struct {
	Account, To string
	Amount      int64
	Token       uint64
}

// Heap takes far more room in memory than on the wire, if its items are empty.
type Heap struct{ Items []Args }

type Reply struct {
	Found                               bool
	Balance, Held, Spent, Layout, Notes int64
	Chain                               uint64
	Fee, Now, Calls                     int64
	Noise                               uint64
	Bulk                                []byte
}

type tx = sdk.Tx[Account]

var errNo = errors.New("no")

func mix(chain, value uint64) uint64 { return (chain^value)*0x9e3779b97f4a7c15 + chain>>29 }

func show(view sdk.View[Account], args Args) (Reply, error) {
	calls++
	a, found := view.Get(args.Account)
	return Reply{Found: found, Balance: a.Balance / layout, Held: a.Held / layout, Spent: a.Spent / layout,
		Layout: a.Layout, Notes: int64(len(a.Notes)), Chain: a.Chain, Fee: fee, Now: view.Now(), Calls: calls, Bulk: bulk(args)}, nil
}

// bulk makes a reply large, if the caller asks for that, and marks it as this command's all the way through.
func bulk(args Args) (bytes []byte) {
	if args.To == "bulk" {
		bytes = make([]byte, 100_000)
		for i := 0; i < len(bytes); i += 1000 {
			binary.BigEndian.PutUint64(bytes[i:], args.Token)
		}
	}
	return bytes
}

// move writes even an overdrawn account, and leaves it to the host to discard that.
func move(t tx, key string, token uint64, balance, held, spent int64) (overdrawn bool) {
	a, found := t.Get(key)
	if !found {
		a.Layout, a.Notes = layout, notes(layout)
	}
	a.Balance += balance * layout
	a.Held += held * layout
	a.Spent += spent * layout
	a.Chain = mix(a.Chain, token)
	t.Put(key, a)
	return a.Balance < 0
}

func notes(layout int64) []byte {
	size := int(100 + layout%3*90)
	return sdk.Slice[byte](size)[:size]
}

func write(name string, run func(tx, Args) (declined bool)) sdk.Method[Account] {
	return sdk.Write(name, "", func(t tx, args Args) (Reply, error) {
		if run(t, args) {
			return Reply{Fee: fee}, errNo
		}
		return show(t.View, args)
	})
}

// abuse writes, and then does something that must fail the command.
func abuse(name string, harm func()) sdk.Method[Account] {
	return write(name, func(t tx, a Args) bool {
		move(t, a.Account, a.Token, a.Amount, 0, 0)
		t.Delete(a.To)
		harm()
		return false
	})
}

func spin() {
	for {
		calls++
	}
}

func gorge() {
	for {
		hoard = append(hoard, make([]byte, 6<<20))
	}
}

func recurse(depth int64) int64 {
	if depth < 0 {
		return 0
	}
	return recurse(depth+1) + 1
}

// pry looks for anything that differs between hosts or calls.
func pry(view sdk.View[Account], args Args) (Reply, error) {
	reply, _ := show(view, args)
	noise := mix(uint64(time.Now().UnixNano()), rand.Uint64())
	for key := range map[uint64]bool{1: true, 2: true, 3: true, 4: true, 5: true} {
		noise = mix(noise, key)
	}
	reply.Noise = noise
	return reply, nil
}

func convert(key string, old *Account, activated int64) Account {
	if flaw == "stuck" && strings.HasSuffix(key, "77") && key[0] == 'a' {
		panic("stuck")
	}
	work := 4000 // slow enough for a fault to land inside the migration
	if flaw == "slow" {
		work *= 6 // and for several
	}
	for range work {
		calls += calls>>3 + 1
	}
	was := layout - 1
	if flaw == "leaky" && key == "a17777" { // an idle account, which no command erases
		old.Spent -= was
	}
	return Account{Balance: old.Balance / was * layout, Held: old.Held / was * layout, Spent: old.Spent / was * layout,
		Layout: old.Layout + 1, Chain: mix(old.Chain, uint64(activated)), Notes: notes(layout)}
}

func methods() []sdk.Method[Account] {
	return []sdk.Method[Account]{
		sdk.Read("read", "", show),
		sdk.Read("pry", "", pry),
		write("topup", func(t tx, a Args) bool { return move(t, a.Account, a.Token, a.Amount, 0, 0) }),
		write("charge", func(t tx, a Args) bool {
			return move(t, a.Account, a.Token, -a.Amount-fee, 0, a.Amount+fee) || flaw == "stingy" && a.Amount%2 == 1
		}),
		write("reserve", func(t tx, a Args) bool { return move(t, a.Account, a.Token, -a.Amount, a.Amount, 0) }),
		write("settle", func(t tx, a Args) bool {
			account, _ := t.Get(a.Account)
			held := account.Held / layout
			overdrawn := move(t, a.Account, a.Token, 0, -held, held)
			if flaw == "faulty" || flaw == "brittle" || flaw == "touchy" && a.To == "tripwire" {
				panic("faulty")
			}
			return overdrawn
		}),
		write("transfer", func(t tx, a Args) bool {
			overdrawn := move(t, a.Account, a.Token, -a.Amount-fee, 0, fee)
			move(t, a.To, a.Token, a.Amount, 0, 0)
			return overdrawn
		}),
		write("erase", func(t tx, a Args) bool { t.Delete(a.Account); return false }),
		abuse("trap", func() { panic("trap") }),
		abuse("spin", spin),
		abuse("gorge", gorge),
		abuse("recurse", func() { calls = recurse(0) }),
		sdk.Write("heap", "", func(tx, Heap) (Reply, error) { return Reply{}, errNo }),
		write("gift", func(t tx, a Args) bool { return move(t, a.Account, a.Token, a.Amount, 0, 0) }),
	}
}

func init() {
	fields := strings.Fields(settings)
	fee, _ = strconv.ParseInt(fields[1], 10, 64)
	layout, _ = strconv.ParseInt(fields[2], 10, 64)
	flaw = strings.TrimRight(fields[3], ".")
	rules := sdk.Rules[Account]{Name: "audit", Label: "f" + fields[1], Layout: uint32(layout), Methods: methods()}
	rules.Totals = []sdk.Total[Account]{sdk.Sum("money", func(a *Account) int64 { return (a.Balance + a.Held + a.Spent) / layout })}
	if layout > 1 && flaw != "bare" {
		rules.Convert = sdk.From(convert)
	}
	switch flaw {
	case "spin":
		spin()
	case "gorge":
		gorge()
	case "lean": // without gift
		rules.Methods = rules.Methods[:len(rules.Methods)-1]
	case "renamed":
		rules.Name = "other"
	case "writer":
		rules.Methods[0] = write("read", func(tx, Args) bool { return false })
	}
	sdk.Register(rules)
}

func main() {}
