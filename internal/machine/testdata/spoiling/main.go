// Spoiling can store a plan that has no price, and then panics at each charge. The tests choose a variant by writing its letter below.
package main

import (
	"errors"

	"example.com/rulebook/sdk"
)

type (
	Account struct{ Plan, Users, Spent int64 }
	Invoice struct{ Sum int64 }
	Change  struct {
		Key         string
		Plan, Parts int64
	}
)

var variant = "variant=_"

// These are the variants.
const dearer, unpriced, zeroing, wider, mended, invoicing, crediting = 'd', 'u', 'z', 'w', 'm', 'i', 'c'

func is(letter byte) bool { return variant[len(variant)-1] == letter }

var prices = []int64{10, 20}

func choose(tx sdk.Tx[Account], c Change) (Account, error) {
	if c.Plan > 2 && !is(wider) {
		return Account{}, errors.New("no_such_plan")
	}
	account := &Account{Plan: c.Plan, Users: 1}
	if is(invoicing) || is(crediting) {
		invoices.Put(tx.At(c.Key), &Invoice{2})
	}
	if is(unpriced) || is(invoicing) {
		account.Plan++
	} else if is(zeroing) {
		account.Users = 0
	}
	tx.Put(c.Key, account)
	return *account, nil
}

func charge(tx sdk.Tx[Account], c Change) (Account, error) {
	account, found := tx.Get(c.Key)
	if found || c.Parts > 1 {
		account.Spent += prices[account.Plan] / c.Parts
		if c.Parts > 1 {
			account.Spent /= account.Users
		}
		tx.Put(c.Key, account)
	}
	return *account, nil
}

// rent succeeds under any plan.
func rent(tx sdk.Tx[Account], c Change) (Account, error) {
	account, _ := tx.Get(c.Key)
	account.Spent += prices[0]
	tx.Put(c.Key, account)
	return *account, nil
}

func look(tx sdk.Tx[Account], c Change) (Account, error) {
	account, _ := tx.Get(c.Key)
	return *account, nil
}

var (
	accounts = sdk.Records[Account]()
	invoices = sdk.NewTable[Invoice]("invoice", 1)
	bill     = accounts.Timer("bill")
)

// order has an invoice made in a second.
func order(tx sdk.Tx[Account], c Change) (Account, error) {
	account, _ := tx.Get(c.Key)
	tx.Put(c.Key, account)
	bill.Set(tx.At(c.Key), tx.Now()+1e9)
	return *account, nil
}

// runBill takes the plan from any invoice that is there.
func runBill(e sdk.Entry) {
	if invoice, found := invoices.Get(e); found {
		account, _ := accounts.Get(e)
		account.Plan = invoice.Sum
		accounts.Put(e, account)
	}
	invoices.Put(e, &Invoice{10})
}

func share(tx sdk.Tx[Account], c Change) (Invoice, error) {
	invoice, _ := invoices.Get(tx.At(c.Key))
	return Invoice{invoice.Sum / c.Parts}, nil
}

func promote(e sdk.Entry, _ struct{}) {
	account, _ := accounts.Get(e)
	account.Plan++
	accounts.Put(e, account)
}

func init() {
	if is(dearer) {
		prices = []int64{11, 22}
	} else if is(mended) {
		prices = append(prices, 30)
	}
	sdk.Register(sdk.Rules[Account]{
		Name: "plans", Layout: 1,
		Parts: []sdk.Part{sdk.Job(accounts, "promote", "", promote), invoices, bill.Runs(runBill)},
		Methods: []sdk.Method[Account]{
			sdk.Write("choose", "", choose), sdk.Write("charge", "", charge), sdk.Write("rent", "", rent), sdk.Write("look", "", look),
			sdk.Write("order", "", order), sdk.Write("share", "", share),
		},
	})
}

func main() {}
