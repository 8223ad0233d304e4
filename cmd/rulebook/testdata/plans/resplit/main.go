// Resplit is a repair of split that loses no bonus. It adds a job that lengthens every key.
package main

import (
	"example.com/rulebook/cmd/rulebook/testdata/plans"
	"example.com/rulebook/sdk"
)

var bonuses = sdk.NewTable[plans.Amount]("bonus", 1)

func convert(e sdk.Entry, old *plans.Account) plans.Account {
	bonuses.Put(e, &plans.Amount{Amount: old.Bonus})
	return plans.Account{Balance: old.Balance, Region: old.Region}
}

func remember(e sdk.Entry, line plans.Amount) { plans.Recent.Append(e, &line) }

func init() {
	rules := plans.Rules("resplit", plans.Tariff{Fee: 10, LowBelow: 50, Cursed: "atlantis"})
	rules.Layout = 2
	rules.Parts = append(rules.Parts, bonuses, sdk.Convert(plans.Accounts, convert), sdk.Job(plans.Accounts, "remember", "", remember))
	sdk.Register(rules)
}

func main() {}
