// Finer counts in tenths. Its add forgets that, and its conversion forgets what vouchers are worth.
package main

import (
	"example.com/rulebook/internal/rehearsal/testdata/purse"
	"example.com/rulebook/sdk"
)

type Voucher struct{ Shop, Worth, Expires int64 }

type Purse struct {
	Balance  int64
	Vouchers []Voucher
}

func convert(_ string, old *purse.Purse, _ int64) Purse {
	p := Purse{Balance: 10 * old.Balance}
	for _, v := range old.Vouchers {
		p.Vouchers = append(p.Vouchers, Voucher{Shop: 1, Expires: v.Expires})
	}
	return p
}

func agree(*Purse, int64) bool { return true }

func init() {
	sdk.Register(sdk.Rules[Purse]{
		Name: "purse", Label: "v2", Layout: 2, Convert: sdk.From(convert),
		Totals: []sdk.Total[Purse]{sdk.Sum("money", func(p *Purse) int64 { return p.Balance / 10 })},
		Methods: []sdk.Method[Purse]{
			purse.Method("set", func(p *Purse, n int64) bool { p.Balance = 10 * n; return true }),
			purse.Method("add", func(p *Purse, n int64) bool { p.Balance += n; return true }),
			purse.Method("check", agree), purse.Method("give", agree), purse.Method("count", agree), purse.Method("close", agree),
		},
	})
}

func main() {}
