package model

import (
	"math/rand/v2"
	"reflect"
	"runtime"
	"strconv"
	"testing"
	"time"
)

func randomArgs(r *rand.Rand, accounts int) Args {
	name := strconv.Itoa(r.IntN(accounts))
	service := [...]string{"voice", "sms", "data"}[r.IntN(3)]
	zone := [...]string{"", "home", "europe", "world"}[r.IntN(4)]
	switch r.IntN(10) {
	case 0:
		return &TopupArgs{name, r.Int64N(20e6)}
	case 1:
		return &ChargeArgs{name, service, r.Int64N(60), zone}
	case 2:
		return &BuyArgs{name, offers[r.IntN(len(offers))].name}
	case 3:
		return &TransferArgs{name, strconv.Itoa(r.IntN(accounts)), r.Int64N(5e6)}
	case 4:
		return &RefundArgs{name, r.Int64N(1e6)}
	}
	return &UsageArgs{name, r.Uint64N(8), service, r.Int64N(60), r.Int64N(60), zone}
}

// One ledger has every account rewritten at each activation. The other must never differ.
func TestLazinessIsInvisibleAndMoneyIsConserved(t *testing.T) {
	const accounts = 640
	r := rand.New(rand.NewPCG(1, 2))
	lazy, eager := &story{t, New(), noon}, &story{t, New(), noon}
	var audit Audit
	for _, label := range []string{"v1", "v2-bad", "v3", "v4", "v3", "v5-bad", "v5"} {
		lazy.activate(label)
		eager.activate(label)
		for name := range eager.ledger.Names() {
			var a account
			eager.ledger.load(name, &a)
			eager.ledger.store(name, &a)
		}
		for i := range 1000 {
			lazy.now += r.Int64N(2000)
			eager.now = lazy.now
			args := randomArgs(r, accounts)
			if i%200 == 0 {
				args = &ProvisionArgs{r.Uint64N(accounts), 32, 9, 200_000, 10}
			}
			answer := lazy.apply(args)
			if other := eager.apply(args); !answer.Equal(other) {
				t.Fatalf("%+v: %v, but %v when eager", args, answer, other)
			}
			audit.Answer(answer)
		}
		if !lazy.ledger.Equal(eager.ledger) {
			t.Fatalf("the ledgers differ under %s", label)
		}
	}
	for name := range lazy.ledger.Names() {
		if err := audit.Account(lazy.account(name)); err != nil {
			t.Error(name, err)
		}
	}
	for _, err := range []error{audit.Check(), audit.CheckAnswers()} {
		if err != nil {
			t.Error(err)
		}
	}
}

func TestAuditFindsLostMoney(t *testing.T) {
	var audit Audit
	if audit.Account(&AccountReply{Credited: 5, Sent: 1, Balance: 3, BalanceFraction: 999}) == nil {
		t.Error("a lost billionth passed")
	}
	if audit.Check() == nil {
		t.Error("a transfer that never arrived passed")
	}
	if audit.CheckAnswers() == nil {
		t.Error("a top-up that nobody made passed")
	}
}

func TestAClonePartsWays(t *testing.T) {
	s := newStory(t)
	s.do(&TopupArgs{"a", 1e6}, &ProvisionArgs{First: 1, Count: 1})
	for _, name := range []string{"a", "1", "1"} {
		s.do(&UsageArgs{name, 1, "data", 0, 5, ""}, &UsageArgs{name, 2, "data", 0, 5, ""})
		original, before := &story{t, s.ledger, noon}, s.account(name)
		s.ledger = s.ledger.Clone()
		s.same(s.ledger.Equal(original.ledger), true)
		s.do(&UsageArgs{name, 1, "data", 0, 6, ""})
		s.same(s.ledger.Equal(original.ledger), false)
		s.same(original.account(name), before)
	}
}

func TestVersions(t *testing.T) {
	for _, label := range []string{"", "v0", "v8", "v11", "bad", "v1-good"} {
		if _, err := ParseVersion(label); err == nil {
			t.Errorf("%q was accepted", label)
		}
	}
	s := newStory(t, "v4-bad")
	for _, l := range []*Ledger{s.ledger, New()} {
		for _, v := range []Version{{}, {Number: 8}} {
			if l.Activate(v, time.Time{}) == nil {
				t.Errorf("%v was activated", v)
			}
		}
	}
	if s.ledger.Activate(Version{Number: 2}, time.Time{}) == nil || New().Activate(Version{Number: 5}, time.Time{}) == nil {
		t.Error("a layout was undone or skipped")
	}
	s.same(s.ledger.Version().String(), "v4-bad")
}

func BenchmarkApply(b *testing.B) {
	const accounts = 30_000_000
	l, at := New(), time.Unix(noon, 0)
	for first := uint64(0); first < accounts; first += 32 {
		l.Apply(at, &ProvisionArgs{first, 32, 1, 20_000, 1000})
	}
	if err := l.Activate(Version{Number: 3}, at); err != nil {
		b.Fatal(err)
	}
	r := rand.New(rand.NewPCG(1, 2))
	for b.Loop() {
		l.Apply(at, randomArgs(r, accounts))
	}
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(memory.HeapAlloc)/float64(l.Len()), "B/account")
}

// Every field is spoilt in turn, by reflection, so a new one cannot be forgotten.
func TestAPageGivesBackWhatItWasGiven(t *testing.T) {
	var p page
	var want [pageSize]account
	o, r := &origin{ProvisionArgs{Seed: 5, PooledEvery: 7}, noon, 1}, rand.New(rand.NewPCG(3, 4))
	for n := range uint64(pageSize) {
		p.plant(n, o)
		o.expand(n, &want[n])
	}
	packed := 0
	for range 5000 {
		n := r.Uint64N(pageSize)
		a := &want[n]
		o.expand(n, a)
		a.reservations = make([]reservation, r.IntN(mostPacked+2))
		for range r.IntN(4) {
			spoil(reflect.ValueOf(&a.figures).Elem(), r)
			spoil(reflect.ValueOf(a.reservations), r)
		}
		if p.store(n, a); p.whole == nil || p.whole[n] == nil {
			packed++
		}
		for n := range uint64(pageSize) {
			var got account
			if !p.load(n, &got) || !got.equal(&want[n]) {
				t.Fatalf("account %d is %+v, and was stored as %+v", n, got, want[n])
			}
		}
	}
	if packed < 1000 || packed > 4000 {
		t.Errorf("%d of 5000 accounts were packed, so one form was hardly tried", packed)
	}
}

// spoil changes one number or flag within v.
func spoil(v reflect.Value, r *rand.Rand) {
	switch v.Kind() {
	case reflect.Struct:
		field := v.Field(r.IntN(v.NumField()))
		spoil(reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Elem(), r)
	case reflect.Array, reflect.Slice:
		if v.Len() > 0 {
			spoil(v.Index(r.IntN(v.Len())), r)
		}
	case reflect.Bool:
		v.SetBool(!v.Bool())
	default:
		v.Set(reflect.ValueOf(r.Uint64() >> r.IntN(64)).Convert(v.Type()))
	}
}
