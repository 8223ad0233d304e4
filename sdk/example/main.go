// Example is a complete rulebook: accounts that cannot be overdrawn.
package main

import (
	"errors"
	"strconv"
	"strings"

	"example.com/rulebook/sdk"
)

type Account struct{ Balance int64 }

type Change struct {
	Account string `rulebook:"required"`
	Amount  int64  `rulebook:"required"`
}

var errOverdrawn = errors.New("overdrawn")

func add(tx sdk.Tx[Account], change Change) (Account, error) {
	account, _ := tx.Get(change.Account)
	if account.Balance+change.Amount < 0 {
		return *account, errOverdrawn
	}
	account.Balance += change.Amount
	tx.Put(change.Account, account)
	return *account, nil
}

// An Adjustment is what an account is owed after a wrong price. `rulebook replay --refunds` writes these.
type Adjustment struct {
	Account  string   `rulebook:"required"`
	Amount   int64    `rulebook:"required"`
	Incident string   `rulebook:"required"`
	Covers   []string // more names that are settled with it, and so cannot be paid again
	After    []string // incidents that must be settled already
}

// adjust remembers each name in an empty record of its own. A job over all accounts should pass over those keys.
func adjust(tx sdk.Tx[Account], owed Adjustment) (Account, error) {
	account, _ := tx.Get(owed.Account)
	note := func(name string) string {
		return shortened("the incident " + name + " is settled for the account " + owed.Account)
	}
	for _, name := range append(owed.Covers, owed.Incident) {
		if _, settled := tx.Get(note(name)); settled {
			return *account, errors.New("already_adjusted")
		}
	}
	for _, name := range owed.After {
		if _, settled := tx.Get(note(name)); !settled {
			return *account, errors.New("out_of_turn")
		}
	}
	if owed.Amount <= 0 || account.Balance+owed.Amount < account.Balance {
		return *account, errors.New("bad_amount")
	}
	account.Balance += owed.Amount
	tx.Put(owed.Account, account)
	for _, name := range append(owed.Covers, owed.Incident) {
		tx.Put(note(name), &Account{})
	}
	return *account, nil
}

// shortened fits a key into 255 bytes, by ending a longer one with its FNV-1a hash.
func shortened(key string) string {
	if len(key) <= 255 {
		return key
	}
	hash := uint64(14695981039346656037)
	for _, b := range []byte(key) {
		hash = (hash ^ uint64(b)) * 1099511628211
	}
	return strings.ToValidUTF8(key[:239], "") + strconv.FormatUint(hash, 16)
}

func init() {
	sdk.Register(sdk.Rules[Account]{
		Name: "bank", Label: "v1", Layout: 1,
		Methods: []sdk.Method[Account]{
			sdk.Write("add", "Pays money in or out.", add),
			sdk.Write("adjust", "Pays what is owed for an incident, once.", adjust),
		},
		Totals: []sdk.Total[Account]{sdk.Sum("money", func(a *Account) int64 { return a.Balance })},
	})
}

func main() {}
