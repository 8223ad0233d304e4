//go:build long

package sim

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"example.com/rulebook/internal/machine"
)

// Losing the leader costs under a second, whenever in a change of voters that comes.
func TestLosingTheLeaderInAChangeOfVotersCostsUnderASecond(t *testing.T) {
	const step, changeTakes = 10 * time.Millisecond, 300 * time.Millisecond
	for name, change := range map[string]string{
		"a promotion":          "admit via r2\nwait 1s\npromote r8 via r2",
		"a removal":            "changing\nremove r7 via r2",
		"the leader's removal": "changing\nremove r1 via r2",
	} {
		for _, loss := range []string{"crash r1", "vanish r1", "vanish r1 r4 r7"} {
			t.Run(name+", "+loss, func(t *testing.T) {
				t.Parallel()
				longest, ended := 0, 0
				for after := time.Duration(0); after <= changeTakes; after += step {
					s := &story{world: newWorld(rules(t), rand.New(rand.NewPCG(uint64(after), 3)), 7, tracer())}
					text := fmt.Sprintf("%s\nkeep-paying r3 for 2s\nwait %v\nnote-change\n%s\nwait 3s\nstart all", change, after, loss)
					if err := s.tell(t.Name(), text); err != nil {
						t.Fatalf("after %v, %s: %v", after, s.place, err)
					}
					longest, ended = max(longest, s.stats["longest wait"]), ended+s.stats["the change had ended"]
				}
				if t.Logf("the longest wait was %d ms, and %d losses came after the change", longest, ended); ended == 0 {
					t.Error("no loss came as late as the end of the change")
				}
			})
		}
	}
}

// keepPaying gives one replica a payment every 20 ms, while the story goes on. Each is sent until it is answered, which must take under a second.
func (s *story) keepPaying(l line) {
	b := l.hosts[0].boot
	for at := time.Duration(0); at < l.duration(1); at += 20 * time.Millisecond {
		s.after(at, func() {
			r := s.payment()
			s.enter(r, true)
			var send func()
			send = func() {
				b.replica.Submit(r.Append(nil), func(receipt machine.Receipt, err error) {
					if err != nil {
						b.on(20*time.Millisecond, send)
						return
					}
					s.record(r, receipt)
					s.stats["longest wait"] = max(s.stats["longest wait"], int((s.now - r.sentAt).Milliseconds()))
				})
			}
			b.on(0, send)
			s.after(time.Second, func() {
				if r.receipt == nil {
					s.fail("slow", "a payment has waited for a second")
				}
			})
		})
	}
}

func init() {
	verbs["keep-paying"] = (*story).keepPaying
	verbs["note-change"] = func(s *story, _ line) {
		list := listAt(s.machines[2].boot)
		if _, unsettled := list.Unsettled(); unsettled == 0 && len(list.Voting()) != 7 {
			s.note("the change had ended")
		}
	}
}
