// Package supply lets only one caller create money.
package supply

import (
	"errors"

	"example.com/rulebook/sdk"
)

type Supply struct {
	Amount int64
	By     string
}

var errNotTheMint = errors.New("not_the_mint")

// Register registers rules under which only the named caller may issue.
func Register(mint string) {
	issue := sdk.Write("issue", "", func(tx sdk.Tx[Supply], more struct{ Amount int64 }) (Supply, error) {
		supply, _ := tx.Get("supply")
		if tx.Caller() != mint {
			return Supply{supply.Amount, tx.Caller()}, errNotTheMint
		}
		*supply = Supply{supply.Amount + more.Amount, tx.Caller()}
		tx.Put("supply", supply)
		return *supply, nil
	})
	sdk.Register(sdk.Rules[Supply]{Name: "guarded", Layout: 1, Methods: []sdk.Method[Supply]{issue}})
}
