// Guarded lets only one caller create money.
package main

import (
	"errors"

	"example.com/rulebook/sdk"
)

type Supply struct {
	Amount int64
	By     string
}

var errNotTheMint = errors.New("not_the_mint")

func issue(tx sdk.Tx[Supply], more struct{ Amount int64 }) (Supply, error) {
	supply, _ := tx.Get("supply")
	if tx.Caller() != "mint" {
		return Supply{supply.Amount, tx.Caller()}, errNotTheMint
	}
	*supply = Supply{supply.Amount + more.Amount, tx.Caller()}
	tx.Put("supply", supply)
	return *supply, nil
}

func init() {
	sdk.Register(sdk.Rules[Supply]{Name: "guarded", Layout: 1, Methods: []sdk.Method[Supply]{sdk.Write("issue", "", issue)}})
}

func main() {}
