// Endless never finishes filling a jar, or converting one.
package main

import (
	"example.com/rulebook/cmd/rulebook/testdata/jars"
	"example.com/rulebook/sdk"
)

func forever() jars.Pennies {
	for {
	}
}

func init() {
	rules := jars.Rules("endless", 2, func(int) jars.Pennies { return forever() })
	rules.Convert = sdk.From(func(string, *jars.Jar, int64) jars.Pennies { return forever() })
	sdk.Register(rules)
}

func main() {}
