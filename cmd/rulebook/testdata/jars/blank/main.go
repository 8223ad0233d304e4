// Blank follows mended. Its conversion empties every jar whose name ends in 0, and it declares no totals that would show that.
package main

import (
	"strings"

	"example.com/rulebook/cmd/rulebook/testdata/jars"
	"example.com/rulebook/sdk"
)

func init() {
	rules := jars.Rules("blank", 3, func(int) jars.Pennies { return jars.Pennies{Pennies: 300} })
	rules.Totals = nil
	rules.Convert = sdk.From(func(key string, old *jars.Pennies, _ int64) jars.Pennies {
		if strings.HasSuffix(key, "0") {
			return jars.Pennies{}
		}
		return *old
	})
	sdk.Register(rules)
}

func main() {}
