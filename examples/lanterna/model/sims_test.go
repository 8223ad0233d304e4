package model

import (
	"testing"
	"time"
)

// call is a session's request that asks for a text.
func call(kind string, number uint32, account, imsi string) *CreditControlArgs {
	args := cc(kind, 1, number, texts(0, 1))
	args.Account, args.IMSI = account, imsi
	return args
}

func (s *story) wait(seconds int64) {
	s.now += seconds
	s.ledger.Advance(time.Unix(s.now, 0))
}

var unknownSIM = declined("unknown_account", &CreditControlReply{})

func TestAnOldSIMMayOnlyReport(t *testing.T) {
	for name, pooled := range map[string]bool{"1": false, "2": true} {
		s := newStory(t, "v3", "v6")
		s.do(&ProvisionArgs{First: 1, Count: 2, PooledEvery: 2})
		old, balance := s.account(name).IMSI, s.account(name).Balance
		s.do(call("initial", 0, "imsi:"+old, ""), &SwapSIMArgs{name, "001001"})
		s.wait(hour)
		s.expect(call("initial", 1, name, old), unknownSIM)
		s.ok(call("update", 1, name, old), granted(0, balance, Grant{}))
		s.ok(call("update", 2, name, "001001"), granted(0, balance, Grant{Units: 1}))
		s.same(s.apply(call("update", 3, "imsi:"+old, "")).Outcome == OK, pooled)
		s.same(s.apply(call("initial", 4, name, "999999")).Outcome == OK, pooled)
	}
}

func TestTheIMSIOfAnAccountFromBeforeV6GoesToNoOther(t *testing.T) {
	s := newStory(t, "v3", "v5")
	s.do(&ProvisionArgs{First: 1, Count: 1})
	s.activate("v6")
	owner := s.account("1")
	s.expect(&SwapSIMArgs{"a", owner.IMSI}, declined("imsi_taken", &SwapSIMReply{}))
	s.do(&SwapSIMArgs{"b", owner.IMSI[:14]}, &SwapSIMArgs{"1", owner.IMSI})
	s.ok(&LookupArgs{owner.IMSI}, &LookupReply{"1", owner.Balance})
}

func TestAnAccountTakesItsIMSIBack(t *testing.T) {
	const twinSeed = 0x24ca704e8bed1e8e // whose mix is 3, so that its account 2 is seed 0's account 1
	s := newStory(t, "v3", "v6")
	s.do(&ProvisionArgs{First: 1, Count: 1})
	owner := s.account("1")
	s.do(&SwapSIMArgs{"1", "001001"})
	s.wait(hour)
	s.do(&SwapSIMArgs{"a", owner.IMSI}, &ProvisionArgs{First: 2, Count: 1, Seed: twinSeed})
	s.same(s.account("2").IMSI, owner.IMSI)
	s.ok(&LookupArgs{owner.IMSI}, &LookupReply{"a", 0}) // provision does not

	s.do(&SwapSIMArgs{"2", owner.IMSI})
	s.same(s.account("a").IMSI, "")
	s.ok(&LookupArgs{owner.IMSI}, &LookupReply{"2", owner.Balance})
	s.expect(&SwapSIMArgs{"a", owner.IMSI}, declined("imsi_taken", &SwapSIMReply{}))
}

func TestV5KeepsGoingWhatV6Began(t *testing.T) {
	s := newStory(t, "v3", "v7")
	s.do(&TopupArgs{"a", 4e6}, &SubscribeArgs{"a", "text-month", noon + day}, &SwapSIMArgs{"a", "001001"})
	s.activate("v5")
	s.wait(2 * day)
	s.ok(call("initial", 0, "imsi:001001", ""), granted(0, 1e6, Grant{Units: 1}))
	s.expect(call("initial", 1, "a", "001002"), unknownSIM)
	s.do(&TopupArgs{"b", 1})
	s.same(s.account("a").Plan, "")
	s.activate("v6")
	a := s.account("a")
	s.same([]int64{a.Renews, a.Dormant, s.account("b").Dormant}, []int64{noon + 31*day, noon + 367*day + 12*hour, 0})
}

func TestAnOldSIMStaysUntilTheDateOfItsLastReport(t *testing.T) {
	s := newStory(t, "v3", "v6")
	s.do(&ProvisionArgs{First: 1, Count: 1})
	old := s.account("1").IMSI
	s.do(call("initial", 0, "imsi:"+old, ""), &SwapSIMArgs{"1", "001001"})
	s.wait(hour - 10)
	s.do(dated(s.now+100, call("update", 1, "imsi:"+old, "")))
	s.wait(100)
	s.expect(&SwapSIMArgs{"a", old}, declined("imsi_taken", &SwapSIMReply{}))
	s.wait(1)
	s.do(&SwapSIMArgs{"a", old})
}

func TestTheTimersOfAnAccountAndASIMWithOneKeyRunInOrderOfTime(t *testing.T) {
	const key = "001011"
	s := newStory(t, "v3", "v6")
	s.do(&OpenArgs{key}, &SubscribeArgs{key, "text-month", noon + 60}, &SwapSIMArgs{"a", key}, &SwapSIMArgs{"a", "001012"})
	var steps []string
	s.ledger.Publish = func(l Line) {
		if l.Key == key && l.Event == "" {
			steps = append(steps, l.Step)
		}
	}
	s.wait(31 * day)
	s.same(steps, []string{"timer:renew", "timer:forget", "timer:renew"})
}
