// V2 moves the minutes to a table of their own. It damages the region, and its timer panics.
package main

import "example.com/rulebook/sdk"

type (
	V1 struct {
		Balance, Minutes int64
		Region           string
	}
	V2 struct {
		Balance int64
		Region  string
	}
	Bundle struct{ Minutes int64 }
)

var (
	Accounts = sdk.Records[V2]()
	Bundles  = sdk.NewTable[Bundle]("bundle", 1)
	Expire   = Bundles.Timer("expire")
)

func split(e sdk.Entry, old *V1) V2 {
	Bundles.Put(e, &Bundle{old.Minutes})
	return V2{old.Balance, old.Region[3:]}
}

func charge(tx sdk.Tx[V2], c struct{ Account string }) (V2, error) {
	a, _ := tx.Get(c.Account)
	a.Balance--
	tx.Put(c.Account, a)
	Expire.Set(tx.At(c.Account), tx.Now()+3600e9)
	return *a, nil
}

func spin(tx sdk.Tx[V2], c struct{ Account string }) (V2, error) {
	for e := tx.At(c.Account); Expire.Due(e) != 0; {
		bundle, _ := Bundles.Get(e)
		Bundles.Put(e, bundle)
	}
	return V2{}, nil
}

func init() {
	sdk.Register(sdk.Rules[V2]{
		Name: "split", Layout: 2,
		Methods: []sdk.Method[V2]{sdk.Write("charge", "", charge), sdk.Write("spin", "", spin)},
		Parts:   []sdk.Part{Bundles, sdk.Convert(Accounts, split), Expire.Runs(func(sdk.Entry) { panic("not yet") })},
	})
}

func main() {}
