package tariff_test

import (
	"flag"
	"math"
	"math/rand/v2"
	"path/filepath"
	"testing"
	"time"

	"example.com/rulebook/examples/lanterna/tariff"
	"example.com/rulebook/sdk/sdktest"
)

// A request that runs out of fuel loses its usage. So this searches for the costliest one, on the fullest account that there can be.

var fuelTries = flag.Int("fuel-tries", 20, "how many changes to try in the search for the costliest request")

// A trial is an account and a request. Each field chooses one of the values that its use lists, so any number will do.
type trial struct {
	Upgrade, Bundles, Holds, Layout, Usages, Empty, Wait, Spare int        // the account
	Release, Scope                                              int        // which rules filled it, and whether its grants are to services or groups
	Kind, Number, Session, Zone, Split                          int        // the request
	Entries                                                     [2]entries // before the split, and after it
}

type entries struct{ Names, Scope, Service, Used, Want int }

// costliest is within a hundredth of the best that long searches found, on an account of either release.
// Its entries draw on all the session's grants, and renew 32.
var costliest = trial{Upgrade: 1, Bundles: 2, Layout: 2, Split: 3, Entries: [2]entries{{}, {Service: 2}}}

func pick[T any](choice int, values ...T) T { return values[choice%len(values)] }

// changed returns a trial with a few other choices.
func (c trial) changed(random *rand.Rand) trial {
	choices := []*int{&c.Upgrade, &c.Bundles, &c.Holds, &c.Layout, &c.Usages, &c.Empty, &c.Wait, &c.Spare, &c.Release, &c.Scope, &c.Kind, &c.Number, &c.Session, &c.Zone, &c.Split}
	for i := range c.Entries {
		e := &c.Entries[i]
		choices = append(choices, &e.Names, &e.Scope, &e.Service, &e.Used, &e.Want)
	}
	for range 1 + random.IntN(4) {
		*choices[random.IntN(len(choices))] = random.IntN(60)
	}
	return c
}

func TestNoRequestRunsOutOfFuel(t *testing.T) {
	random := rand.New(rand.NewPCG(uint64(*fuelTries), 0))
	best, most := costliest, costliest.fuel(t)
	next := costliest
	next.Release = 1
	for range 1 + many(*fuelTries, 2) {
		if fuel := next.fuel(t); fuel >= most {
			best, most = next, fuel
		}
		next = best.changed(random)
	}
	t.Logf("%+v took %d fuel", best, most)
	if most > 950_000 {
		t.Error("that leaves under a twentieth to spare")
	}
}

// Each entry may mean any grant, and takes the rest of a kilobyte from one and its bought units from another.
func TestARequestOfVagueReportsHasFuelToSpare(t *testing.T) {
	for used := range 2 {
		c := costliest
		c.Bundles, c.Entries[0] = 0, entries{Scope: 4, Used: used}
		if fuel := c.fuel(t); fuel > 950_000 {
			t.Errorf("%+v took %d fuel", c, fuel)
		}
	}
}

func TestTheCostliestRequestRunsUnderANewNameAndAfterTheConversion(t *testing.T) {
	for before, after := range map[string]string{"../v6": "../v7", filepath.Join(release140(t), "v6"): "../from140/v6"} {
		book := sdktest.Start(t, before)
		book.Call("provision", `{"first": 1, "count": 1, "pooled_every": 1}`).OK(nil)
		costliest.buyBundles(book)
		costliest.fill(book)
		book.Upgrade(after, sdktest.Force())
		r := costliest.request()
		r.Made++
		t.Log("it took", book.CallAs("another", "credit_control", r).OK(nil).Fuel)
	}
}

func TestTheCostliestRequestRunsDuringABacklog(t *testing.T) {
	book := sdktest.Start(t, "../v4")
	book.Call("provision", `{"first": 1, "count": 1, "pooled_every": 1}`).OK(nil)
	costliest.buyBundles(book)
	costliest.fill(book)
	late := wideRequest("event", 5000, 0, wideEntry(0, 0, 1))
	late.Made = uint32(book.Now().Unix() - 300)
	book.Call("credit_control", late).OK(nil)
	if err := book.Activate("../v5"); err != nil {
		t.Fatal(err)
	}
	t.Log("it took", book.Call("credit_control", costliest.request()).OK(nil).Fuel)
}

