package tariff_test

import (
	"path/filepath"
	"testing"
	"time"

	"example.com/rulebook/examples/lanterna/tariff"
)

// Calls that one node stores through an outage, while another reports on a data session.

// outage returns the requests of a call every 10 minutes. Every third has lost its initial request.
func outage(n *network, calls uint64) (stored []tariff.CreditRequest) {
	n.send(n.request("initial", 1, 0, octets(0, 1000))).OK(nil)
	for i := range uint32(calls * 4) {
		n.wait(100 * time.Second)
		if call := uint64(100 + i); i%4 == 0 {
			if call%3 != 0 {
				stored = append(stored, n.request("initial", call, 0, seconds(0, 30)))
			}
			stored = append(stored, n.request("update", call, 1, seconds(10, 30)), n.request("termination", call, 2, seconds(20, 0)))
		}
		n.wait(50 * time.Second)
		n.send(n.request("update", 1, 1+i, octets(1000, 1000))).OK(nil)
	}
	n.send(n.request("termination", 1, uint32(1+calls*4))).OK(nil)
	return stored
}

func TestCallsThatWereStoredBesideALiveSessionAreChargedOnce(t *testing.T) {
	for _, calls := range []uint64{9, 100} {
		n := newNetwork(t)
		stored := outage(n, calls)
		for _, r := range stored {
			n.send(r).OK(nil)
		}
		for _, wait := range []time.Duration{0, 2 * time.Hour, 2 * day} {
			n.wait(wait)
			for i := range uint64(70) { // These make the account drop what is old.
				n.send(n.request("termination", uint64(n.now)<<8+i, 1, octets(1, 0))).OK(nil)
			}
			for _, r := range stored {
				n.send(r)
			}
			if used := uint64(ada(n.Book).VoiceUsed); used != 30*calls {
				t.Fatalf("after %v, %d calls of 30 s were counted as %d s", wait, calls, used)
			}
		}
	}
}

func TestACallThatRelease140ForgotWithNoNoteIsNotChargedAgain(t *testing.T) {
	n := networkUnder(t, filepath.Join(release140(t), "v1"))
	call := n.request("termination", 7, 1, seconds(30, 0))
	n.send(call).OK(nil)
	n.wait(2 * time.Hour)
	n.send(n.request("initial", 1, 0, octets(0, 1000))).OK(nil)
	convert(n.Book, "v1")
	n.send(call).Declined("too_late")
}
