package tariff_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"example.com/rulebook/examples/lanterna/model"
	"example.com/rulebook/sdk/sdktest"
)

func TestAnIncidentIsPaidOnceThroughEveryLayout(t *testing.T) {
	w := &twin{T: t, book: sdktest.Start(t, "../v1"), ledger: model.New(), random: rand.New(rand.NewPCG(1, 2)), modelled: map[string][]string{}, seen: map[string]bool{}}
	w.ledger.Publish, w.ledger.Caller = w.note, "network"
	w.call(&model.ProvisionArgs{First: 1, Count: 3, Seed: 1})
	w.call(&model.OpenArgs{Account: "4"})
	for _, number := range []int{2, 3, 5, 6} {
		w.upgrade(number)
		for range 60 {
			name := oneOf(w, "1", "2", "3", "4", "5", "")
			incident := oneOf(w, "version-2", w.ledger.Version().String(), "", "a b", strings.Repeat("x", 128), strings.Repeat("x", 129))
			w.call(&model.AdjustArgs{Account: name, Amount: oneOf[int64](w, 0, 7, 3e6, 1e12, 1e12+1), Incident: incident})
			names := func() []string {
				return oneOf(w, nil, nil, []string{incident}, []string{"version-2", fmt.Sprint(w.random.IntN(40))}, slices.Repeat([]string{"y"}, 49))
			}
			w.call(&model.AdjustArgs{Account: name, Amount: 5, Incident: fmt.Sprint(w.random.IntN(40)), Covers: names(), After: names()})
			w.call(&model.ChargeArgs{Account: name, Service: "data", Units: 7, Zone: "world"})
			w.call(&model.AccountArgs{Account: name})
		}
	}
	var earlier []string
	for turn := range 2 { // The largest refund fits a call's keys and fuel.
		most := &model.AdjustArgs{Account: "4", Amount: 5, Incident: fmt.Sprint("most", turn), After: earlier}
		for i := range 48 {
			most.Covers = append(most.Covers, fmt.Sprintf("%0128d", 48*turn+i))
		}
		w.call(most)
		earlier = most.Covers
	}
	w.job(&model.GoodwillJob{Amount: 5})
	w.job(&model.NoticeJob{Seconds: 60})
	w.book.Advance(day)
	w.ledger.Advance(w.book.Now())
	w.compareFeeds()
	for _, answer := range []string{"ok", "already_adjusted", "out_of_turn", "bad_incident", "bad_amount", "unknown_account", "bad_account"} {
		if !w.seen["adjust "+answer] {
			t.Errorf("%s never came up", answer)
		}
	}
}
