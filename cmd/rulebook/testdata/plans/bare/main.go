// Bare is v1 without the timer, the table of SIMs, and the method that uses them.
package main

import (
	"example.com/rulebook/cmd/rulebook/testdata/plans"
	"example.com/rulebook/sdk"
)

func init() {
	rules := plans.Rules("bare", plans.Tariff{LowBelow: 50})
	rules.Methods, rules.Parts = rules.Methods[1:], rules.Parts[:len(rules.Parts)-2]
	sdk.Register(rules)
}

func main() {}
