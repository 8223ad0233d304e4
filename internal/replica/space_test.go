package replica

import (
	"testing"

	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/machine/settings"
)

const mib = 1 << 20

// diskWith returns one that holds a snapshot of 1,000 MiB, and has so many MiB of room in all.
func diskWith(room int64) status.Disk {
	return status.Disk{Total: 10_000 * mib, Free: (room - 1000) * mib, Snapshot: 1000 * mib, State: 1500 * mib}
}

func TestADiskThatNoRefusalCouldSaveCountsOnlyIfTheMajorityNeedsIt(t *testing.T) {
	const outgrown, short, roomier = 1500, 2700, 3000
	for name, c := range map[string]struct {
		rooms             []int64
		dispensable, want int
	}{
		"none is tight":             {nil, 3, 0},
		"the smallest":              {[]int64{roomier, short}, 3, 2},
		"a minority is outgrown":    {[]int64{outgrown, outgrown, outgrown}, 3, 0},
		"another can be saved":      {[]int64{short, outgrown}, 3, 1},
		"a site is lost beside one": {[]int64{short, outgrown}, 0, 2},
	} {
		var tight []voterDisk
		for i, room := range c.rooms {
			tight = append(tight, voterDisk{diskWith(room), i + 1})
		}
		if got := limitingDisk(tight, c.dispensable).voter; got != c.want {
			t.Errorf("%s: the cluster goes by voter %d, want %d", name, got, c.want)
		}
	}
}

func TestTheCeilingLeavesRoomForCharges(t *testing.T) {
	quotas := []status.Quota{{Name: status.Records, Used: 1400 * mib}, {Name: status.Receipts, Used: 100 * mib}}
	// Of 3,000 MiB it needs 2,664. New records may take it to 2,700, and anything else to 3,300.
	want := settings.Ceiling{NewRecords: 1418 * mib, Quotas: settings.Quotas{Records: 1559 * mib, Receipts: 259 * mib, LongReceipts: 159 * mib}}
	if got := ceilingFor(diskWith(3000), 1500*mib, quotas); got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
	if got := ceilingFor(diskWith(1500), 1500*mib, quotas); got != (settings.Ceiling{NewRecords: 893 * mib}) {
		t.Errorf("on a disk that is outgrown, got %+v", got)
	}
}

func TestOverdraftsOfReceiptsDoNotRatchetTheCeiling(t *testing.T) {
	d := status.Disk{Total: 200 * mib, Free: 200 * mib}
	ceiling := func() settings.Ceiling {
		return ceilingFor(d, d.State, []status.Quota{{Name: status.Records}, {Name: status.Receipts, Used: d.State}})
	}
	for range 100 { // each time, a new caller takes all that it may
		most := ceiling().Receipts
		d.State = max(d.State, most+most/status.Overdraft)
		d.Growth = d.State
	}
	if d.ForGrowth() < 0 {
		t.Errorf("receipts take %d MiB, which is %d more than fit", d.State/mib, -d.ForGrowth()/mib)
	}
	if d.Free -= 50 * mib; !d.Outgrown() || ceiling().Receipts == 0 {
		t.Errorf("on a disk that only receipts have outgrown, the ceiling is %+v", ceiling())
	}
}
