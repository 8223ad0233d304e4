package tariff

import (
	"slices"

	"example.com/rulebook/sdk"
)

const maxIncident, maxNames = 128, 48

// An Adjustment is what an account is owed for an incident. `rulebook replay --refunds` writes these.
type Adjustment struct {
	Account  string
	Amount   int64 `rulebook:"required"`
	Incident string
	Covers   []string
	After    []string
}

// adjust remembers each name in a record of its own, whose key is too long for an account's name.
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
	names := append(args.Covers, args.Incident)
	if len(args.Covers) > maxNames || len(args.After) > maxNames || slices.ContainsFunc(names, badIncident) || slices.ContainsFunc(args.After, badIncident) {
		return declined, errBadIncident
	}
	noteOf := func(name string) string {
		return "the incident " + name + " is settled for the account " + args.Account
	}
	var note *R
	var settled bool
	for _, name := range names {
		if note, settled = tx.Get(noteOf(name)); settled {
			return declined, errAlreadyAdjusted
		}
	}
	for _, name := range args.After {
		if _, settled := tx.Get(noteOf(name)); !settled {
			return declined, errOutOfTurn
		}
	}
	if err := a.makeGood(args.Amount); err != nil {
		return declined, err
	}
	b.accountOf(note).OpenedAt = a.now
	for _, name := range names {
		tx.Put(noteOf(name), note)
	}
	tx.Put(args.Account, record)
	return Credited{args.Amount, a.balance()}, nil
}

func badIncident(name string) bool {
	return len(name) == 0 || len(name) > maxIncident || slices.Contains([]byte(name), ' ')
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
