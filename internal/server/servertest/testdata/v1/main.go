// V1 has a method that later versions drop.
package main

import (
	"example.com/rulebook/internal/server/servertest/testdata/bank"
	"example.com/rulebook/sdk"
)

func init() {
	sdk.Register(sdk.Rules[bank.Account]{
		Name: "bank", Label: "v1", Layout: 1,
		Methods: append(bank.Methods(), sdk.Write("old", "Adds.", bank.Add)),
	})
}

func main() {}
