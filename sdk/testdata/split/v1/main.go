// V1 keeps a subscriber's money, minutes and region in one record.
package main

import "example.com/rulebook/sdk"

type V1 struct {
	Balance, Minutes int64
	Region           string
}

type Opening struct {
	Account string
	V1
}

func open(tx sdk.Tx[V1], o Opening) (V1, error) {
	tx.Put(o.Account, &o.V1)
	return o.V1, nil
}

func init() {
	sdk.Register(sdk.Rules[V1]{Name: "split", Layout: 1, Methods: []sdk.Method[V1]{sdk.Write("open", "", open)}})
}

func main() {}
