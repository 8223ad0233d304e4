package sim

import (
	"errors"
	"testing"
	"time"

	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/replica"
)

// deny has an intruder send a read under the next parcel number of a boot, and under a far later one.
// It returns the refusal of the victim's next payment, or nil if that is answered.
func (w *world) deny(victim *host, boot, number uint64) error {
	for _, forged := range []uint64{number + 1, number + 1 + 1<<20} {
		w.intrude(w.machines[w.lastLeader], parcelOf(boot, forged, w.newCall("balance", args{From: "2"}).Append(nil)))
	}
	refusal := errors.New("no answer came")
	victim.boot.replica.Submit(w.newCall("pay", args{"1", "2", 100}).Append(nil), func(_ machine.Receipt, err error) { refusal = err })
	w.runFor(12 * time.Second)
	return refusal
}

// The log tells an intruder nothing with which it could take the place of another observer's parcel.
func TestAnObserverCannotFailAnothersCalls(t *testing.T) {
	t.Parallel()
	atRest(t, 2, func(w *world) {
		victim := w.observers[1]
		w.mustAnswer(victim)
		w.runFor(100 * time.Millisecond)
		logged, number := w.lastObserverParcel()
		if err := w.deny(victim, logged, number); err != nil {
			t.Errorf("the payment was not answered: %v", err)
		}
	})
}

// A boot is known to the observers that have passed on its parcels, and only signed parcels would keep them from using it.
// The caller is told the truth, and is served again by the observer's next boot.
func TestACallWhosePlaceAnotherObserverTookIsReportedAsUnknown(t *testing.T) {
	t.Parallel()
	atRest(t, 2, func(w *world) {
		victim := w.observers[1]
		boot, number := w.overhearParcel(victim)
		err := w.deny(victim, boot, number)
		if unserved, ok := errors.AsType[*replica.Unserved](err); !ok || !unserved.Unknown {
			t.Errorf("the payment ended with %v", err)
		}

		victim.crash()
		victim.start()
		w.settleObservers()
		if err := w.deny(victim, boot, number); err != nil {
			t.Errorf("after a restart, the payment was not answered: %v", err)
		}
		read := w.newCall("balance", args{From: "2"})
		w.issue(read, false, func() {})
		w.settle("reading the payee's balance")
		if balance := w.replyOf(read).Balance; balance != 1100 {
			t.Errorf("one payment of 100 was answered, and the payee has %d", balance)
		}
	})
}
