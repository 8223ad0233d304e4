package model

import (
	"errors"
	"fmt"
	"math/big"
)

// Audit checks that money was conserved, from real replies alone: it needs no Ledger and no order
// of commands. Give it every account once, all read while nothing was being written.
// The zero value is ready to use, by one goroutine.
type Audit struct {
	// Sums are in millionths, and wide, since a few thousand full accounts would overflow an int64.
	accounts, answers struct{ credited, refunded, sent big.Int }
	received          big.Int
	term              big.Int
}

func (a *Audit) add(sum *big.Int, x int64) { sum.Add(sum, a.term.SetInt64(x)) }

// Merge adds what another Audit has counted.
func (a *Audit) Merge(other *Audit) {
	theirs := other.sums()
	for i, sum := range a.sums() {
		sum.Add(sum, theirs[i])
	}
}

func (a *Audit) sums() []*big.Int {
	return []*big.Int{
		&a.accounts.credited, &a.accounts.refunded, &a.accounts.sent, &a.received,
		&a.answers.credited, &a.answers.refunded, &a.answers.sent,
	}
}

// Account counts one account, and returns an error if its balance does not follow from its totals.
func (a *Audit) Account(r *AccountReply) error {
	a.add(&a.accounts.credited, r.Credited)
	a.add(&a.accounts.refunded, r.Refunded)
	a.add(&a.accounts.sent, r.Sent)
	a.add(&a.received, r.Received)

	for _, x := range [...]int64{r.Balance, r.Credited, r.Received, r.Refunded, r.Spent, r.Sent} {
		if x < 0 || x > maxIncome {
			return fmt.Errorf("the account holds an amount of %d, outside 0 to 10^15", x)
		}
	}
	for _, x := range [...]int64{r.BalanceFraction, r.SpentFraction} {
		if x < 0 || x >= micro {
			return fmt.Errorf("the account holds a fraction of %d, outside 0 to 999", x)
		}
	}
	balance := r.Balance*micro + r.BalanceFraction
	want := (r.Credited+r.Received+r.Refunded-r.Spent-r.Sent)*micro - r.SpentFraction
	if balance != want {
		return fmt.Errorf("the balance is %d billionths, but the account's totals come to %d", balance, want)
	}
	return nil
}

// Check returns an error unless the accounts received all that they sent.
func (a *Audit) Check() error {
	return agree("accounts sent %v, but received %v", &a.accounts.sent, &a.received)
}

// Answer counts the money that a command said it moved. Give each command once, however often it was sent.
func (a *Audit) Answer(answer Answer) {
	if answer.Outcome != OK {
		return
	}
	switch r := answer.Reply.(type) {
	case *ProvisionReply:
		a.add(&a.answers.credited, r.Credited)
	case *TopupReply:
		a.add(&a.answers.credited, r.Credited)
	case *RefundReply:
		a.add(&a.answers.refunded, r.Credited)
	case *TransferReply:
		a.add(&a.answers.sent, r.Sent)
	}
}

// CheckAnswers returns an error unless the accounts were credited, refunded and sent just what the
// answers said. It holds only if every command that ran was given to Answer. Charges are left to
// the Ledger, since no reply says what a provisioned account had already spent.
func (a *Audit) CheckAnswers() error {
	return errors.Join(
		agree("accounts were credited %v, but the answers say %v", &a.accounts.credited, &a.answers.credited),
		agree("accounts were refunded %v, but the answers say %v", &a.accounts.refunded, &a.answers.refunded),
		agree("accounts sent %v, but the answers say %v", &a.accounts.sent, &a.answers.sent),
	)
}

func agree(format string, x, y *big.Int) error {
	if x.Cmp(y) != 0 {
		return fmt.Errorf(format, x, y)
	}
	return nil
}
