// Fewer lacks the method check.
package main

import (
	"slices"

	"example.com/rulebook/internal/rehearsal/testdata/purse"
	"example.com/rulebook/sdk"
)

func init() {
	rules := purse.Rules(false)
	rules.Methods = slices.Delete(rules.Methods, 2, 3)
	sdk.Register(rules)
}

func main() {}
