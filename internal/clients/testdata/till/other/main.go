// Other has the names of v1, with meanings that its JSON does not give away.
package main

import (
	"example.com/rulebook/sdk"
)

type (
	Account struct{ Balance int64 }
	Payment struct {
		Account string
		Amount  int64
	}
	Text    struct{ Text string }
	Bytes   struct{ Text []byte }
	Inexact struct{ Balance float64 }
)

var paid = sdk.NewEvent[Inexact]("paid")

func pay(tx sdk.Tx[Account], p Payment) (Account, error) {
	account, _ := tx.Get(p.Account)
	account.Balance += p.Amount
	tx.Put(p.Account, account)
	paid.Emit(tx.At(p.Account), &Inexact{float64(account.Balance)})
	return *account, nil
}

func balance(tx sdk.Tx[Account], q struct{ Account string }) (Account, error) {
	return pay(tx, Payment{q.Account, -1})
}

func echo(_ sdk.View[Account], t Text) (Bytes, error) { return Bytes{[]byte(t.Text)}, nil }

func init() {
	sdk.Register(sdk.Rules[Account]{
		Name: "till", Label: "other", Layout: 1, Parts: []sdk.Part{paid},
		Methods: []sdk.Method[Account]{
			sdk.Write("pay", "Pays money in or out.", pay),
			sdk.Write("balance", "Charges a fee, and returns the balance.", balance),
			sdk.Read("echo", "Replies with the text's bytes.", echo),
		},
	})
}

func main() {}
