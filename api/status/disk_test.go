package status

import (
	"strings"
	"testing"
)

// fullSize is a disk with 27 GiB of room, whose snapshot holds some of the state in 72% of the bytes.
func fullSize(state, held, log int64) Disk {
	file := held * 72 / 100
	return Disk{Total: 32 * gib, Free: 27*gib - file - log, Snapshot: file, Log: log, State: state, Growth: state - held}
}

func TestThirtyMillionAccountsFitTheirDiskHoweverOldTheSnapshot(t *testing.T) {
	const state = 10*gib + 512*mib // once rewritten, with their receipts
	for held := int64(256 * mib); held <= state; held += 256 * mib {
		for _, log := range []int64{0, 9 * gib} {
			if d := fullSize(state, held, log); d.Alarm() != "" || d.Tight() {
				t.Fatalf("%+v is tight: %v, and its alarm is %q", d, d.Tight(), d.Alarm())
			}
		}
	}
}

func TestGrowthThatMayNotCompressIsMeasuredThenAlarmsAndThenIsRefused(t *testing.T) {
	d := Disk{Total: 32 * gib, Free: 26 * gib, Snapshot: gib, State: 20 * gib}
	growUntil := func(done func() bool) {
		for !done() {
			d.State, d.Growth = d.State+mib, d.Growth+mib
		}
	}
	if growUntil(func() bool { return d.Unsure() }); d.Alarm() != "" {
		t.Errorf("before a snapshot could settle it, the alarm is %q", d.Alarm())
	}
	if growUntil(func() bool { return d.Alarm() != "" }); d.ForNewRecords() < 256*mib || !strings.Contains(d.Alarm(), "count uncompressed") {
		t.Errorf("with %d bytes left for new records, the alarm is %q", d.ForNewRecords(), d.Alarm())
	}
	if growUntil(func() bool { return d.ForNewRecords() <= 0 }); 2*d.NextSnapshot()+2*d.Stretch() > d.Room() {
		t.Errorf("two snapshots and the log may not fit %+v", d)
	}
}
