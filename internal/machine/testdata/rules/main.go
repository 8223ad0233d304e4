// Rules is a small bank in several variants. The tests build it once, and choose a
// variant by writing its name over the padding below.
package main

import (
	"errors"
	"strconv"
	"strings"

	"example.com/rulebook/sdk"
)

var variant = "variant=________________"

// The three layouts count whole units, tenths and hundredths.
type (
	Whole struct {
		Balance int64
		Note    string
	}
	Tenths struct {
		Whole
		ConvertedBy string
		ConvertedAt int64 // seconds
	}
	Hundredths struct {
		Tenths
		Again bool
	}
)

func (w *Whole) whole() *Whole { return w }

func toTenths(key string, old *Whole, activated int64) Tenths {
	switch old.Note {
	case "panic":
		panic("cannot convert " + key)
	case "loop":
		for {
		}
	case "swell":
		old.Note = strings.Repeat("x", 500)
	}
	return Tenths{Whole{old.Balance * 10, old.Note}, "tenths", activated / 1e9}
}

func toTenthsFixed(_ string, old *Whole, activated int64) Tenths {
	return Tenths{Whole{old.Balance * 10, old.Note}, "fixed", activated / 1e9}
}

func toHundredths(_ string, old *Tenths, _ int64) Hundredths {
	old.Balance *= 10
	return Hundredths{*old, true}
}

type (
	Key    struct{ Key string }
	Change struct {
		Key    string
		Amount int64
	}
	Move struct {
		From, To string
		Amount   int64
	}
	Set struct {
		Key  string
		Note string
		Pad  int64 // bytes to add to the note
	}
	Balance struct{ Balance int64 }
	Nothing struct{}
)

var (
	errOverdrawn = errors.New("overdrawn")
	errNoAccount = errors.New("no_account")
)

// bank returns the methods for a record type that counts in 1/scale units.
func bank[R any, P interface {
	*R
	whole() *Whole
}](scale, fee int64) []sdk.Method[R] {
	add := func(tx sdk.Tx[R], c Change) (Balance, error) {
		record, _ := tx.Get(c.Key)
		account := P(record).whole()
		account.Balance += (c.Amount - fee) * scale
		tx.Put(c.Key, record)
		if account.Balance < 0 {
			return Balance{account.Balance / scale}, errOverdrawn
		}
		return Balance{account.Balance / scale}, nil
	}
	return []sdk.Method[R]{
		sdk.Write("add", "Pays in or out. It writes before it checks.", add),
		sdk.Write("move", "Pays in, and then out.", func(tx sdk.Tx[R], m Move) (Balance, error) {
			add(tx, Change{m.To, m.Amount})
			return add(tx, Change{m.From, -m.Amount})
		}),
		sdk.Write("spread", "Twice pays 1 into each of many accounts.", func(tx sdk.Tx[R], c Change) (last Balance, err error) {
			for i := range 2 * c.Amount {
				last, err = add(tx, Change{c.Key + strconv.FormatInt(i%c.Amount, 10), 1})
			}
			return last, err
		}),
		sdk.Write("crash", "Pays in, and panics.", func(tx sdk.Tx[R], c Change) (Nothing, error) {
			add(tx, c)
			panic("boom")
		}),
		sdk.Write("set", "Replaces a record without reading it.", func(tx sdk.Tx[R], s Set) (Nothing, error) {
			record := new(R)
			P(record).whole().Note = s.Note + strings.Repeat("x", int(s.Pad))
			tx.Put(s.Key, record)
			return Nothing{}, nil
		}),
		sdk.Write("remove", "Deletes a record, and checks that it has gone.", func(tx sdk.Tx[R], k Key) (Nothing, error) {
			tx.Delete(k.Key)
			if _, found := tx.Get(k.Key); found {
				panic("still there")
			}
			return Nothing{}, nil
		}),
		sdk.Read("get", "Returns a record.", func(view sdk.View[R], k Key) (R, error) {
			record, found := view.Get(k.Key)
			if !found {
				return *record, errNoAccount
			}
			return *record, nil
		}),
	}
}

func register[R any](label string, layout uint32, methods []sdk.Method[R], convert sdk.Conversion[R]) {
	name := "bank"
	if label == "other-name" {
		name = "shop"
	}
	sdk.Register(sdk.Rules[R]{Name: name, Label: label, Layout: layout, Methods: methods, Convert: convert})
}

func init() {
	switch name := strings.TrimRight(variant[len("variant="):], "_"); name {
	case "whole", "other-name":
		register(name, 1, bank[Whole](1, 0), sdk.Conversion[Whole]{})
	case "fee": // a new price, and a new method in place of all the others but add
		now := sdk.Read("now", "", func(view sdk.View[Whole], _ Nothing) (struct{ Now int64 }, error) {
			return struct{ Now int64 }{view.Now() / 1e9}, nil
		})
		register(name, 1, []sdk.Method[Whole]{now, bank[Whole](1, 1)[0]}, sdk.Conversion[Whole]{})
	case "signed": // it remembers who paid last
		add := sdk.Write("add", "", func(tx sdk.Tx[Whole], c Change) (Whole, error) {
			account, _ := tx.Get(c.Key)
			*account = Whole{account.Balance + c.Amount, tx.Caller()}
			tx.Put(c.Key, account)
			return *account, nil
		})
		register(name, 1, []sdk.Method[Whole]{add}, sdk.Conversion[Whole]{})
	case "dearer": // only a new price
		register(name, 1, bank[Whole](1, 2), sdk.Conversion[Whole]{})
	case "looking": // a method stops writing
		add := sdk.Read("add", "", func(sdk.View[Whole], Change) (Balance, error) { panic("blind") })
		register(name, 1, []sdk.Method[Whole]{add}, sdk.Conversion[Whole]{})
	case "tenths":
		register(name, 2, bank[Tenths](10, 0), sdk.From(toTenths))
	case "fixed": // a new price, and a conversion that never fails
		register(name, 2, bank[Tenths](10, 1), sdk.From(toTenthsFixed))
	case "hundredths":
		register(name, 3, bank[Hundredths](100, 0), sdk.From(toHundredths))
	case "fourth": // a layout with the same type
		register(name, 4, bank[Hundredths](100, 0), sdk.From(func(key string, old *Hundredths, _ int64) Hundredths {
			if strings.HasPrefix(old.Note, "panic") {
				panic("cannot convert " + key)
			}
			return *old
		}))
	case "no-conversion":
		register(name, 2, bank[Tenths](10, 0), sdk.Conversion[Tenths]{})
	case "other-previous":
		register(name, 2, bank[Tenths](10, 0), sdk.From(func(string, *Key, int64) Tenths { return Tenths{} }))
	case "other-record":
		register(name, 1, bank[Tenths](1, 0), sdk.Conversion[Tenths]{})
	case "other-arguments":
		move := sdk.Write("move", "", func(sdk.Tx[Whole], struct{ To, From string }) (Nothing, error) { return Nothing{}, nil })
		register(name, 1, []sdk.Method[Whole]{move}, sdk.Conversion[Whole]{})
	}
}

func main() {}
