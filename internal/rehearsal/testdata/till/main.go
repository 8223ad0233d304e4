// Till is rules with one flaw, which a test chooses by overwriting the marker in the module.
package main

import (
	"strings"

	"example.com/rulebook/sdk"
)

var marker = "flaw=________"

func has(flaw string) bool { return strings.Contains(marker, flaw) }

const hour, month = 3600e9, 30 * 86400e9

type (
	Account struct{ Months int64 }
	Name    struct{ Account string }
	Order   struct{ Account, Coupon string }
	None    struct{}
)

type StrictOrder struct {
	Account string
	Coupon  string `rulebook:"required"`
}

var (
	accounts      = sdk.Records[Account]()
	refill, renew = accounts.Timer("refill"), accounts.Timer("renew")
	lend          = accounts.Timer("lend")
)

func open(tx sdk.Tx[Account], n Name) (None, error) {
	tx.Put(n.Account, &Account{})
	refill.Set(tx.At(n.Account), tx.Now()+hour)
	renew.Set(tx.At(n.Account), tx.Now()+month)
	return None{}, nil
}

// borrow has a timer lend the account a month, and take it back an hour later.
func borrow(tx sdk.Tx[Account], n Name) (None, error) {
	tx.Put(n.Account, &Account{})
	lend.Set(tx.At(n.Account), tx.Now()+hour)
	return None{}, nil
}

func lendOrTakeBack(e sdk.Entry) {
	if a, _ := accounts.Get(e); a.Months > 0 {
		accounts.Put(e, &Account{})
		return
	}
	accounts.Put(e, &Account{1})
	if lend.Set(e, e.Now()+hour); has("early") {
		lend.Set(e, e.Now()+hour/60)
	}
}

func crash(sdk.Tx[Account], None) (None, error) {
	for has("endless") {
	}
	panic("crashed")
}

func buy[Args, Reply any]() sdk.Method[Account] {
	return sdk.Write("buy", "", func(sdk.Tx[Account], Args) (r Reply, err error) { return r, nil })
}

func init() {
	method := buy[Order, struct{ Net, VAT int32 }]()
	switch {
	case has("coupon"):
		method = buy[Name, struct{ Net, VAT int32 }]()
	case has("required"):
		method = buy[StrictOrder, struct{ Net, VAT int32 }]()
	case has("wider"):
		method = buy[Order, struct{ Net, VAT, Gross int64 }]()
	case has("float"):
		method = buy[Order, struct{ Net, VAT float64 }]()
	case has("swapped"):
		method = buy[Order, struct{ VAT, Net int32 }]()
	}
	sdk.Register(sdk.Rules[Account]{
		Name: "till", Layout: 1,
		Methods: []sdk.Method[Account]{method, sdk.Write("open", "", open), sdk.Write("crash", "", crash), sdk.Write("borrow", "", borrow)},
		Parts: []sdk.Part{
			refill.Runs(func(e sdk.Entry) { refill.Set(e, e.Now()+hour) }),
			lend.Runs(lendOrTakeBack),
			renew.Runs(func(sdk.Entry) {
				if has("renewal") {
					panic("no tariff")
				}
			}),
		},
	})
}

func main() {}
