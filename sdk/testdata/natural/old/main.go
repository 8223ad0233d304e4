// Old is the layout before that of its parent folder.
package main

import "example.com/rulebook/sdk"

type Entry struct {
	Note   string
	Amount int64
	Tags   []string
}

type Account struct{ History []Entry }

func put(tx sdk.Tx[Account], account Account) (Account, error) {
	tx.Put("old", &account)
	return account, nil
}

func init() {
	sdk.Register(sdk.Rules[Account]{Name: "natural", Layout: 1, Methods: []sdk.Method[Account]{sdk.Write("put", "", put)}})
}

func main() {}
