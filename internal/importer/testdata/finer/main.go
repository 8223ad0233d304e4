// Finer keeps in thousandths what its first layout kept in whole units, in a record of the same shape.
package main

import "example.com/rulebook/sdk"

type Member struct{ Balance int64 }

func look(v sdk.View[Member], args struct{ Key string }) (Member, error) {
	m, _ := v.Get(args.Key)
	return *m, nil
}

func init() {
	sdk.Register(sdk.Rules[Member]{
		Name: "finer", Layout: 2,
		Methods: []sdk.Method[Member]{sdk.Read("look", "", look)},
		Convert: sdk.From(func(_ string, old *Member, _ int64) Member { return Member{old.Balance * 1000} }),
		Totals:  []sdk.Total[Member]{sdk.Sum("money", func(m *Member) int64 { return m.Balance / 1000 })},
	})
}

func main() {}
