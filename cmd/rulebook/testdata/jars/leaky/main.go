// Leaky's conversion moves a penny from jar 7 to jar 8, which leaves the sum as it was.
package main

import (
	"example.com/rulebook/cmd/rulebook/testdata/jars"
	"example.com/rulebook/sdk"
)

var moved = map[string]int64{"7": -1, "8": +1}

func init() {
	rules := jars.Converted("leaky", "")
	rules.Convert = sdk.From(func(key string, old *jars.Jar, _ int64) jars.Pennies {
		return jars.Pennies{Pennies: old.Pounds*100 + moved[key]}
	})
	sdk.Register(rules)
}

func main() {}
