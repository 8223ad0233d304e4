// Spoiling can store a plan that has no price, and then panics at each charge.
package main

import "example.com/rulebook/sdk"

type (
	Account struct{ Plan, Spent int64 }
	Change  struct {
		Key         string
		Plan, Parts int64
	}
)

var prices = []int64{10, 20}

func choose(tx sdk.Tx[Account], c Change) (Account, error) {
	account := &Account{Plan: c.Plan}
	tx.Put(c.Key, account)
	return *account, nil
}

func charge(tx sdk.Tx[Account], c Change) (Account, error) {
	account, found := tx.Get(c.Key)
	if found {
		account.Spent += prices[account.Plan] / c.Parts
		tx.Put(c.Key, account)
	}
	return *account, nil
}

func init() {
	sdk.Register(sdk.Rules[Account]{Name: "plans", Layout: 1, Methods: []sdk.Method[Account]{sdk.Write("choose", "", choose), sdk.Write("charge", "", charge)}})
}

func main() {}
