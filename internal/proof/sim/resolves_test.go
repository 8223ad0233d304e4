//go:build long

package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/machine"
)

// TestResolves disturbs a resolve at random, while wrong hosts are mended, so that they may agree among themselves.
// Whichever result wins, the disputed payment must get only that one, and the cluster must serve again.
func TestResolves(t *testing.T) { search(t, runResolves) }

func runResolves(rules *Rules, seed uint64, trace io.Writer) (Stats, error) {
	voters := []int{3, 3, 5, 7}[seed%4]
	s := &story{world: newWorld(rules, rand.New(rand.NewPCG(seed, 0)), voters, trace)}
	err := s.open(func() {
		s.say("upgrade 2")
		s.say("wait 100ms")
		s.say("snapshot all")
		s.each(func(h *host) { // no two agree of three, and no majority of more
			h.miscomputes, h.mayHalt, h.programs.instead = true, true, []int{0, 4, 1}[h.voter%3]
		})
		s.say("send via r3")
		s.say(`until all say "no majority gets the same results"`)
		s.say("wait 5s")
		d := dispute{story: s, index: s.machines[1].boot.replica.Status().Index}
		d.ask()
		d.resolve(s.anyHost())
		for range 1 + s.rng.IntN(14) {
			s.runFor(s.upTo(pick(s.world, 20*time.Millisecond, 200*time.Millisecond, 3*time.Second)))
			d.disturb()
		}
		d.recover()
	})
	return s.stats, err
}

func (s *story) say(format string, args ...any) {
	text := fmt.Sprintf(format, args...)
	s.note("story", text)
	s.do(text)
}

type dispute struct {
	*story
	index uint64 // the last command that all agreed on
	shown bool   // a replica has gone beyond that
}

// ask keeps sending the disputed payment to every replica.
func (d *dispute) ask() {
	r := d.requests[len(d.requests)-1]
	d.every(30*time.Millisecond, func() {
		if b := d.anyHost().boot; b != nil {
			b.on(0, func() {
				b.replica.Submit(r.Append(nil), func(receipt machine.Receipt, err error) {
					if err == nil {
						d.record(r, receipt)
					}
				})
			})
		}
	})
}

// resolve accepts a loss only while there is nothing to lose.
func (d *dispute) resolve(h *host) (done bool) {
	d.look()
	if done = h.boot != nil && h.boot.replica.Resolve(!d.shown) == nil; done {
		d.note("resolved", h.name())
	}
	return done
}

func (d *dispute) look() {
	d.each(func(h *host) {
		d.shown = d.shown || h.disk.meta.Command > d.index || h.boot != nil && d.checkStatus(h).Index > d.index
	})
}

func (d *dispute) disturb() {
	d.look()
	names := []string{d.anyHost().name()}
	d.each(func(h *host) {
		if d.chance(.3) && !slices.Contains(names, h.name()) {
			names = append(names, h.name())
		}
	})
	switch verb := pick(d.world, "resolve", "mend", "mend", "restart", "relaunch", "relaunch", "stop", "start", "start", "part", "deafen", "heal", "no-room", "make-room",
		"drop attestations to", "drop attestations from", "drop reports from", "drop reports to"); verb {
	case "resolve":
		d.resolve(d.anyHost())
	default:
		d.say("%s %s", verb, strings.Join(names, " "))
	}
}

// rivalHistory is the status after two orders that knew nothing of each other, and a power cut.
var rivalHistory = regexp.MustCompile(`the history of (.+) contradicts the one`)

// recover does what the statuses ask for.
func (d *dispute) recover() {
	d.look()
	d.say("heal")
	d.say("make-room all")
	d.say("mend all")
	d.say("start all")
	serving := func() (all bool) {
		all = true
		d.each(func(h *host) { all = all && d.checkStatus(h).State == status.Serving })
		return all
	}
	wiped := false
	for try := 0; !d.runUntil(15*time.Second, serving); try++ {
		if try == 3 {
			d.say(`until all say within 0s "serving"`)
		}
		d.look()
		d.each(func(h *host) {
			s := d.checkStatus(h)
			if s.State == status.Halted {
				d.say("relaunch %s", h.name())
			} else if rivals := rivalHistory.FindStringSubmatch(s.Reason); rivals != nil && !wiped {
				wiped = true
				d.say("wipe %s", strings.ReplaceAll(rivals[1], ",", ""))
			}
		})
		d.runFor(time.Second)
		for _, h := range d.machines[1:] {
			if d.resolve(h) {
				break
			}
		}
	}
	d.say("ask-again")
	d.each(func(h *host) { d.say("resend %s", h.name()) })
}
