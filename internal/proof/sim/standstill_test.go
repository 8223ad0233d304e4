package sim

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/replica"
)

// The leader is told that the others have executed nothing more, so its window fills and never opens.
// That stands for any reason why an idle leader orders nothing: it must say so, and hand over.
func TestALeaderThatOrdersNothingSaysSoAndHandsOver(t *testing.T) {
	t.Parallel()
	w := newWorld(rules(t), rand.New(rand.NewPCG(1, 1)), 7, tracer())
	w.weather = fairWeather
	err := w.play(replica.DefaultSizes(), func() {
		w.call("open", args{Amount: accounts}, func() {})
		w.runFor(3 * time.Second)
		leader, mayHandOver := w.machines[w.lastLeader], false
		w.censor = func(p *replica.Packet) bool {
			if p.To == leader.voter {
				p.Attestation.Index = 0
				if p.Note != nil && p.Note.Report != nil { // or it would see that it lags, and hand over for that
					report := *p.Note.Report
					report.Released, report.Busy = 0, 0.8 // a busy cluster has a small window
					p.Note = &replica.Note{Report: &report}
				}
			}
			return mayHandOver || !kinds["hand-overs"](p)
		}
		door := w.machines[leader.voter%7+1]
		w.every(100*time.Millisecond, func() {
			for range 500 {
				door.boot.replica.Submit(w.newCall("balance", args{From: "1"}).Append(nil), func(machine.Receipt, error) {})
			}
		})
		alarmed := func() bool {
			return slices.ContainsFunc(leader.boot.replica.Status().Alarms, func(a string) bool { return strings.Contains(a, "orders none") })
		}
		if !w.runUntil(20*time.Second, alarmed) {
			t.Fatalf("the leader raises no alarm: %+v", leader.boot.replica.Status())
		}
		if mayHandOver = true; !w.runUntil(2*time.Second, func() bool { return w.lastLeader != leader.voter }) {
			t.Error("it keeps the lead")
		}
	})
	if err != nil {
		t.Fatal(err)
	}
}
