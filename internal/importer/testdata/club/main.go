// Club has a field of every kind, and members who refer to each other.
package main

import (
	"errors"

	"example.com/rulebook/sdk"
)

type (
	Member struct {
		Balance int64
		Name    string
		Active  bool
		Rate    float64
		Address struct{ City string }
		Tags    []string
		Sponsor string
	}
	Card  struct{ Number uint32 }
	Visit struct{ At int64 }
)

var (
	Members = sdk.Records[Member]()
	Cards   = sdk.NewTable[Card]("card", 1)
	Visits  = sdk.NewList[Visit](Members, "visits", 1, 100)
	Renew   = Members.Timer("renew")
	Lapse   = Members.Timer("lapse")
)

func check(v sdk.View[Member], args struct{ Key string }) (none struct{}, _ error) {
	m, _ := v.Get(args.Key)
	if m.Name == "panic" {
		panic("as asked")
	}
	if m.Balance < 0 {
		return none, errors.New("in_debt")
	}
	if m.Sponsor != "" {
		if _, found := v.Get(m.Sponsor); !found {
			return none, errors.New("no_sponsor")
		}
	}
	return none, nil
}

func init() {
	sdk.Register(sdk.Rules[Member]{
		Name: "club", Layout: 1,
		Methods: []sdk.Method[Member]{sdk.Read("check_import", "", check)},
		Parts: []sdk.Part{Cards, Visits, Renew.Runs(func(e sdk.Entry) { Members.Delete(e) }),
			Lapse.Runs(func(sdk.Entry) {}), Members.Total("money", func(m *Member) int64 { return m.Balance })},
	})
}

func main() {}
