package status

import (
	"math/rand/v2"
	"testing"
)

// The page for a short disk rests on this.
func TestNoDiskRefusesNewRecordsWithoutItsAlarm(t *testing.T) {
	r, refusing := rand.New(rand.NewPCG(1, 2)), 0
	for range 100_000 {
		d := Disk{Total: 100*mib + r.Int64N(20*gib), Lenient: r.IntN(4) == 0}
		d.State = r.Int64N(d.Total / 2)
		d.Growth, d.Uncompressed, d.Log = r.Int64N(d.State+1), d.State, r.Int64N(d.Total/4)
		d.Snapshot = (d.State - d.Growth) / (1 + r.Int64N(20))
		d.Free = d.Total - d.Snapshot - d.Log
		if d = d.Promising(r.Int64N(2) * 4 * gib); d.ForNewRecords() > 0 {
			continue
		}
		if refusing++; d.Alarm() == "" {
			t.Fatalf("%+v has no alarm", d)
		}
	}
	if refusing < 1000 {
		t.Errorf("only %d disks refused", refusing)
	}
}
