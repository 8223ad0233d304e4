package tariff_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"example.com/rulebook/examples/lanterna/tariff"
)

// Requests of more sessions than an account remembers arrive in any order, and again once their receipts have gone.
func TestDatedRequestsInAnyOrderAreChargedAtMostOnce(t *testing.T) {
	for seed := range uint64(90) {
		random, n := rand.New(rand.NewPCG(seed, 1)), newNetwork(t)
		var requests []tariff.CreditRequest
		for session := range uint64(7) {
			for number, kind := range []string{"initial", "update", "update", "termination"} {
				requests = append(requests, n.request(kind, session, uint32(number), seconds(int64(min(number, 1)), 1)))
				n.wait(time.Duration(random.IntN(2)) * time.Second)
			}
		}
		if seed >= 30 {
			n.wait(time.Hour) // so that no trace stays
		}
		keptUntil, charged := make([]int64, len(requests)), make([]int64, len(requests))
		var total int64
		for step := range 150 {
			if step%30 == 29 {
				n.wait(time.Duration(100+random.IntN(210)) * time.Second)
			}
			i := random.IntN(len(requests))
			if n.now < keptUntil[i] {
				continue
			}
			n.send(requests[i])
			used := ada(n.Book).VoiceUsed
			keptUntil[i], charged[i], total = n.now+300, charged[i]+used-total, used
			if charged[i] > 1 {
				t.Fatalf("seed %d: request %d of session %d was charged twice", seed, requests[i].Number, requests[i].Session)
			}
		}
		if total == 0 {
			t.Errorf("seed %d: nothing was charged", seed)
		}
	}
}
