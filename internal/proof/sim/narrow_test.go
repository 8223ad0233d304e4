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

// narrowLink leaves a voter's link a share of the width that it has needed for a second. Its packets then queue, without bound.
// The link may begin with a break.
func (w *world) narrowLink(voter int, share float64, broken time.Duration) {
	var bytes float64
	w.censor = func(p *replica.Packet) bool {
		if p.From == voter {
			bytes += float64(len(p.Marshal()))
		}
		return true
	}
	w.runFor(time.Second)
	freeAt := w.now + broken
	w.censor = func(p *replica.Packet) bool {
		if p.From != voter {
			return true
		}
		queued := *p
		freeAt = max(freeAt, w.now) + time.Duration(float64(len(p.Marshal()))/(bytes*share)*float64(time.Second))
		w.after(freeAt-w.now+w.distance(p.From, p.To), func() { w.deliver(queued) })
		return false
	}
}

func TestALeaderOnANarrowLinkSaysSoAndHandsOverForGood(t *testing.T) {
	t.Parallel()
	for _, share := range []float64{0.35, 10.0 / 17, 0.85, 1.5} {
		w := newWorld(rules(t), rand.New(rand.NewPCG(1, 1)), 7, tracer())
		w.weather = fairWeather
		err := w.play(replica.DefaultSizes(), func() {
			w.call("open", args{Amount: accounts}, func() {})
			w.runFor(3 * time.Second)
			leader := w.machines[w.lastLeader]
			door := w.machines[leader.voter%7+1]
			w.every(10*time.Millisecond, func() {
				call := w.newCall("balance", args{From: "1"})
				body := call.call()
				for range 2000 { // which make it malformed, and so cheap to run
					body.Args = append(body.Args, byte(w.upTo(256)))
				}
				call.Body = body
				door.boot.replica.Submit(call.Append(nil), func(machine.Receipt, error) {})
			})
			w.narrowLink(leader.voter, share, 0)
			moved := w.runUntil(2*time.Second, func() bool { return w.lastLeader != leader.voter })
			alarmed := slices.ContainsFunc(leader.boot.replica.Status().Alarms, func(a string) bool { return strings.Contains(a, "too narrow") })
			if narrow := share < 1; moved != narrow || alarmed != narrow {
				t.Errorf("with %.2f of the width that it needs, the leader hands over: %v, and raises an alarm: %v", share, moved, alarmed)
			}
			if moved && w.runUntil(5*time.Second, func() bool { return w.lastLeader == leader.voter }) {
				t.Errorf("with %.2f of the width, it takes the lead back", share)
			}
		})
		if err != nil {
			t.Fatal(err)
		}
	}
}

func TestALinkIsNotBlamedForOtherTroubles(t *testing.T) {
	t.Parallel()
	stutter := func(w *world, stop time.Duration, hosts ...*host) {
		for _, h := range hosts {
			w.after(w.upTo(stop), func() { w.every(stop+20*time.Millisecond, func() { h.pausedUntil = w.now + stop }) })
		}
	}
	for name, trouble := range map[string]func(w *world, leader *host, length time.Duration){
		"a starved leader": func(w *world, leader *host, length time.Duration) { stutter(w, length, leader) },
		"starved followers": func(w *world, leader *host, length time.Duration) {
			stutter(w, length, slices.Concat(w.machines[1:leader.voter], w.machines[leader.voter+1:])...)
		},
		"a starved cluster": func(w *world, _ *host, length time.Duration) { stutter(w, length, w.machines[1:]...) },
		"one break in a link that is wide enough to make up for it": func(w *world, leader *host, length time.Duration) {
			w.narrowLink(leader.voter, 1.5, length)
		},
		"a network that grows slow for all but one voter": func(w *world, leader *host, length time.Duration) {
			began, spared := w.now, leader.voter%7+1
			w.censor = func(p *replica.Packet) bool {
				if queued := *p; p.From != spared && p.To != spared {
					w.after(min((w.now-began)/2, length)+w.distance(p.From, p.To), func() { w.deliver(queued) })
					return false
				}
				return true
			}
		},
		"one break in the link": func(w *world, leader *host, length time.Duration) {
			w.partition(1<<leader.voter, false)
			w.hold = true
			w.after(length, func() { w.partition(0, false) })
		},
	} {
		for _, length := range []time.Duration{90 * time.Millisecond, 150 * time.Millisecond, 220 * time.Millisecond, 400 * time.Millisecond} {
			w := newWorld(rules(t), rand.New(rand.NewPCG(1, 1)), 7, tracer())
			w.weather = fairWeather
			blamed := func(h *host) bool {
				return slices.ContainsFunc(h.boot.replica.Status().Alarms, func(a string) bool { return strings.Contains(a, "too narrow") })
			}
			err := w.play(replica.DefaultSizes(), func() {
				w.runFor(3 * time.Second)
				trouble(w, w.machines[w.lastLeader], length)
				if w.runFor(5 * time.Second); slices.ContainsFunc(w.machines[1:], blamed) {
					t.Errorf("a link is blamed for %s, with stops of %v", name, length)
				}
			})
			if err != nil {
				t.Fatal(err)
			}
		}
	}
}
