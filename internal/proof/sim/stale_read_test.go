package sim

import (
	"math/rand/v2"
	"testing"
	"time"

	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/replica"
)

// atRest is inFairWeather without a load.
func atRest(t *testing.T, observers int, script func(w *world)) {
	t.Helper()
	w := newWorld(rules(t), rand.New(rand.NewPCG(1, 1)), 7, tracer())
	w.weather = fairWeather
	err := w.play(replica.DefaultSizes(), func() {
		w.call("open", args{Amount: accounts}, func() {})
		w.runFor(3 * time.Second)
		w.addObservers(observers, "A")
		w.settleObservers()
		script(w)
	})
	if err != nil {
		t.Fatal(err)
	}
}

// A read has no id, so an intruder can guess its bytes, and order it in advance under the next parcel number
// of an observer that lags. That observer must not take the old receipt for the answer to a later read.
func TestAnObserverCannotGiveAnothersClientsAStaleRead(t *testing.T) {
	t.Parallel()
	atRest(t, 2, func(w *world) {
		victim := w.observers[1]
		boot, number := w.overhearParcel(victim)

		victim.pausedUntil = w.now + 300*time.Millisecond
		read := w.newCall("balance", args{From: "2"}).Append(nil)
		w.intrude(w.machines[w.lastLeader], parcelOf(boot, number+1, read))
		w.runFor(50 * time.Millisecond)
		var before, got machine.Receipt
		w.machines[w.lastLeader].boot.replica.Submit(ping, func(r machine.Receipt, _ error) { before = r })
		if !w.runUntil(200*time.Millisecond, func() bool { return before.Index != 0 }) {
			t.Fatal("the leader did not answer")
		}
		victim.boot.replica.Submit(read, func(r machine.Receipt, _ error) { got = r })
		if w.runFor(2 * time.Second); got.Index != 0 && got.Index < before.Index {
			t.Errorf("a read that began after the answer at index %d was answered from index %d", before.Index, got.Index)
		}
	})
}

// The name "-" stands for nobody in a list of relays, so no voter may let it in.
func TestAnObserverCannotCallInNobodysName(t *testing.T) {
	t.Parallel()
	atRest(t, 1, func(w *world) {
		call := w.newCall("balance", args{From: "2"})
		call.By = "-"
		w.intrude(w.machines[w.lastLeader], parcelOf(2, 1, call.Append(nil)))
		w.runFor(time.Second)
		if boot, _ := w.lastObserverParcel(); boot != 0 {
			t.Error("the call reached the log")
		}
	})
}
