// Strict is the bank with required arguments: the amount of add, some inside an order, and that of a job.
package main

import (
	"example.com/rulebook/internal/server/servertest/testdata/bank"
	"example.com/rulebook/sdk"
)

type change struct {
	Account string
	Amount  int64 `rulebook:"required"`
}

type line struct {
	Price int64 `rulebook:"required"`
}

type order struct {
	Lines    []line `rulebook:"required"`
	Discount line
}

func add(tx sdk.Tx[bank.Account], c change) (bank.Account, error) {
	return bank.Add(tx, bank.Change(c))
}

func count(_ sdk.View[bank.Account], o order) (bank.Account, error) {
	return bank.Account{Balance: int64(len(o.Lines))}, nil
}

func init() {
	sdk.Register(sdk.Rules[bank.Account]{
		Name: "bank", Label: "strict", Layout: 1,
		Methods: append(bank.Methods()[1:], sdk.Write("add", "Pays money in or out.", add), sdk.Read("count", "Counts lines.", count)),
		Parts:   []sdk.Part{sdk.Job(sdk.Records[bank.Account](), "visit", "Does nothing.", func(sdk.Entry, change) {})},
	})
}

func main() {}
