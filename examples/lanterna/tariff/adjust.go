package tariff

import (
	"slices"

	"example.com/rulebook/sdk"
)

const maxIncident = 128

// An Adjustment is what an account is owed for an incident. `rulebook replay --refunds` writes these.
type Adjustment struct {
	Account  string
	Amount   int64 `rulebook:"required"`
	Incident string
}

// adjust remembers each payment in a record of its own, whose key is too long for an account's name.
// So no account grows, and every layout can have the method without a rewrite.
func (b *book[R]) adjust(tx sdk.Tx[R], args Adjustment) (Credited, error) {
	var a account
	record, err := b.find(tx.View, args.Account, &a)
	if err != nil {
		return Credited{}, err
	}
	declined := Credited{Balance: a.balance()}
	if !validAmount(args.Amount) {
		return declined, errBadAmount
	}
	if len(args.Incident) == 0 || len(args.Incident) > maxIncident || slices.Contains([]byte(args.Incident), ' ') {
		return declined, errBadIncident
	}
	key := "the incident " + args.Incident + " is settled for the account " + args.Account
	note, settled := tx.Get(key)
	if settled {
		return declined, errAlreadyAdjusted
	}
	if err := a.makeGood(args.Amount); err != nil {
		return declined, err
	}
	b.accountOf(note).OpenedAt = a.now
	tx.Put(key, note)
	tx.Put(args.Account, record)
	return Credited{args.Amount, a.balance()}, nil
}

// makeGood is a refund as far as the account has spent. It may be owed more, as for a bonus that was too small.
func (a *account) makeGood(amount int64) error {
	beyond := max(0, amount-a.down(a.Spent-a.Refunded)) * a.micro
	if err := a.takeIn(&a.Refunded, amount); err != nil {
		return err
	}
	a.Refunded -= beyond
	a.Credited += beyond
	return nil
}
