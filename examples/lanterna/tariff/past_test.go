package tariff_test

import (
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"example.com/rulebook/examples/lanterna/tariff"
	"example.com/rulebook/sdk/sdktest"
)

// Accounts that run more requests than they can know by name.

// bustle has an account run, and forget, events and sessions of the present second.
func (n *network) bustle() {
	for i := range uint64(eventsKnown + 1) {
		session := uint64(n.now)<<16 + i
		n.send(n.request("event", session, 0, octets(0, 1))).OK(nil)
		n.send(n.request("initial", session, 0)).OK(nil)
		n.send(n.request("termination", session, 1)).OK(nil)
	}
}

// aSecondEach returns an event, a call and a stray report, each request of which uses one second.
func (n *network) aSecondEach(session uint64) []tariff.CreditRequest {
	return []tariff.CreditRequest{
		n.request("event", session, 0, seconds(0, 1)), n.request("update", 1<<20+session, 1, seconds(1, 0)),
		n.request("initial", session, 0, seconds(1, 0)), n.request("termination", session, 1, seconds(1, 0)),
	}
}

func TestWhatWasStoredInAnOutageIsChargedOnceOnABusyAccount(t *testing.T) {
	n := newNetwork(t)
	var stored []tariff.CreditRequest
	for second := range uint64(200) {
		if n.wait(time.Second); second < 6 || second >= 194 {
			n.bustle()
		} else {
			stored = append(stored, n.aSecondEach(second)...)
		}
	}
	n.wait(10 * time.Minute)
	for _, r := range stored {
		n.send(r).OK(nil)
	}
	for _, r := range stored {
		n.send(r)
	}
	if got := ada(n.Book).VoiceUsed; got != int64(len(stored)) {
		t.Errorf("%d s were charged as %d", len(stored), got)
	}
}

func TestAFastClockStopsNothingOnABusyAccountUnderANewName(t *testing.T) {
	n := newNetwork(t)
	for session := range uint64(6) {
		for _, r := range n.aSecondEach(session) {
			r.Made += 3600
			n.CallAs("before", "credit_control", r).OK(nil)
		}
	}
	for range 3 {
		n.wait(time.Second)
		n.send(n.request("initial", uint64(n.now), 0)).OK(nil)
		n.wait(time.Second)
		n.bustle()
	}
}

func TestASuccessorIsNoOtherCaller(t *testing.T) {
	n := newNetwork(t)
	n.bustle()
	for _, r := range n.aSecondEach(1) {
		n.CallAs("dev-2", "credit_control", r).Declined("too_late")
		n.CallAs("dev+2", "credit_control", r).OK(nil)
	}
}

// This is the limit of any bounded memory.
func TestALateRequestDatedAmongForgottenOnesIsRefusedAndChargesNothing(t *testing.T) {
	n := newNetwork(t)
	stored := n.aSecondEach(1)
	n.bustle()
	n.wait(5 * time.Minute)
	for _, r := range stored {
		n.send(r).Declined("too_late")
	}
}

func TestAnUndatedEventIsKnownForADayAnd256Others(t *testing.T) {
	for _, c := range []struct {
		wait          time.Duration
		others, times uint64
	}{{day - time.Second, eventsKnown - 2, 1}, {day, 16, 2}, {time.Hour, eventsKnown - 1, 2}} {
		n := newNetwork(t)
		n.undated = true
		event := n.request("event", 1, 0, oneText)
		n.send(event).OK(nil)
		n.browse(c.others)
		n.wait(c.wait)
		n.send(n.request("event", 2, 0, octets(0, 1))).OK(nil)
		if n.send(event); uint64(ada(n.Book).SMSUsed) != c.times {
			t.Errorf("%+v: it was charged %d times", c, ada(n.Book).SMSUsed)
		}
	}
}

func TestAnEventThatLackedCreditIsNeverChargedAndIsNoActivity(t *testing.T) {
	n := &network{Book: withAda(t, "v6", 1), now: start}
	due := n.Due("dormant", "ada")
	n.wait(9 * day)
	event := n.request("event", 1, 0, oneText)
	n.send(event).OK(tariff.Credit{Grants: []tariff.Grant{{Refusal: "insufficient_funds"}}, Balance: 1})
	if got := n.Due("dormant", "ada"); got != due {
		t.Errorf("the expiry moved from %v to %v", due, got)
	}
	n.Call("topup", tariff.Payment{Account: "ada", Amount: 1_000_000}).OK(nil)
	n.CallAs("another", "credit_control", event).Declined("insufficient_funds")
	n.wait(2 * day)
	n.bustle()
	n.send(event).Declined("too_late")
}

// Requests and their copies come in any order, from clocks that differ, while the name or the release changes. Receipts last as a gateway has them last.
func TestNoDatedRequestIsChargedTwiceWhateverIsForgotten(t *testing.T) {
	for seed := range many[uint64](6, 2) {
		random := rand.New(rand.NewPCG(seed, 2))
		releases, callers := []string{"../v1"}, []string{"one", "two", "three"}
		if seed%2 == 1 {
			old, older := filepath.Join(release140(t), "v1"), filepath.Join(pick(int(seed/2), release130(t), release120(t)), "v1")
			releases, callers = []string{old, older, old, pick(int(seed/4), old, older)}, callers[:1]
		}
		if seed == 4 {
			releases = slices.Repeat([]string{filepath.Join(release140(t), "v1")}, 4)
		}
		if len(releases) > 1 {
			releases = append(releases, slices.Repeat([]string{"../from140/v1"}, 5)...)
		}
		n := networkUnder(t, releases[0])
		var requests []tariff.CreditRequest
		keptUntil, charged := map[[2]int]int64{}, map[int]bool{}
		for turn := range 9 {
			n.Upgrade(releases[turn%len(releases)], sdktest.KeepOld())
			for range []int{1200, 3, 500, 100}[(turn+int(seed/2)*2)%4] {
				n.wait(time.Duration(random.IntN(10)/9) * time.Second)
				if len(requests) == 0 || random.IntN(8) == 0 {
					for _, r := range n.aSecondEach(uint64(len(requests))) {
						r.Made = uint32(n.now + []int64{0, 0, 0, 0, 0, -20, -400, 90}[random.IntN(8)])
						requests = append(requests, r)
					}
				}
				i, caller := len(requests)-1-random.IntN(min(len(requests), 8<<(random.IntN(3)/2*20))), turn%len(callers)
				if n.now < keptUntil[[2]int{i, caller}] {
					continue
				}
				keptUntil[[2]int{i, caller}] = max(n.now, int64(requests[i].Made)) + 300
				var reply struct{ Charged int64 }
				if n.CallAs(callers[caller], "credit_control", requests[i]).Reply.Decode(&reply); reply.Charged == 0 {
					continue
				}
				if charged[i] {
					t.Fatalf("seed %d: %+v was charged twice", seed, requests[i])
				}
				charged[i] = true
			}
		}
		if len(charged) < 4*eventsKnown {
			t.Errorf("seed %d: only %d requests were charged", seed, len(charged))
		}
	}
}
