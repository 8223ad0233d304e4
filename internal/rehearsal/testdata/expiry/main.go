// Expiry is rules whose credit expires. A test overwrites the marker to get a second layout, whose conversion moves that timer.
package main

import (
	"strings"

	"example.com/rulebook/sdk"
)

var marker = "variant=________"

func is(variant string) bool { return strings.Contains(marker, variant) }

const day = 86400e9

type (
	Account struct{ Credit, Expires int64 }
	Name    struct{ Account string }
)

var (
	accounts = sdk.Records[Account]()
	expire   = accounts.Timer("expire")
)

func open(tx sdk.Tx[Account], n Name) (struct{}, error) {
	a := &Account{Credit: 100, Expires: tx.Now() + 20*day}
	tx.Put(n.Account, a)
	if n.Account != "untimed" {
		expire.Set(tx.At(n.Account), a.Expires)
	}
	return struct{}{}, nil
}

func convert(e sdk.Entry, old *Account) Account {
	switch {
	case is("later"):
		expire.Set(e, old.Expires+day)
	case is("sooner"):
		expire.Set(e, old.Expires-day)
	case is("now"):
		expire.Set(e, e.Now())
	case is("seconds"):
		expire.Set(e, old.Expires/1e9)
	}
	return *old
}

func init() {
	rules := sdk.Rules[Account]{
		Name: "expiry", Label: "v1", Layout: 1,
		Parts:   []sdk.Part{expire.Runs(func(e sdk.Entry) { accounts.Put(e, &Account{}) })},
		Methods: []sdk.Method[Account]{sdk.Write("open", "", open)},
	}
	if !is("=_") {
		rules.Layout, rules.Parts = 2, append(rules.Parts, sdk.Convert(accounts, convert))
	}
	sdk.Register(rules)
}

func main() {}
