// These rules have a third layout, which follows that of pennies.
package main

import (
	"example.com/rulebook/cmd/rulebook/testdata/jars"
	"example.com/rulebook/sdk"
)

func init() {
	rules := jars.Rules("halves", 3, func(int) jars.Pennies { return jars.Pennies{Pennies: 150} })
	rules.Convert = sdk.From(func(_ string, old *jars.Pennies, _ int64) jars.Pennies { return *old })
	sdk.Register(rules)
}

func main() {}
