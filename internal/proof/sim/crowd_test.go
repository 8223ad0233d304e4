package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/rulebook/internal/machine/command"
)

func init() {
	verbs["crowd"] = func(s *story, _ line) { s.crowd() }
}

// pingsOfBoots returns a parcel for each of so many boots. With children, each claims to have come from another child.
func pingsOfBoots(first, count uint64, children bool) (parcels []byte) {
	for boot := first; boot < first+count; boot++ {
		var stamp []byte
		if children {
			stamp = command.AppendStamp(nil, fmt.Sprint("child ", boot))
		}
		parcels = append(parcels, parcelOf(2+2*boot, 1, append(stamp, ping...))...)
	}
	return parcels
}

// crowd sends the leader a ping from each of more boots than it remembers in a term, under ten keys.
func (w *world) crowd() {
	for key := range uint64(10) {
		w.intrudeAs(fmt.Sprint("intruder ", key), w.machines[w.lastLeader], pingsOfBoots(1000*key, 1000, false))
	}
}

func TestALeaderRemembersOnlySoManyObservers(t *testing.T) {
	t.Parallel()
	inFairWeather(t, 0, func(w *world) {
		leader := w.machines[w.lastLeader].boot.replica
		term := leader.Status().Term
		w.crowd()
		if w.runFor(2 * time.Second); leader.Status().Term == term {
			t.Error("the leader did not start afresh")
		}
		w.addObservers(1, "A")
		w.runFor(2 * time.Second)
		w.mustAnswer(w.observers[0])
	})
}

// The key goes to every voter, or to one observer. The leader must stay, and all the observers' first calls be answered.
func TestOneKeysInventedBootsUnseatNoLeaderAndShutOutNoObserver(t *testing.T) {
	t.Parallel()
	for name, doors := range map[string]func(w *world) []*host{
		"through the voters": func(w *world) []*host { return w.machines[1:] },
		"through an observer": func(w *world) []*host {
			at := slices.IndexFunc(w.observers, func(o *host) bool { return len(o.boot.replica.Status().Feeds) > 0 })
			return w.observers[at : at+1]
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			atRest(t, 16, func(w *world) {
				elections, first := w.stats["election"], uint64(0)
				for _, h := range doors(w) {
					w.intrude(h, pingsOfBoots(first, 10_000, true))
					first += 10_000
				}
				w.runFor(2 * time.Second)
				if index := w.machines[1].boot.replica.Status().Index; index < 1000 || w.stats["election"] != elections {
					t.Errorf("%d commands were ordered, and there were %d elections", index, w.stats["election"]-elections)
				}
				for _, o := range w.observers {
					w.mustAnswer(o)
				}
			})
		})
	}
}