// The request also finds a full backlog, converts the record, comes under a new name, and is looked for among all the notes.
func TestTheCostliestRequestRunsWithEveryBurdenAtOnce(t *testing.T) {
	moved := costliest.request()
	moved.Number, moved.Services[tariff.MaxServices-1] = 1<<31+65, tariff.ServiceUse{Service: "data", Part: uint64(tariff.MovedZone) << 32}
	for name, r := range map[string]tariff.CreditRequest{"whole": costliest.request(), "usage alone": recountedUsage(), "overtaken": moved} {
		book := sdktest.Start(t, "../v4")
		book.Call("provision", `{"first": 1, "count": 1, "pooled_every": 1}`).OK(nil)
		costliest.buyBundles(book)
		costliest.fill(book)
		for session := range uint64(2048) {
			late := wideRequest("event", 5000+session, 0, wideEntry(0, 0, 1))
			late.Made = uint32(book.Now().Unix() - 300)
			book.Call("credit_control", late).OK(nil)
		}
		for number := range uint32(270) { // These put the request's date in a span.
			other := wideRequest("update", 200, 1+number)
			other.Made += 2 * min(1+number/3, 4)
			book.Call("credit_control", other).OK(nil)
		}
		if err := book.Activate("../v5"); err != nil {
			t.Fatal(err)
		}
		r.Made += 2
		t.Log(name, "took", book.CallAs("another", "credit_control", r).OK(nil).Fuel)
	}
}

func TestARequestOf64EntriesHasFuelToSpare(t *testing.T) {
	for _, scope := range []int{0, 1} {
		book := sdktest.Start(t, "../v5")
		book.Call("provision", `{"first": 1, "count": 1, "pooled_every": 1}`).OK(nil)
		c := trial{Scope: scope, Entries: [2]entries{{Scope: scope}, {Scope: 2 * scope}}}
		c.fill(book)
		r := c.request()
		r.Services, r.Former = r.Services[:64], nil
		if fuel := book.Call("credit_control", r).OK(nil).Fuel; fuel > 700_000 {
			t.Errorf("%+v took %d fuel", c, fuel)
		}
	}
}

// The gateway sends this after out_of_fuel.
func TestUsageAloneHasFuelToSpareThoughEveryEntryIsRecounted(t *testing.T) {
	book := sdktest.Start(t, "../v6")
	book.Call("provision", `{"first": 1, "count": 1, "pooled_every": 1}`).OK(nil)
	costliest.buyBundles(book)
	costliest.fill(book)
	if fuel := book.Call("credit_control", recountedUsage()).OK(nil).Fuel; fuel > 900_000 {
		t.Errorf("it took %d fuel", fuel)
	}
}

// recountedUsage is the costliest request with no wants, in units that none of its grants has.
func recountedUsage() tariff.CreditRequest {
	r := costliest.request()
	for i := range r.Services {
		e := &r.Services[i]
		e.Service, e.Want, e.Others = "voice", 0, []tariff.Count{{Service: "sms", Used: 1}, {Service: "data", Used: 1001}}
	}
	return r
}

// wideRequest has numbers that take the most bytes, as a gateway's hashes do.
func wideRequest(kind string, session uint64, number uint32, entries ...tariff.ServiceUse) tariff.CreditRequest {
	return tariff.CreditRequest{
		Account: "1", Kind: kind, Session: math.MaxUint64 - session, Number: 1<<31 + number, Services: entries, Made: math.MaxUint32 - 9999, Kept: 3600,
	}
}

// scoped makes an entry name one service, a group of its own, a service or a list in that group, or nothing at all.
func scoped(scope int, e tariff.ServiceUse) tariff.ServiceUse {
	switch scope % 5 {
	case 0:
	case 4:
		e.Group, e.Part = 0, 0
	default:
		e.Group, e.Part = uint32(e.Part), pick(scope%5, 0, 0, e.Part, math.MaxUint64)
	}
	return e
}

// widest is the most grants that a session can hold. Release 1.2.0 allowed more for five minutes after a request with no `kept`.
func (c trial) widest() int { return pick(c.Release, 32, 64) }

func wideEntry(service int, used, want int64) tariff.ServiceUse {
	return tariff.ServiceUse{Group: math.MaxUint32, Part: single(math.MaxUint32 - uint64(service)), Service: "data", Used: used, Want: want}
}

// fuel runs the request as the first to touch the record after an upgrade, so it may also have to convert it.
func (c trial) fuel(t *testing.T) (fuel int64) {
	t.Run("", func(t *testing.T) { // which frees the book
		versions := pick(c.Upgrade, [2]string{"v2", "v3"}, [2]string{"v4", "v5"}, [2]string{"v1", "v2"}, [2]string{"v3", "v4"})
		folder, next := "..", "../"+versions[1]
		if c.widest() > 32 {
			folder, next = release120(t), "../from140/"+versions[0]
		}
		book := sdktest.Start(t, filepath.Join(folder, versions[0]))
		book.Call("provision", `{"first": 1, "count": 1, "pooled_every": 1}`).OK(nil)
		c.buyBundles(book)
		c.fill(book)
		if c.widest() > 32 { // Release 1.4.0's rules come between, and give the account a past.
			book.Upgrade(filepath.Join(release140(t), versions[0]), sdktest.Force())
			book.Call("credit_control", wideRequest("update", 1, 999)).OK(nil)
		}
		book.Advance(pick(c.Wait, 0, 200*time.Second, 250*time.Second, 300*time.Second))
		if err := book.Activate(next, sdktest.Force()); err != nil {
			t.Fatal(err)
		}
		answer := book.Call("credit_control", c.request())
		if answer.Outcome != "ok" && answer.Outcome != "declined" {
			t.Fatalf("%+v %s: %s %s", c, answer.Outcome, answer.Reason, answer.Detail)
		}
		book.Call("account", `{"account": "1"}`).OK(nil)
		fuel = answer.Fuel
	})
	return fuel
}

