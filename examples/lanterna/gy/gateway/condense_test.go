package gateway

import (
	"testing"

	"github.com/fiorix/go-diameter/v4/diam"
	"github.com/fiorix/go-diameter/v4/diam/avp"

	"example.com/rulebook/examples/lanterna/charging"
	"example.com/rulebook/examples/lanterna/gy/credit"
	"example.com/rulebook/examples/lanterna/tariff"
	"example.com/rulebook/internal/release"
)

func TestARequestThatRunsOutOfFuelIsStillChargedOnce(t *testing.T) {
	s := newSite(t, release.Highest, 0)
	call := func(method string, args any) (reply struct{ DataUsed int64 }) {
		_, err := s.cluster.Call(t.Context(), method, args, &reply)
		must(t, err)
		return reply
	}
	call("provision", tariff.Range{First: 1, Count: 1, PooledEvery: 1})
	var grants []tariff.ServiceUse
	for group := range uint32(32) {
		grants = append(grants, tariff.ServiceUse{Group: group, Service: "data", Want: 1e6})
	}
	for i := range uint64(256) { // which fills the account with sessions, grants and events
		opening := tariff.CreditRequest{Account: "1", Kind: "initial", Session: charging.SessionNumber("wide") + i}
		if i < 8 {
			opening.Services = grants
		}
		call(method, opening)
		call(method, tariff.CreditRequest{Account: "1", Kind: "event", Session: opening.Session, Services: grants[:1]})
		call("usage", tariff.Report{Account: "1", ID: i % 64, Service: "data", Want: 1})
	}

	r := credit.Request{Session: "wide", Kind: charging.Update, Number: 1, Subscriber: "1", Context: credit.IMS}
	m := r.Message(smsc)
	for i := range uint32(tariff.MaxServices) {
		counters := group(avp.UsedServiceUnit, u32(avp.CCTime, 1), u64(avp.CCServiceSpecificUnits, 1), u64(avp.CCTotalOctets, 1000))
		wire, _ := entry(u32(avp.RatingGroup, i%32), counters, wants(1)).Serialize()
		m.Add(wire)
	}
	before := call("account", tariff.Lookup{Account: "1"}).DataUsed
	for range 2 {
		s.peer.Send(m)
		a := <-s.answers
		if charged := call("account", tariff.Lookup{Account: "1"}).DataUsed - before; a.Result != diam.Success || a.Reason != "too_many_services" || charged != tariff.MaxServices {
			t.Errorf("it got %d %s, and was charged %d kB", a.Result, a.Reason, charged)
		}
	}
}
