// Natural are rules written in the natural way. Each method replies with the number of objects that
// the Go runtime has ever allocated.
package main

import (
	"errors"
	"runtime"
	"slices"

	"example.com/rulebook/sdk"
)

type Entry struct {
	Note   string
	Amount int64
	Tags   []string
}

type oldAccount struct{ History []Entry }

type Account struct {
	Owner   string
	Balance int64
	Token   []byte
	History []Entry
	Objects uint64
}

type Transfer struct {
	From, To, Note string
	Amount         int64
}

type Reply struct {
	Objects  uint64
	Accounts []Account
}

var errFunds = errors.New("insufficient_funds")

func (a *Account) post(e Entry) {
	a.Balance += e.Amount
	if a.History = append(a.History, e); len(a.History) > 64 {
		a.History = slices.Delete(a.History, 0, 1)
	}
}

func transfer(tx sdk.Tx[Account], t Transfer) (Reply, error) {
	from, _ := tx.Get(t.From)
	to, found := tx.Get(t.To)
	if !found {
		to.Owner, to.Token = t.To, append(to.Token, "new"...)
	} else {
		last := &to.History[len(to.History)-1]
		last.Tags = append(last.Tags, t.Note)
	}
	if from.Balance-t.Amount < -1000 {
		return Reply{}, errFunds
	}
	from.post(Entry{Note: t.Note, Amount: -t.Amount})
	to.post(Entry{Note: t.Note, Amount: t.Amount})
	tx.Put(t.From, from)
	tx.Put(t.To, to)
	tx.Put("last:"+t.From, &Account{Owner: t.To, Balance: tx.Now()})
	tx.Delete("last:" + t.To)
	return Reply{Accounts: append(sdk.Slice[Account](2), *from, *to)}, nil
}

func nothing(sdk.Tx[Account], Transfer) (Reply, error) { return Reply{}, nil }

func allocate(sdk.Tx[Account], Transfer) (Reply, error) {
	return Reply{Accounts: make([]Account, 1)}, nil
}

func convert(key string, old *oldAccount, _ int64) Account {
	a := Account{Owner: key, History: sdk.Slice[Entry](len(old.History))}
	for _, e := range old.History {
		a.post(e)
	}
	a.Objects = objects()
	return a
}

func counted(name string, run func(sdk.Tx[Account], Transfer) (Reply, error)) sdk.Method[Account] {
	return sdk.Write(name, "", func(tx sdk.Tx[Account], t Transfer) (Reply, error) {
		reply, err := run(tx, t)
		reply.Objects = objects()
		return reply, err
	})
}

var stats runtime.MemStats

func objects() uint64 {
	runtime.ReadMemStats(&stats)
	return stats.Mallocs
}

func init() {
	sdk.Register(sdk.Rules[Account]{
		Name: "natural", Layout: 2,
		Methods: []sdk.Method[Account]{counted("transfer", transfer), counted("nothing", nothing), counted("allocate", allocate)},
		Convert: sdk.From(convert),
	})
}

func main() {}
