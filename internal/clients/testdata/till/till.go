// Package till holds what the two versions of the suite's rules share.
package till

import (
	"errors"

	"example.com/rulebook/sdk"
)

type Account struct{ Balance int64 }

type Payment struct {
	Account string `rulebook:"required"`
	Amount  int64  `rulebook:"required"`
	Note    string
}

type Query struct{ Account string }

type Line struct {
	Price int64 `rulebook:"required"`
	Tags  []string
}

type Everything struct {
	Flag   bool
	I8     int8
	I16    int16
	I32    int32
	I64    int64
	U8     uint8
	U16    uint16
	U32    uint32
	U64    uint64
	Ratios []float64
	Text   string
	Blobs  [][]byte
	Line   Line
	Lines  []Line
	Pair   [2]int64
}

type Awkward struct {
	From        int32 `json:"from"`
	Class       int32 `json:"class"`
	Dashed      int32 `json:"a-b"`
	Plain       int32 `json:"a_b"`
	Proto       int32 `json:"__proto__"`
	Constructor int32 `json:"constructor"`
	Digit       int32 `json:"2fa"`
	Timeout     int32 `json:"timeout"`
	Key         int32 `json:"key"`
}

var (
	receipts = sdk.NewTable[Account]("receipts", 1)
	thanks   = receipts.Timer("thanks")
	paid     = sdk.NewEvent[Account]("paid")

	// Parts give the feed an event of a call, and one of a step.
	Parts = []sdk.Part{receipts, paid, thanks.Runs(func(e sdk.Entry) { paid.Emit(e, &Account{Balance: -1}) })}
)

// Pay has a timer run at once if the amount is 7.
func Pay(tx sdk.Tx[Account], p Payment) (Account, error) {
	account, _ := tx.Get(p.Account)
	if p.Amount < 0 && account.Balance+p.Amount < 0 {
		return *account, errors.New("overdrawn")
	}
	account.Balance += p.Amount
	tx.Put(p.Account, account)
	entry := tx.At(p.Account)
	paid.Emit(entry, account)
	if p.Amount == 7 {
		receipts.Put(entry, account)
		thanks.Set(entry, tx.Now()+1)
	}
	return *account, nil
}

func balance(view sdk.View[Account], q Query) (Account, error) {
	account, _ := view.Get(q.Account)
	return *account, nil
}

func echo[T any](_ sdk.View[Account], value T) (T, error) { return value, nil }

// Methods returns those that do not change, followed by some that do.
func Methods(changing ...sdk.Method[Account]) []sdk.Method[Account] {
	return append([]sdk.Method[Account]{
		sdk.Read("balance", "Returns an account's balance.", balance),
		sdk.Read("echo", "Replies with its arguments.", echo[Everything]),
		sdk.Read("close", "Replies with its arguments, whose names are awkward.", echo[Awkward]),
		sdk.Write("crash", "Panics.", func(sdk.Tx[Account], struct{}) (struct{}, error) { panic("on purpose") }),
	}, changing...)
}
