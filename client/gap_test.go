package client

import (
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.com/rulebook/api"
)

func TestTheGapIsWhatTheReplicaAsksUpToHalfAWait(t *testing.T) {
	const ms = time.Millisecond
	d := newDesk(t)
	for _, c := range []struct{ asked, usual, want time.Duration }{{0, 40 * ms, 0}, {8 * ms, 40 * ms, 8 * ms}, {8 * ms, 4 * ms, 2 * ms}} {
		d.hear(d.link, &api.Answers{GapMicroseconds: uint32(c.asked.Microseconds())})
		if d.waits.usual = c.usual; d.gapAfter(d.link) != c.want {
			t.Errorf("got %v for %+v", d.gapAfter(d.link), c)
		}
	}
	if d.offer(1); d.gapAfter(d.link) != 0 {
		t.Error("what did not fit in a message had to wait")
	}
}

func TestTheGapShrinksWhenWaitsAreLongOnlyByDistance(t *testing.T) {
	const ms = time.Millisecond
	d := newDesk(t)
	d.hear(d.link, &api.Answers{GapMicroseconds: 15_000})
	after := func(answers int, wait time.Duration) time.Duration {
		for i := range answers {
			d.waits.note(time.Now(), wait+time.Duration(i%3)*ms)
		}
		return d.gapAfter(d.link)
	}
	if gap := after(100, 20*ms); gap > 3*ms {
		t.Errorf("with steady waits, the gap is %v", gap)
	}
	if gap := after(30, 40*ms); gap != 15*ms {
		t.Errorf("as waits grow, the gap is %v", gap)
	}
	if gap := after(1000, 40*ms); gap > 3*ms {
		t.Errorf("once they are steady again, the gap is %v", gap)
	}
}

func TestTheLeastGapHoldsUpOnlyCallersWhoDoNotWait(t *testing.T) {
	const answerAfter, leastGap = 2 * time.Millisecond, 20 * time.Millisecond
	// run counts a second's messages and commands. Each of the callers waits for its answer, and then for as long as think says.
	run := func(callers int, think func() time.Duration) (messages, commands int) {
		synctest.Test(t, func(t *testing.T) {
			d := newDesk(t)
			l := d.link
			l.ctx, l.wake, l.hurry, l.enough = t.Context(), make(chan struct{}, 1), make(chan struct{}, 1), make(chan struct{}, 1)
			d.clock.set(1, time.Now())
			d.preferred = []Replica{{}}
			d.hear(l, &api.Answers{Descriptions: map[uint32][]byte{1: []byte(`{"name": "bank", "layout": 1, "record": {"kind": "struct"},
				"methods": [{"name": "get", "args": {"kind": "struct"}, "reply": {"kind": "struct"}}]}`)}})
			go d.write(l, func(m *api.Commands) error {
				messages, commands = messages+1, commands+len(m.Commands)
				back := &api.Answers{Time: 1, LeastGapMicroseconds: uint32(leastGap.Microseconds())}
				for _, c := range m.Commands {
					back.Answers = append(back.Answers, &api.Answer{Tag: c.Tag})
				}
				time.AfterFunc(answerAfter, func() { d.hear(l, back) })
				return nil
			})
			var all sync.WaitGroup
			for range callers {
				all.Go(func() {
					for began := time.Now(); ; d.Do(t.Context(), Command{Method: "get"}) {
						if time.Sleep(think()); time.Since(began) > time.Second {
							return
						}
					}
				})
			}
			all.Wait()
			time.Sleep(leastGap) // for the writer
		})
		return messages, commands
	}
	if _, commands := run(8, func() time.Duration { return rand.N(100 * time.Microsecond) }); commands < 8*400 {
		t.Errorf("8 callers who call again at once made only %d calls", commands)
	}
	if messages, commands := run(200, func() time.Duration { return rand.N(time.Second) }); messages > 100 || commands < 250 {
		t.Errorf("%d calls that came at random took %d messages", commands, messages)
	}
}

func TestAGapEndsOnceAMessageIsWorthSending(t *testing.T) {
	const gap, between = 25 * time.Millisecond, 100 * time.Microsecond
	synctest.Test(t, func(t *testing.T) {
		d := newDesk(t)
		l := d.link
		l.ctx, l.wake, l.enough, l.leastGap = t.Context(), make(chan struct{}, 1), make(chan struct{}, 1), gap
		var sizes []int
		go d.write(l, func(m *api.Commands) error {
			sizes = append(sizes, len(m.Commands))
			return nil
		})
		for range 1 + 3*worthSending + 2 {
			d.mu.Lock()
			d.offer(1)
			d.mu.Unlock()
			time.Sleep(between)
		}
		time.Sleep(3 * gap)
		synctest.Wait()
		if want := []int{1, worthSending, worthSending, worthSending, 2}; !slices.Equal(sizes, want) {
			t.Errorf("the messages held %v commands, and not %v", sizes, want)
		}
	})
}

func TestOverlappingCallsShareTheStemOfTheirIDs(t *testing.T) {
	const calls = 1000
	d := newDesk(t)
	d.offer(2)
	ids, stems := map[ID]bool{}, map[[15]byte]bool{}
	for range calls {
		id := d.nextID()
		ids[id], stems[[15]byte(id[:])] = true, true
	}
	if len(ids) != calls || len(stems) != 4 {
		t.Errorf("%d calls got %d ids, with %d stems", calls, len(ids), len(stems))
	}
}