// buyBundles may leave every offer in the rollover too, and the monthly ones about to expire.
func (c trial) buyBundles(book *sdktest.Book) {
	for _, wait := range pick(c.Bundles, nil, []time.Duration{0}, []time.Duration{30 * day, 0}, []time.Duration{30 * day, 30*day - 401*time.Second}) {
		for _, offer := range []string{"data-day", "data-week", "data-month", "talk-month", "text-month"} {
			book.Call("buy", tariff.Order{Account: "1", Offer: offer})
		}
		book.Advance(wait)
	}
}

// fill gives account 1, or each of these, all the sessions and events that it may have.
// Its sessions hold all the grants that they may, but session 0 may have fewer.
func (c trial) fill(book *sdktest.Book, accounts ...string) {
	if len(accounts) == 0 {
		accounts = []string{"1"}
	}
	send := func(r tariff.CreditRequest) {
		for _, r.Account = range accounts {
			book.Call("credit_control", r).OK(nil)
		}
	}
	for session := range uint64(256) { // Each leaves a note when it is forgotten.
		send(wideRequest("initial", 3000+session, 0))
		send(wideRequest("termination", 3000+session, 1))
	}
	for session := range uint64(128) {
		send(wideRequest("initial", 2000+session, 0))
	}
	book.Advance(300 * time.Second)
	for i := range uint64(260) {
		send(wideRequest("initial", 259-i, 0))
		if i < 4 {
			send(wideRequest("termination", 259-i, 65))
		}
	}
	each := c.widest()
	sessions := 256 / each
	if each > 32 {
		send(undated(wideRequest("update", 100, 1)))
	}
	for i := range 256 {
		if i == 128 {
			book.Advance(100 * time.Second)
		}
		place := pick(c.Layout, [2]int{i / each, i % each}, [2]int{sessions - 1 - i/each, i % each}, [2]int{i % sessions, i / sessions})
		session, service := uint64(place[0]), place[1]
		entry := scoped(c.Scope%2, wideEntry(service, 0, 1e9))
		if session > 0 || service < pick(c.Holds, each, each-1, 16, 1, 0) {
			send(wideRequest("update", session, uint32(66+service), entry))
		}
	}
	send(wideRequest("update", 0, uint32(66+each), wideEntry(999, pick(c.Spare, int64(1), 0), 0)))
	for session := range uint64(16 + 256 + 8) {
		event := wideRequest("event", 1000+session, 0, wideEntry(0, 0, 1))
		event.Made -= uint32(session)
		send(event)
	}
	for id := range pick(c.Usages, uint64(64), 0) {
		for _, account := range accounts {
			book.Call("usage", tariff.Report{Account: account, ID: math.MaxUint64 - id, Service: "data", Want: 1e5}).OK(nil)
		}
	}
	for range pick(c.Empty, 0, 7) {
		book.Call("usage", tariff.Report{Account: "1", Service: "sms", Zone: "world", Used: 800_000}).OK(nil)
	}
}

// request is the newest of its session, or repeats the last, or was overtaken by all that got grants.
func (c trial) request() tariff.CreditRequest {
	last := uint32(66 + c.widest())
	session := pick(c.Session, uint64(0), 255, 999, 1031)
	r := wideRequest(pick(c.Kind, "update", "termination", "initial", "event"), session, pick(c.Number, last+1, last+2, last, 65, 0))
	r.Zone, r.Former = pick(c.Zone, "europe", "", "world"), make([]uint32, tariff.MaxServices)
	for i := range tariff.MaxServices {
		e := c.Entries[min(1, i/pick(c.Split, c.widest(), 16, 172, 203))]
		entry := wideEntry(pick(e.Names, i%c.widest(), i, c.widest()+i, 0), pick(e.Used, int64(1001), 1e9, 1e12, 1, 0), pick(e.Want, int64(1000), 1e9, 0))
		entry.Service = pick(e.Service, "data", "voice", "sms", "fax")
		r.Services = append(r.Services, scoped(e.Scope, entry))
	}
	return r
}
