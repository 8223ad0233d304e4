package main

import (
	"example.com/rulebook/internal/rehearsal/testdata/wallet"
	"example.com/rulebook/sdk"
)

func init() {
	rules := wallet.Without()
	rules.Totals = nil
	sdk.Register(rules)
}

func main() {}
