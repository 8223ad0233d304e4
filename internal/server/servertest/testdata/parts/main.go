// Parts is the bank with a table, a timer, a job, two events and a sheet.
package main

import (
	"example.com/rulebook/internal/server/servertest/testdata/bank"
	"example.com/rulebook/sdk"
)

var (
	accounts = sdk.Records[bank.Account]()
	cards    = sdk.NewTable[bank.Account]("card", 1)
	reminder = accounts.Timer("remind")
	opened   = sdk.NewEvent[bank.Change]("opened")
	reminded = sdk.NewEvent[bank.Change]("reminded")
)

func open(tx sdk.Tx[bank.Account], c bank.Change) (bank.Account, error) {
	account, err := bank.Add(tx, c)
	cards.Put(tx.At("card-"+c.Account), &account)
	reminder.Set(tx.At(c.Account), 1)
	opened.Emit(tx.At(c.Account), &c)
	return account, err
}

func remind(e sdk.Entry, c bank.Change) { reminded.Emit(e, &c) }

func init() {
	sdk.Register(sdk.Rules[bank.Account]{
		Name: "bank", Label: "parts", Layout: 1,
		Methods: append(bank.Methods(), sdk.Write("open", "Adds, and sets a timer that is due at once.", open)),
		Parts: []sdk.Part{
			cards, opened, reminded, sdk.NewSheet[bank.Account]("rates"),
			reminder.Runs(func(e sdk.Entry) { remind(e, bank.Change{}) }), sdk.Job(accounts, "remind", "Reminds everyone.", remind),
		},
	})
}

func main() {}
