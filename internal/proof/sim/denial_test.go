package sim

import (
	"testing"
	"time"

	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/proof/known"
	"example.com/rulebook/internal/release"
)

// deny has an intruder send a read under the next parcel number of an observer, and under a far later one.
// It takes the boot from the log, before or after the cluster reaches level 3. The observer's next payment must be answered.
func deny(t *testing.T, bootWasSeen bool) {
	atRest(t, 2, func(w *world) {
		victim := w.observers[1]
		var boot uint64
		if bootWasSeen {
			w.mustAnswer(victim)
			w.runFor(100 * time.Millisecond)
			boot, _ = w.lastObserverParcel()
		}
		w.issue(&request{Command: machine.Command{Kind: machine.RaiseLevel, Level: release.Mended}}, false, func() {})
		w.settle("raising the level")
		w.runFor(time.Second)
		w.mustAnswer(victim)
		w.runFor(100 * time.Millisecond)
		logged, number := w.lastObserverParcel()
		if !bootWasSeen {
			boot = logged
		}
		for _, forged := range []uint64{number + 1, number + 1 + 1<<20} {
			w.intrude(w.machines[w.lastLeader], parcelOf(boot, forged, w.newCall("balance", args{From: "2"}).Append(nil)))
		}
		var refusal error
		answered := false
		victim.boot.replica.Submit(w.newCall("pay", args{"1", "2", 100}).Append(nil), func(_ machine.Receipt, err error) { answered, refusal = err == nil, err })
		if w.runFor(12 * time.Second); !answered {
			t.Errorf("the payment was not answered: %v", refusal)
		}
	})
}

// The log tells an intruder nothing with which it could take the place of another observer's parcel.
func TestAnObserverCannotFailAnothersCalls(t *testing.T) { deny(t, false) }

// A boot is known to the observers that have passed on its parcels, and to all if it was logged below level 3.
func TestAnObserverThatKnowsAnothersBootCannotFailItsCalls(t *testing.T) {
	if known.Bug(t, "the payment was not answered") {
		return
	}
	deny(t, true)
}
