// Package bank is the simulator's rules. Each version has its own fee, and
// every other one keeps money in a finer unit, so a command run under the wrong
// version, or a record converted twice, shows in a balance.
package bank

import (
	"errors"
	"strconv"

	"example.com/rulebook/sdk"
)

type account struct{ Units int64 }

type args struct {
	From, To string
	Amount   int64
}

type reply struct{ Balance int64 }

var errPoor = errors.New("poor")

// Register makes a version the module's rules.
func Register(version int64) {
	layout := (version + 1) / 2
	unit := [...]int64{1: 1, 2: 10, 3: 100}[layout]
	open := func(tx sdk.Tx[account], a args) (reply, error) {
		for i := range a.Amount {
			tx.Put(strconv.Itoa(int(i)), &account{1000 * unit})
		}
		return reply{}, nil
	}
	pay := func(tx sdk.Tx[account], a args) (reply, error) {
		from, _ := tx.Get(a.From)
		if from.Units < (a.Amount+version)*unit {
			return reply{from.Units / unit}, errPoor
		}
		from.Units -= (a.Amount + version) * unit
		tx.Put(a.From, from)
		to, _ := tx.Get(a.To)
		to.Units += a.Amount * unit
		tx.Put(a.To, to)
		return reply{from.Units / unit}, nil
	}
	balance := func(view sdk.View[account], a args) (reply, error) {
		from, _ := view.Get(a.From)
		return reply{from.Units / unit}, nil
	}
	rules := sdk.Rules[account]{
		Name: "bank", Label: "v" + strconv.Itoa(int(version)), Layout: uint32(layout),
		Methods: []sdk.Method[account]{sdk.Write("open", "", open), sdk.Write("pay", "", pay), sdk.Read("balance", "", balance)},
	}
	if layout > 1 {
		rules.Convert = sdk.From(func(_ string, old *account, _ int64) account { return account{old.Units * 10} })
	}
	sdk.Register(rules)
}
