package sim

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/replica"
)

const shortestSpell = 50 * time.Millisecond

// starve stops a host for three quarters of the time, in spells of 50 to 400 ms.
func (w *world) starve(h *host) {
	spell := shortestSpell + w.upTo(350*time.Millisecond)
	h.pausedUntil = w.now + spell
	w.after(spell*4/3, func() { w.starve(h) })
}

// deafen has a host and the leader miss each other's packets in one second of every two, whoever leads.
func (w *world) deafen(h *host) {
	w.censor = func(p *replica.Packet) bool {
		return 1<<p.To|1<<p.From != 1<<h.voter|1<<w.lastLeader || w.now/time.Second%2 == 0
	}
}

func TestAStarvedFollowerNeitherMovesTheLeadNorHoldsUpCalls(t *testing.T) {
	t.Parallel()
	for seed, voters := range []int{7, 7, 3} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := newWorld(rules(t), rand.New(rand.NewPCG(uint64(seed), 1)), voters, tracer())
			w.weather = fairWeather
			err := w.play(replica.DefaultSizes(), func() {
				w.call("open", args{Amount: accounts}, func() {})
				w.runFor(3 * time.Second)
				leader, terms := w.machines[w.lastLeader], len(w.leaders)
				starved := w.machines[3+3*seed%6] // at the farthest site
				w.starve(starved)
				w.runFor(2 * time.Second)
				w.deafen(starved)

				var answers int
				var longest time.Duration
				w.every(10*time.Millisecond, func() {
					sent := w.now
					leader.boot.replica.Submit(w.newCall("balance", args{From: "1"}).Append(nil), func(_ machine.Receipt, err error) {
						if longest = max(longest, w.now-sent); err == nil {
							answers++
						}
					})
				})
				w.runFor(10 * time.Second)
				if elections := len(w.leaders) - terms; elections > 0 || answers < 990 || longest > shortestSpell/2 {
					t.Errorf("%d voters held %d elections, and answered %d calls of 1000, the slowest in %v", voters, elections, answers, longest)
				}
			})
			if err != nil {
				t.Fatal(err)
			}
		})
	}
}
