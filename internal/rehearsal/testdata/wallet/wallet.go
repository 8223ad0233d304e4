// Package wallet holds rules with a table that comes, goes and returns.
package wallet

import "example.com/rulebook/sdk"

// Money is a record, and a row of the table in each of its layouts.
type Money struct{ Amount int64 }

// Table returns the table in some layout.
func Table(layout uint32) sdk.Table[Money] { return sdk.NewTable[Money]("wallet", layout) }

func amount(m *Money) int64 { return m.Amount }

// Without are rules that lack the table.
func Without() sdk.Rules[Money] {
	look := sdk.Read("look", "", func(sdk.View[Money], struct{}) (struct{}, error) { return struct{}{}, nil })
	return sdk.Rules[Money]{Name: "wallet", Layout: 1, Methods: []sdk.Method[Money]{look}, Totals: []sdk.Total[Money]{sdk.Sum("money", amount)}}
}

// With are rules that have the table.
func With(wallets sdk.Table[Money], more ...sdk.Part) sdk.Rules[Money] {
	rules := Without()
	rules.Parts = append(more, wallets, wallets.Total("money", amount))
	rules.Methods = append(rules.Methods, sdk.Write("fill", "", func(tx sdk.Tx[Money], a struct{ Account string }) (struct{}, error) {
		tx.Put(a.Account, &Money{100})
		wallets.Put(tx.At(a.Account), &Money{900})
		return struct{}{}, nil
	}))
	return rules
}
