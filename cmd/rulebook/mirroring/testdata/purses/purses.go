// Package purses is a small rulebook with two totals, a timer, a job, and keys and values of any bytes.
package purses

import (
	"errors"
	"math"

	"example.com/rulebook/sdk"
)

const millisecond = 1_000_000

type (
	// Purse is the record. Its fields' names are awkward for SQL.
	Purse struct {
		Coins  int64
		Select string
		Key    uint64
		Odds   float64
		Raw    []byte
		Tags   []string
	}
	// Card is a row of another table, and of a list.
	Card struct{ Points int64 }
	// Change names a purse by Key, or by the bytes of Raw.
	Change struct {
		Key, To, Note string
		Raw           []byte
		Coins, In     int64
	}
)

var (
	purses = sdk.Records[Purse]()
	cards  = sdk.NewTable[Card]("card.with-a-name-that-is-longer-than-any-that-postgresql-takes-1", 1)
	fees   = sdk.NewList[Card](purses, "fees", 1, 3)
	fee    = purses.Timer("fee")
)

func (c Change) key() string { return c.Key + string(c.Raw) }

// add sets the timer if it is given a delay.
func add(tx sdk.Tx[Purse], c Change) (Purse, error) {
	p, _ := tx.Get(c.key())
	switch c.Note {
	case "decline":
		return *p, errors.New("declined")
	case "panic":
		panic("asked to")
	}
	p.Coins, p.Select, p.Raw = p.Coins+c.Coins, c.Note+string(c.Raw), c.Raw
	if c.Note == "odd" {
		p.Key, p.Odds, p.Tags = math.MaxUint64, math.Inf(-1), []string{"\x00", `\u0000`, "\xff"}
	}
	if tx.Put(c.key(), p); c.In > 0 {
		fee.Set(tx.At(c.key()), tx.Now()+c.In*millisecond)
	}
	return *p, nil
}

func set(tx sdk.Tx[Purse], c Change) (struct{}, error) {
	tx.Put(c.key(), &Purse{Coins: c.Coins})
	return struct{}{}, nil
}

func give(tx sdk.Tx[Purse], c Change) (struct{}, error) {
	add(tx, Change{Key: c.Key, Coins: -c.Coins})
	add(tx, Change{Key: c.To, Coins: c.Coins})
	return struct{}{}, nil
}

func award(tx sdk.Tx[Purse], c Change) (struct{}, error) {
	cards.Put(tx.At(c.key()), &Card{c.Coins})
	return struct{}{}, nil
}

func erase(tx sdk.Tx[Purse], c Change) (struct{}, error) {
	tx.Delete(c.key())
	cards.Delete(tx.At(c.key()))
	return struct{}{}, nil
}

func look(v sdk.View[Purse], c Change) (Purse, error) {
	p, _ := v.Get(c.key())
	return *p, nil
}

func pay(e sdk.Entry, coins int64) {
	p, _ := purses.Get(e)
	p.Coins += coins
	purses.Put(e, p)
}

// Conversion adds a coin. It fails for the purse named by failOn.
func Conversion(failOn string) sdk.Part {
	return sdk.Convert(purses, func(e sdk.Entry, old *Purse) Purse {
		if e.Key() == failOn {
			panic("cannot convert")
		}
		old.Coins++
		return *old
	})
}

// RareWorth is that of a coin in a purse whose note is "rare".
var RareWorth int64 = 1

// Register registers the rules, in which a coin is worth so much money.
func Register(label string, layout uint32, worth int64, more ...sdk.Part) {
	money := func(p *Purse) int64 {
		if p.Select == "uncountable" {
			panic("cannot count")
		}
		if p.Select == "rare" {
			return p.Coins * RareWorth
		}
		return p.Coins * worth
	}
	sdk.Register(sdk.Rules[Purse]{
		Name: "purses", Label: label, Layout: layout, Totals: []sdk.Total[Purse]{sdk.Sum("money", money)},
		Methods: []sdk.Method[Purse]{
			sdk.Write("add", "", add), sdk.Write("set", "", set), sdk.Write("give", "", give), sdk.Write("award", "", award), sdk.Write("erase", "", erase), sdk.Read("look", "", look),
		},
		Parts: append([]sdk.Part{
			cards, fees, cards.Total("points", func(c *Card) int64 { return c.Points }),
			fee.Runs(func(e sdk.Entry) { pay(e, -7); fees.Append(e, &Card{7}) }),
			sdk.Job(purses, "gift", "", func(e sdk.Entry, c Change) {
				if e.Key() == c.Key {
					panic("unlucky")
				}
				pay(e, c.Coins)
			}),
		}, more...),
	})
}
