// V1 is what the suite's clients are generated for.
package main

import (
	"example.com/rulebook/internal/clients/testdata/till"
	"example.com/rulebook/sdk"
)

type Stamp struct{ Serial int64 }

func stamp(sdk.Tx[till.Account], struct{}) (Stamp, error) { return Stamp{1}, nil }

func init() {
	sdk.Register(sdk.Rules[till.Account]{
		Name: "till", Label: "v1", Layout: 1, Parts: till.Parts,
		Methods: till.Methods(sdk.Write("pay", "Pays money in or out.", till.Pay), sdk.Write("stamp", "Returns a serial number.", stamp)),
	})
}

func main() {}
