// Package dues is a small rulebook with a table, a list, a timer and a job, each of which can be made to fail.
package dues

import (
	"strconv"
	"strings"

	"example.com/rulebook/sdk"
)

const millisecond = 1_000_000

type (
	// Member is the record. Each bill lengthens its Notes by Grow, or deletes it if that is negative.
	Member struct {
		Paid, Gifts, Every int64
		Grow               int
		Notes              string
	}
	// Join makes the members from First to Last. They are billed In so many milliseconds, and then Every so many, unless that is 0.
	Join struct {
		First, Last, Grow int
		In, Every         int64
	}
	// Name names one member.
	Name struct{ Member string }
	// Amount is a fee or a gift.
	Amount struct{ Amount int64 }
)

var (
	members = sdk.Records[Member]()
	cards   = sdk.NewTable[Name]("card", 1)
	bills   = sdk.NewList[Amount](members, "bills", 1, 3)
	billed  = sdk.NewEvent[Amount]("billed")
	bill    = members.Timer("bill")
)

func join(tx sdk.Tx[Member], j Join) (struct{}, error) {
	for n := j.First; n <= j.Last; n++ {
		e := tx.At(strconv.Itoa(n))
		members.Put(e, &Member{Every: j.Every, Grow: j.Grow})
		bill.Set(e, tx.Now()+j.In*millisecond)
	}
	return struct{}{}, nil
}

func issue(tx sdk.Tx[Member], n Name) (struct{}, error) {
	cards.Put(tx.At("card-"+n.Member), &n)
	return struct{}{}, nil
}

// Blind makes every call of look fail.
var Blind bool

func look(v sdk.View[Member], n Name) (Member, error) {
	if Blind {
		panic("cannot look")
	}
	m, _ := v.Get(n.Member)
	return *m, nil
}

// gift fails for a member whose number is the amount.
func gift(e sdk.Entry, a Amount) {
	if e.Key() == strconv.FormatInt(a.Amount, 10) {
		panic("unlucky")
	}
	m, _ := members.Get(e)
	m.Gifts += a.Amount
	members.Put(e, m)
}

// Bill is the timer. It fails for the member named by failOn.
func Bill(fee int64, failOn string) sdk.Part {
	return bill.Runs(func(e sdk.Entry) {
		if e.Key() == failOn {
			panic("cannot bill")
		}
		m, _ := members.Get(e)
		if m.Grow < 0 {
			members.Delete(e)
			return
		}
		m.Paid += fee
		m.Notes += strings.ToLower(strings.Repeat("X", m.Grow)) // which burns fuel for each byte
		members.Put(e, m)
		bills.Append(e, &Amount{fee})
		billed.Emit(e, &Amount{fee})
		if m.Every > 0 {
			bill.Set(e, e.Now()+m.Every*millisecond)
		}
	})
}

// Conversion changes nothing. It fails for the member named by failOn, and emits an event for each that is billed regularly.
func Conversion(failOn string) sdk.Part {
	return sdk.Convert(members, func(e sdk.Entry, old *Member) Member {
		if e.Key() == failOn {
			panic("cannot convert")
		}
		if old.Every > 0 {
			billed.Emit(e, &Amount{})
		}
		return *old
	})
}

// Register registers the rules, with more parts.
func Register(label string, layout uint32, more ...sdk.Part) {
	RegisterWithoutTheJob(label, layout, append([]sdk.Part{Gift(gift)}, more...)...)
}

// Gift is the job, with some code.
func Gift(run func(sdk.Entry, Amount)) sdk.Part {
	return sdk.Job(members, "gift", "Gives every member an amount.", run)
}

// RegisterWithoutTheJob leaves that to its caller.
func RegisterWithoutTheJob(label string, layout uint32, more ...sdk.Part) {
	sdk.Register(sdk.Rules[Member]{
		Name: "dues", Label: label, Layout: layout,
		Methods: []sdk.Method[Member]{sdk.Write("join", "Makes members.", join), sdk.Write("issue", "Issues a card.", issue), sdk.Read("look", "Shows a member.", look)},
		Parts:   append([]sdk.Part{cards, bills, billed}, more...),
	})
}
