// Repair is v3 with a conversion that works.
package main

import (
	"example.com/rulebook/internal/server/servertest/testdata/bank"
	"example.com/rulebook/sdk"
)

func init() {
	sdk.Register(sdk.Rules[bank.Account]{
		Name: "bank", Label: "repair", Layout: 2,
		Methods: bank.Methods(),
		Convert: sdk.From(func(_ string, old *bank.Account, _ int64) bank.Account {
			return bank.Account{Balance: 2 * old.Balance}
		}),
	})
}

func main() {}
