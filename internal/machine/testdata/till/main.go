// Till has flaws that every version shares, and variants with flaws of their own. The tests choose one by writing its letter and its layout below.
package main

import (
	"errors"

	"example.com/rulebook/sdk"
)

type (
	Account struct{ Plan, Spent int64 }
	Change  struct {
		Key         string
		Plan, Parts int64
	}
)

var variant = "variant=_1"

// Only the first of these is sound.
const dearer, panicking, brittle, declining, spoiling = 'd', 'p', 'b', 'n', 's'

func is(letter byte) bool { return variant[len(variant)-2] == letter }

var (
	prices   = []int64{10, 20} // and plan 2 has none
	accounts = sdk.Records[Account]()
	change   = accounts.Timer("change")
)

func choose(tx sdk.Tx[Account], c Change) (Account, error) {
	account := &Account{Plan: c.Plan}
	if is(spoiling) {
		account.Plan = 2
	}
	tx.Put(c.Key, account)
	return *account, nil
}

// charge fails if the parts are the price, which a new price makes a new failure. Dearer rules also decline 7 parts.
func charge(tx sdk.Tx[Account], c Change) (Account, error) {
	account, _ := tx.Get(c.Key)
	switch {
	case is(panicking) || c.Parts < 0 || is(brittle) && c.Parts == 2:
		panic("a mistake")
	case is(declining) || c.Parts == 8 || is(dearer) && c.Parts == 7:
		return Account{}, errors.New("no")
	}
	account.Spent += 100 / (prices[account.Plan] - c.Parts)
	tx.Put(c.Key, account)
	return *account, nil
}

func look(tx sdk.View[Account], c Change) (Account, error) {
	account, _ := tx.Get(c.Key)
	return *account, nil
}

// arm sets a timer that spoils the account, or fails if it is spoilt already.
func arm(tx sdk.Tx[Account], c Change) (Account, error) {
	account, _ := tx.Get(c.Key)
	tx.Put(c.Key, account)
	change.Set(tx.At(c.Key), tx.Now()+1e9)
	return *account, nil
}

func runChange(e sdk.Entry) {
	account, _ := accounts.Get(e)
	account.Spent, account.Plan = prices[account.Plan], 2
	accounts.Put(e, account)
}

func init() {
	if is(dearer) {
		prices = []int64{11, 22}
	}
	rules := sdk.Rules[Account]{
		Name: "till", Layout: uint32(variant[len(variant)-1] - '0'), Parts: []sdk.Part{change.Runs(runChange)},
		Methods: []sdk.Method[Account]{
			sdk.Write("choose", "", choose), sdk.Write("charge", "", charge), sdk.Read("look", "", look), sdk.Write("arm", "", arm),
		},
	}
	if rules.Layout > 1 {
		rules.Parts = append(rules.Parts, sdk.Convert(accounts, func(_ sdk.Entry, old *Account) Account { return *old }))
	}
	sdk.Register(rules)
}

func main() {}
