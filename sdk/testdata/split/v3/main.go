// V3 mends the region from the rows that were kept, and the timer.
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
	Before   = sdk.Former[V1]("record", 1)
)

func mend(e sdk.Entry, now *V2) V2 {
	if was, kept := Before.Get(e); kept {
		now.Region = was.Region
	}
	return *now
}

func show(v sdk.View[V2], c struct{ Account string }) (V2, error) {
	a, _ := Accounts.Get(v.At(c.Account))
	return *a, nil
}

func init() {
	sdk.Register(sdk.Rules[V2]{
		Name: "split", Layout: 3,
		Methods: []sdk.Method[V2]{sdk.Read("show", "", show)},
		Parts:   []sdk.Part{Before, sdk.Convert(Accounts, mend), Bundles.Timer("expire").Runs(Bundles.Delete)},
	})
}

func main() {}
