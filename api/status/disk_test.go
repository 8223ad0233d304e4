package status

import (
	"strings"
	"testing"
)

// thirtyMillion returns the size of that many accounts at some second. They are opened, and then
// rewritten in 30 s, while the receipts of 300,000 commands a second build up, and then of twice as many.
func thirtyMillion(second, opening int64) int64 {
	ramp := func(mibs, from, takes int64) int64 { return mibs * mib * min(max(second-from, 0), takes) / takes }
	return ramp(8610, 0, opening) + ramp(890, opening+10, 30) + ramp(650, opening, 35) + ramp(900, opening+45, 35)
}

func TestThirtyMillionAccountsFitTheirDiskHoweverOldTheSnapshot(t *testing.T) {
	const room, period, writeRate = 23 * gib, 160, 290 * mib
	for _, opening := range []int64{17, 57, 120} {
		for turn := range int64(period) {
			var held, writing, writtenAt int64
			for second := range int64(3 * period) {
				if second == writtenAt {
					held = writing
				}
				state, file := thirtyMillion(second, opening), held*3/4
				d := Disk{Total: 32 * gib, Free: room - file - gib, Snapshot: file, Log: gib, State: state, Growth: state - held}
				if d.Alarm() != "" || d.Tight() {
					t.Fatalf("opened in %d s, with a turn at %d s: at %d s, %+v is tight or has the alarm %q", opening, turn, second, d, d.Alarm())
				}
				if second >= writtenAt && (second%period == turn || d.Unsure()) {
					writing, writtenAt = state, second+2+state/writeRate
				}
			}
		}
	}
}

func TestASnapshotThatNeedsMostOfTheRoomRaisesTheAlarm(t *testing.T) {
	for file, want := range map[int64]bool{8300 * mib: false, 8400 * mib: true} {
		if d := (Disk{Total: 32 * gib, Free: 23*gib - file, Snapshot: file}); (d.Alarm() != "") != want {
			t.Errorf("at %d%%, the alarm is %q", d.Percent(), d.Alarm())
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

func TestAStateThatCompressesWellIsAdmittedOnlyIfItNeedNot(t *testing.T) {
	for _, room := range []int64{300 * mib, 10e9, 15e9, 40e9, 120e9} {
		holding := func(state, file int64) Disk {
			return Disk{Total: room, Free: room - file, Snapshot: file, State: state, Uncompressed: state}
		}
		state := int64(0)
		growUntil := func(done func(Disk) bool) Disk {
			for !done(holding(state, state/100)) {
				state += mib
			}
			return holding(state, state/100)
		}
		if d := growUntil(func(d Disk) bool { return d.Alarm() != "" }); d.ForNewRecords() <= 0 {
			t.Errorf("%+v refuses records as soon as it raises the alarm", d)
		}
		if d := growUntil(func(d Disk) bool { return d.ForNewRecords() <= 0 }); d.ForGrowth() <= 0 {
			t.Errorf("%+v refuses charges with the new records", d)
		}
		if d := growUntil(func(d Disk) bool { return d.ForGrowth() <= 0 }); d.Snapshot+state+max(d.LogFits(), d.LogToSpare())+d.Stretch()+d.Slack() > room {
			t.Errorf("%+v lets the log take the room of its next snapshot", d)
		}
		if d := holding(state, state); d.Outgrown() || d.Exhausted() || !d.SnapshotFits() {
			t.Errorf("once it is overwritten, the state does not fit %+v", d)
		}
	}
}

// Each is a column of docs/sizing.md, on the disk that its formula gives, and with an archive.
func TestTheAdvisedDisksRaiseNoAlarm(t *testing.T) {
	for accounts, receipts := range map[int64]int64{1e6: 0.2e9, 5e6: 1.3e9, 30e6: 1.3e9, 100e6: 6e9} {
		file, plain := accounts*280+receipts, accounts*336+receipts
		room := (2*file + 4*gib) * 4 / 3
		d := Disk{Total: room, Free: room - file, Snapshot: file, State: plain, Uncompressed: plain}
		if why := d.WhyNoArchive(4*gib) + d.Promising(4*gib).Alarm(); why != "" || d.Promising(4*gib).Tight() {
			t.Errorf("%d accounts are tight in %+v: %s", accounts, d, why)
		}
	}
}

func TestTheAlarmDoesNotWaitForTheNextSnapshot(t *testing.T) {
	d := Disk{Total: 32 * gib, Free: 16 * gib, Snapshot: 7 * gib, State: 7 * gib}
	for d.Alarm() == "" {
		d.State, d.Growth = d.State+mib, d.Growth+mib
	}
	if d.Percent() != diskAlarm {
		t.Errorf("it came at %d%%", d.Percent())
	}
}

func TestAnArchivesLogFitsBesideOverwrites(t *testing.T) {
	d := Disk{Total: 6 * gib, Free: 6*gib - mib, Snapshot: mib}.Promising(4 * gib)
	for d.ForNewRecords() > 0 {
		d.State, d.Uncompressed = d.State+mib, d.Uncompressed+mib
	}
	if d.Alarm() == "" || d.ForGrowth() <= 0 || d.Uncompressed+d.Promised+d.Stretch() > d.Room() {
		t.Errorf("new records are refused from %+v, with the alarm %q", d, d.Alarm())
	}
}

func TestPrecautionsRefuseNothingUntilTheyBind(t *testing.T) {
	for name, d := range map[string]Disk{
		"an archive in a small room": {Total: 5500 * mib, Free: 4300 * mib, Snapshot: mib, Promised: 4 * gib},
		"an archive at level 4":      {Total: 8 * gib, Free: 6 * gib, Snapshot: 2 * gib, Promised: 4 * gib, Lenient: true},
		"overwrites at level 4":      {Total: 8 * gib, Free: 7 * gib, Snapshot: gib, Uncompressed: 3800 * mib, Lenient: true},
	} {
		if d.ForNewRecords() < 256*mib || d.ForGrowth() < 256*mib || !strings.Contains(d.Alarm(), "No call is refused") {
			t.Errorf("%s leaves %d bytes for new records and %d for charges, with the alarm %q", name, d.ForNewRecords(), d.ForGrowth(), d.Alarm())
		}
	}
}

func TestARaiseIsHeldUpIfItWouldStopNewRecords(t *testing.T) {
	for _, c := range []struct {
		snapshot, uncompressed int64
		stops                  bool
	}{{gib, 2 * gib, false}, {gib, 6 * gib, true}, {4 * gib, 6 * gib, false}} { // The last refuses them already.
		d := Disk{Total: 10 * gib, Free: 10*gib - c.snapshot, Snapshot: c.snapshot, Uncompressed: c.uncompressed, Lenient: true}
		if d.StopsAtRaise() != c.stops {
			t.Errorf("%+v stops: %v", d, d.StopsAtRaise())
		}
	}
}
