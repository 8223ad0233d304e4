package drill

import (
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/rulebook/internal/proof/drill/figures"
	"example.com/rulebook/internal/proof/drill/report"
)

func millis(n int) report.Millis   { return report.Millis(time.Duration(n) * time.Millisecond) }
func seconds(n int) report.Seconds { return report.Seconds(time.Duration(n) * time.Second) }

func TestEachWindowHasTheFloorAndTheLeadersOfItsOwnSeconds(t *testing.T) {
	d := drill{floorWaits: make([]figures.Histogram, 12), reigns: []reign{{seconds(-1), "a1"}, {seconds(6), "b1"}}}
	for second := range d.floorWaits {
		d.floorWaits[second].Add(time.Duration(millis(20 + second)))
	}
	windows := []report.Window{{}, {At: seconds(5)}, {At: seconds(10)}}
	d.addFloor(windows, figures.Window)
	for i, want := range []report.Window{
		{FloorP99: millis(24), Leaders: []string{"a1"}},
		{FloorP99: millis(29), Leaders: []string{"a1", "b1"}},
		{FloorP99: millis(31), Leaders: []string{"b1"}},
	} {
		if got := windows[i]; got.FloorP99 != want.FloorP99 || !slices.Equal(got.Leaders, want.Leaders) {
			t.Errorf("window %d is %+v", i, got)
		}
	}
}

func TestARunWhoseFloorIsMostlyHighSaysThatItProvesNothing(t *testing.T) {
	for _, c := range []struct {
		floors   []int
		declared []report.Fault
		want     string
	}{
		{[]int{0, 0}, nil, "unknown"},
		{[]int{30, 50, 50, 90}, nil, "p99 50.0 ms in the median window and 90.0 ms in the worst; writes were at most 40.0 ms over"},
		{[]int{30, 30, 90, 90}, nil, "p99 90.0 ms in the median"},
		{[]int{30, 51, 51, 90}, nil, "over 50.0 ms in 3 of 4 windows, so THIS RUN PROVES NOTHING"},
		{[]int{30, 51, 51, 90}, []report.Fault{{At: seconds(9), CaughtUp: seconds(11)}}, "p99 90.0 ms in the median"},
	} {
		var windows []report.Window
		for i, floor := range c.floors {
			windows = append(windows, report.Window{At: seconds(5 * i), WriteP99: millis(70), FloorP99: millis(floor)})
		}
		if got := sumUpFloor(windows, c.declared).String(); !strings.HasPrefix(got, c.want) {
			t.Errorf("%+v: got %q", c, got)
		}
	}
}

func TestEachWindowHasTheCoresOfItsBusiestReplica(t *testing.T) {
	start := time.Now()
	at := func(second, used int) reading {
		return reading{at: start.Add(time.Duration(seconds(second))), cpu: time.Duration(seconds(used))}
	}
	r := report.Result{Windows: make([]report.Window, 4)}
	addCores(&r, [][]reading{
		{at(0, 100), at(0, 100)},
		{at(5, 105), at(5, 115)},
		{at(10, 115), at(10, 1)}, // the second has restarted
		{at(15, 120), {}},
		{at(17, 121), at(17, 50)},
	})
	for i, want := range [][2]float64{{3, 4}, {2, 2}, {1, 1}, {0.5, 0.5}} {
		if w := r.Windows[i]; w.ReplicaCores != want[0] || w.AllReplicaCores != want[1] {
			t.Errorf("window %d has %v and %v cores", i, w.ReplicaCores, w.AllReplicaCores)
		}
	}
	if r.ReplicaCores != 3 || r.AllReplicaCores != 4.24 {
		t.Errorf("the run has %v and %v cores", r.ReplicaCores, r.AllReplicaCores)
	}
}

func TestASnapshotIsAskedForLateInTheHeadlinesWindows(t *testing.T) {
	never := int(figures.Forever / time.Second)
	for _, c := range []struct{ submitted, migrated, length, want int }{
		{40, 70, 370, 85},
		{40, never, 370, 355},
		{20, 90, 100, 85},
		{2, 3, 10, 6},
	} {
		got := snapshotAskedAt(time.Duration(seconds(c.submitted)), time.Duration(seconds(c.migrated)), time.Duration(seconds(c.length)))
		if report.Seconds(got) != seconds(c.want) {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}
