package main

import (
	"example.com/rulebook/internal/rehearsal/testdata/wallet"
	"example.com/rulebook/sdk"
)

func init() {
	wallets := wallet.Table(1)
	rules := wallet.With(wallets)
	rules.Parts = []sdk.Part{wallets, wallets.Total("money", func(*wallet.Money) int64 { panic("cannot count") })}
	sdk.Register(rules)
}

func main() {}
