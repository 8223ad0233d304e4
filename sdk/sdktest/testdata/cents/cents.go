// Package cents is the next layout of sdk/example, with a finer unit of money.
package cents

import "example.com/rulebook/sdk"

type old struct{ Balance int64 }

type Account struct{ Cents, ChangedAt int64 }

type Change struct {
	Account string
	Amount  int64
}

func add(tx sdk.Tx[Account], change Change) (Account, error) {
	account, _ := tx.Get(change.Account)
	account.Cents += 100 * change.Amount
	account.ChangedAt = tx.Now() / 1e9
	tx.Put(change.Account, account)
	if account.Cents < 0 {
		panic("overdrawn")
	}
	return *account, nil
}

// Register registers the rules, with a conversion that fails on one key.
func Register(failOn string) {
	sdk.Register(sdk.Rules[Account]{
		Name: "bank", Label: "v2", Layout: 2,
		Methods: []sdk.Method[Account]{sdk.Write("add", "", add)},
		Convert: sdk.From(func(key string, old *old, activated int64) Account {
			if key == failOn {
				panic("cannot convert")
			}
			return Account{100 * old.Balance, activated / 1e9}
		}),
	})
}
