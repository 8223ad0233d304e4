// V2 adds fields to the arguments and the reply of pay, and changes the type of stamp's reply.
package main

import (
	"example.com/rulebook/internal/clients/testdata/till"
	"example.com/rulebook/sdk"
)

type Payment struct {
	till.Payment
	Channel string
}

type Receipt struct {
	Remarks []till.Line
	Balance int64
}

func pay(tx sdk.Tx[till.Account], p Payment) (Receipt, error) {
	account, err := till.Pay(tx, p.Payment)
	return Receipt{Remarks: []till.Line{{Price: 1}}, Balance: account.Balance}, err
}

type Stamp struct{ Serial string }

func stamp(sdk.Tx[till.Account], struct{}) (Stamp, error) { return Stamp{"A1"}, nil }

func init() {
	sdk.Register(sdk.Rules[till.Account]{
		Name: "till", Label: "v2", Layout: 1, Parts: till.Parts,
		Methods: till.Methods(sdk.Write("pay", "Pays money in or out.", pay), sdk.Write("stamp", "Returns a serial number.", stamp)),
	})
}

func main() {}
