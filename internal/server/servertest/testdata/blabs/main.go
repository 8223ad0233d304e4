// Blabs follows the bank, while that has no records.
package main

import (
	"example.com/rulebook/internal/server/servertest/testdata/bank"
	"example.com/rulebook/internal/server/servertest/testdata/blab"
	"example.com/rulebook/sdk"
)

func init() {
	rules := blab.Rules(2)
	rules.Convert = sdk.From(func(string, *bank.Account, int64) blab.Account { return blab.Account{} })
	sdk.Register(rules)
}

func main() {}
