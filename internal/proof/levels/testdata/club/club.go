// Package club is the rules that level 4 was recorded with. They have a part of every kind.
package club

import (
	"errors"
	"strconv"
	"strings"

	"example.com/rulebook/sdk"
)

const day = 86400e9

type (
	// Member is the record of both layouts.
	Member struct {
		Balance int64
		Notes   string
	}
	// Join makes the members from First to Last, with so many bytes of Notes.
	Join struct{ First, Last, Notes int }
	// Name names one member.
	Name struct{ Member string }
	// Order buys an item, and has the member billed in so many days.
	Order struct {
		Member, Item string
		Days         int64
	}
	// Amount is a row, an event, and a job's arguments.
	Amount struct{ Amount int64 }
	// Price is a row of the sheet.
	Price struct {
		Pence int64
		Tax   float64
		Sold  bool
		Label string
	}
)

var (
	members = sdk.Records[Member]()
	cards   = sdk.NewTable[Name]("card", 1)
	bought  = sdk.NewList[Amount](members, "bought", 1, 2)
	billed  = sdk.NewEvent[Amount]("billed")
	bill    = members.Timer("bill")
	prices  = sdk.NewSheet[Price]("prices")
)

func join(tx sdk.Tx[Member], j Join) (struct{}, error) {
	for n := j.First; n <= j.Last; n++ {
		tx.Put(strconv.Itoa(n), &Member{1000, strings.Repeat("x", j.Notes)})
	}
	return struct{}{}, nil
}

func look(v sdk.View[Member], n Name) (Amount, error) {
	m, _ := v.Get(n.Member)
	return Amount{m.Balance}, nil
}

func buy(tx sdk.Tx[Member], o Order) (Amount, error) {
	price, listed := prices.Longest(o.Item)
	if !listed || !price.Sold {
		return Amount{}, errors.New("not_sold")
	}
	cost := Amount{int64(float64(price.Pence) * (1 + price.Tax))}
	m, _ := tx.Get(o.Member)
	m.Balance -= cost.Amount
	tx.Put(o.Member, m)
	e := tx.At(o.Member)
	bought.Append(e, &cost)
	billed.Emit(e, &cost)
	bill.Set(e, tx.Now()+o.Days*day)
	cards.Put(tx.At(price.Label+"-"+o.Member), &Name{o.Member})
	return Amount{m.Balance}, nil
}

func charge(e sdk.Entry) {
	if e.Key() == "7" {
		panic("cannot bill")
	}
	m, _ := members.Get(e)
	m.Balance -= 10
	members.Put(e, m)
	billed.Emit(e, &Amount{10})
}

func gift(e sdk.Entry, a Amount) {
	if e.Key() == "5" {
		panic("unlucky")
	}
	m, _ := members.Get(e)
	m.Balance += a.Amount
	m.Notes += m.Notes // so that a quota can pause the job
	members.Put(e, m)
}

// conversion doubles each balance.
func conversion(failOn string) sdk.Part {
	return sdk.Convert(members, func(e sdk.Entry, old *Member) Member {
		if e.Key() == failOn {
			panic("cannot convert")
		}
		return Member{2 * old.Balance, old.Notes}
	})
}

// Rules are those of a layout. Their conversion fails for the member named by failOn.
func Rules(layout uint32, failOn string) sdk.Rules[Member] {
	return sdk.Rules[Member]{
		Name: "club", Layout: layout,
		Methods: []sdk.Method[Member]{sdk.Write("join", "", join), sdk.Read("look", "", look), sdk.Write("buy", "", buy)},
		Parts:   []sdk.Part{cards, bought, billed, prices, bill.Runs(charge), sdk.Job(members, "gift", "", gift), conversion(failOn)},
	}
}
