// Package purse holds rules whose later versions go wrong in another way in each method.
package purse

import (
	"errors"

	"example.com/rulebook/sdk"
)

// Voucher is in no total.
type Voucher struct{ Worth, Expires int64 }

// Purse is the record of layout 1.
type Purse struct {
	Balance  int64
	Vouchers []Voucher
}

// Payment is every method's arguments. None has a reply.
type Payment struct {
	Purse  string
	Amount int64
}

// Method makes a method out of a change to a record. If that returns false, the call is declined.
func Method[R any](name string, change func(r *R, amount int64) bool) sdk.Method[R] {
	return sdk.Write(name, "", func(tx sdk.Tx[R], p Payment) (struct{}, error) {
		r, _ := tx.Get(p.Purse)
		if !change(r, p.Amount) {
			return struct{}{}, errors.New("no_funds")
		}
		tx.Put(p.Purse, r)
		return struct{}{}, nil
	})
}

// Rules are of layout 1.
func Rules(faulty bool) sdk.Rules[Purse] {
	factor, fee := int64(1), int64(0)
	if faulty {
		factor, fee = 100, 5
	}
	return sdk.Rules[Purse]{
		Name: "purse", Label: "v1", Layout: 1,
		Totals: []sdk.Total[Purse]{sdk.Sum("money", func(p *Purse) int64 { return p.Balance })},
		Methods: []sdk.Method[Purse]{
			Method("set", func(p *Purse, n int64) bool { p.Balance = n; return true }),
			Method("add", func(p *Purse, n int64) bool { p.Balance += factor * n; return true }),
			Method("check", func(p *Purse, n int64) bool { return p.Balance >= n+fee }),
			Method("give", func(p *Purse, n int64) bool { p.Vouchers = append(p.Vouchers, Voucher{n, 9 + fee}); return true }),
			Method("count", func(p *Purse, n int64) bool {
				for i := range n {
					p.Balance ^= i * i
				}
				return true
			}),
			sdk.Write("close", "", func(tx sdk.Tx[Purse], p Payment) (struct{}, error) {
				if !faulty {
					tx.Delete(p.Purse)
				}
				return struct{}{}, nil
			}),
		},
	}
}
