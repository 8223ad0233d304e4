// Package prepaid is a rulebook in which every step leaves a mark: one that runs twice, late, out of turn
// or under the wrong version changes all later answers for its key. It has six editions, two to a layout.
package prepaid

import (
	"errors"
	"strconv"

	"example.com/rulebook/sdk"
)

type (
	// Account is the record in every layout. From layout 2 on, its minutes are in a table of their own.
	Account struct{ Balance, Region, Minutes, Trail, Every, Renewals int64 }
	// Card leads from another key to an account.
	Card struct{ Account string }
	// Amount is a bill, a bundle, a gift or a surcharge.
	Amount struct{ Amount int64 }
	// Notice is the value of every event.
	Notice struct{ Balance, Trail int64 }
	// Args are those of every method.
	Args struct {
		Key, To                            string
		Token, Amount, At, Every, Renewals int64
	}
	// Reply is all that is kept for an account.
	Reply struct{ Balance, Region, Minutes, Trail, Bills, Renew, Expire int64 }
)

var (
	edition, layout int64

	accounts = sdk.Records[Account]()
	before   = sdk.Former[Account]("record", 1)
	cards    = sdk.NewTable[Card]("card", 1)
	bundles  = sdk.NewTable[Amount]("bundle", 1)
	bills    = sdk.NewList[Amount](accounts, "bills", 1, 3)
	rates    = sdk.NewSheet[Amount]("rates")
	changed  = sdk.NewEvent[Notice]("changed")
	renewal  = accounts.Timer("renew")
	expiry   = accounts.Timer("expire")
)

func price() int64 {
	surcharge, _ := rates.Get("surcharge")
	return edition + surcharge.Amount
}

// mark folds the time and the price into an account's trail, and announces the result.
func mark(e sdk.Entry, a *Account) *Account {
	a.Trail = (a.Trail*31 + e.Now()%1_000_000_007 + price()) % 1_000_000_007
	changed.Emit(e, &Notice{a.Balance, a.Trail})
	return a
}

func show(e sdk.Reader) Reply {
	a, _ := accounts.Get(e)
	r := Reply{Balance: a.Balance, Region: a.Region, Minutes: a.Minutes, Trail: a.Trail, Renew: renewal.Due(e)}
	if layout > 1 {
		bundle, _ := bundles.Get(e)
		r.Minutes = bundle.Amount
	}
	if expires() {
		r.Expire = expiry.Due(e)
	}
	for _, bill := range bills.All(e) {
		r.Bills = r.Bills*1000 + bill.Amount
	}
	return r
}

func expires() bool { return edition != 2 && edition != 5 }

func open(tx sdk.Tx[Account], c Args) (Reply, error) {
	e := tx.At(c.Key)
	if _, exists := accounts.Get(e); exists {
		return show(e), errors.New("taken")
	}
	accounts.Put(e, mark(e, &Account{Balance: c.Amount, Region: 100 + c.Token, Every: c.Every, Renewals: c.Renewals}))
	cards.Put(tx.At("card-"+c.Key), &Card{c.Key})
	renewal.Set(e, c.At)
	return show(e), nil
}

// pay writes and emits before it may decline or fail.
func pay(tx sdk.Tx[Account], c Args) (Reply, error) {
	e := tx.At(c.Key)
	a, exists := accounts.Get(e)
	was := show(e)
	if !exists {
		return was, errors.New("unknown")
	}
	a.Balance -= c.Amount
	accounts.Put(e, mark(e, a))
	if expires() {
		expiry.Set(e, c.At)
	}
	card, issued := cards.Get(tx.At("card-" + c.To))
	if !issued {
		return was, errors.New("no_card")
	}
	to := tx.At(card.Account)
	payee, exists := accounts.Get(to)
	if !exists || a.Balance < 0 {
		return was, errors.New("declined")
	}
	payee.Balance += c.Amount
	accounts.Put(to, mark(to, payee))
	if c.Amount%10 == 9 {
		panic("cannot pay")
	}
	return show(e), nil
}

func leave(tx sdk.Tx[Account], c Args) (Reply, error) {
	was := show(tx.At(c.Key))
	remove(tx.At(c.Key))
	cards.Delete(tx.At("card-" + c.Key))
	return was, nil
}

func look(v sdk.View[Account], c Args) (Reply, error) { return show(v.At(c.Key)), nil }

func remove(e sdk.Entry) {
	accounts.Delete(e)
	if layout > 1 {
		bundles.Delete(e)
	}
}

// renew fails in some editions for some regions, once it has done all its work.
func renew(e sdk.Entry) {
	a, _ := accounts.Get(e)
	a.Balance -= price()
	a.Renewals--
	if layout == 1 {
		a.Minutes += 10
	} else {
		bundle, _ := bundles.Get(e)
		bundles.Put(e, &Amount{bundle.Amount + 10})
	}
	accounts.Put(e, mark(e, a))
	bills.Append(e, &Amount{price()})
	if a.Renewals > 0 {
		renewal.Set(e, e.Now()+a.Every)
	}
	if edition%2 == 0 && a.Region%5 == 0 {
		panic("cannot renew")
	}
}

func expire(e sdk.Entry) {
	a, _ := accounts.Get(e)
	a.Balance -= a.Balance / 8
	accounts.Put(e, mark(e, a))
	if a.Trail%8 == 0 {
		remove(e)
	}
}

func gift(e sdk.Entry, g Amount) {
	a, _ := accounts.Get(e)
	a.Balance += g.Amount
	accounts.Put(e, mark(e, a))
	if renewal.Due(e) == 0 {
		renewal.Set(e, e.Now())
	}
	if a.Trail%7 == 0 {
		panic("cannot give")
	}
}

// split damages the region.
func split(e sdk.Entry, a *Account) Account {
	bundles.Put(e, &Amount{a.Minutes})
	a.Minutes, a.Region = 0, a.Region%7
	return *mark(e, a)
}

func mend(e sdk.Entry, a *Account) Account {
	if was, kept := before.Get(e); kept {
		a.Region = was.Region
	}
	return *mark(e, a)
}

// Register registers an edition, from 1 to 6.
func Register(n int64) {
	edition, layout = n, (n+1)/2
	parts := []sdk.Part{cards, bills, rates, changed, renewal.Runs(renew), sdk.Job(accounts, "gift", "Credits every account.", gift)}
	if expires() {
		parts = append(parts, expiry.Runs(expire))
	}
	switch layout {
	case 2:
		parts = append(parts, bundles, sdk.Convert(accounts, split))
	case 3:
		parts = append(parts, bundles, before, sdk.Convert(accounts, mend))
	}
	sdk.Register(sdk.Rules[Account]{
		Name: "prepaid", Label: strconv.FormatInt(n, 10), Layout: uint32(layout), Parts: parts,
		Methods: []sdk.Method[Account]{
			sdk.Write("open", "Opens an account, which renews at a time.", open),
			sdk.Write("pay", "Pays the holder of a card, and sets the payer's expiry.", pay),
			sdk.Write("leave", "Closes an account.", leave),
			sdk.Read("look", "Shows an account.", look),
		},
	})
}
