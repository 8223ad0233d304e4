package history

import (
	"math/rand/v2"
	"reflect"
	"sync"
	"testing"
	"time"

	"example.com/rulebook/internal/proof/drill/workload"
)

var full = Record{
	Op:    workload.Op{Kind: workload.Transfer, Service: 1, Zone: 2, Offer: 3, Session: 4, Account: 5, To: 6, Amount: 7, Want: 8},
	Clock: 9, Due: -10, Sent: 11, Done: time.Hour, Refusal: []byte("joining"), Resent: true,
	Receipt: Receipt{Declined, 1 << 40, 2, 1.8e18, []byte("no"), []byte{1, 2}},
	Again:   Receipt{Failed, 3, 4, -5, []byte("trap"), []byte{3}},
}

func TestARecordSurvivesPackingAndAShortOneIsRefused(t *testing.T) {
	packed := full.append(nil)
	var got Record
	d := decoder{rest: packed}
	if d.record(&got); d.err != nil || len(d.rest) > 0 || !reflect.DeepEqual(got, full) {
		t.Fatalf("got %+v, %v", got, d.err)
	}
	for size := range packed {
		d := decoder{rest: packed[:size]}
		if d.record(&got); d.err == nil {
			t.Fatalf("%d of %d bytes passed for a record", size, len(packed))
		}
	}
}

func TestReplayIsInOrderOfIndexWhateverTheOrderOfAnswers(t *testing.T) {
	const writers, each = 4, runLength
	log, err := Create(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer log.Close()
	var all sync.WaitGroup
	for n := range writers {
		all.Go(func() {
			order := make([]int, each)
			for i := range order {
				order[i] = i
			}
			for range 20 { // a few answers come very late
				a, b := rand.IntN(each), rand.IntN(each)
				order[a], order[b] = order[b], order[a]
			}
			w := NewWriter(log.Append)
			w.Add(&Record{Receipt: Receipt{Fate: Unknown}})
			for _, i := range order {
				w.Add(&Record{Receipt: Receipt{Index: uint64(1 + i*writers + n)}})
			}
			if err := w.Close(); err != nil {
				t.Error(err)
			}
		})
	}
	all.Wait()
	replayed, scanned := uint64(0), 0
	err = log.Replay(t.Context(), func(r *Record) {
		if replayed++; r.Index != replayed {
			t.Fatalf("record %d has index %d", replayed, r.Index)
		}
	})
	if err != nil || replayed != writers*each {
		t.Fatalf("replayed %d: %v", replayed, err)
	}
	if err := log.Scan(t.Context(), func(*Record) { scanned++ }); err != nil || scanned != writers*(each+1) {
		t.Fatalf("scanned %d: %v", scanned, err)
	}
}
