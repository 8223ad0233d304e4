// V2 drops one method and adds another.
package main

import (
	"example.com/rulebook/internal/server/servertest/testdata/bank"
	"example.com/rulebook/sdk"
)

func init() {
	sdk.Register(sdk.Rules[bank.Account]{
		Name: "bank", Label: "v2", Layout: 1,
		Methods: append(bank.Methods(), sdk.Write("new", "Adds.", bank.Add)),
	})
}

func main() {}
