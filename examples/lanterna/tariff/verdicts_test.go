package tariff_test

import (
	"slices"
	"testing"
	"time"

	"example.com/rulebook/examples/lanterna/tariff"
)

func TestARepeatIsNeverToldThatARefusedEntryWasCharged(t *testing.T) {
	for _, before := range []int{29, 31, 100} {
		n := newNetwork(t)
		n.send(n.request("initial", 7, 0)).OK(nil)
		tooMuch := n.request("update", 7, 1, append(slices.Repeat([]tariff.ServiceUse{octets(0, 0)}, before), seconds(960, 0))...)
		n.send(tooMuch).OK(nil)
		n.wait(6 * time.Minute) // after which a new request could report as much
		n.send(tooMuch).Declined("too_late")
		n.send(n.request("update", 7, 2)).OK(nil)
		n.send(tooMuch).Declined("too_late")
	}
}

func TestAReportWithItsOwnCountIsNotChargedInAnotherGroupsUnit(t *testing.T) {
	n := newNetwork(t)
	n.send(n.request("initial", 7, 0, seconds(0, 300))).OK(nil)
	n.send(n.request("update", 7, 1, tariff.ServiceUse{Service: "data", Used: 2e6, Others: []tariff.Count{{Service: "voice", Used: 5}}})).OK(nil)
	if a := ada(n.Book); a.DataUsed != 2000 || a.VoiceUsed != 0 {
		t.Errorf("%d kB and %d s were charged", a.DataUsed, a.VoiceUsed)
	}
}
