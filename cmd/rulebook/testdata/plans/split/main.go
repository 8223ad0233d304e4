// Split is v1 with each bonus moved to a table of its own. It loses those of Lemuria.
package main

import (
	"example.com/rulebook/cmd/rulebook/testdata/plans"
	"example.com/rulebook/sdk"
)

var bonuses = sdk.NewTable[plans.Amount]("bonus", 1)

func convert(e sdk.Entry, old *plans.Account) plans.Account {
	if old.Region != "lemuria" {
		bonuses.Put(e, &plans.Amount{Amount: old.Bonus})
		plans.Gift.Emit(e, &plans.Amount{Amount: old.Bonus})
	}
	return plans.Account{Balance: old.Balance, Region: old.Region}
}

func init() {
	rules := plans.Rules("split", plans.Tariff{Fee: 10, LowBelow: 50, Cursed: "atlantis"})
	money := bonuses.Total("money", func(bonus *plans.Amount) int64 { return bonus.Amount })
	rules.Layout, rules.Parts = 2, append(rules.Parts, money, sdk.Convert(plans.Accounts, convert))
	sdk.Register(rules)
}

func main() {}
