package drill

import (
	"slices"
	"testing"

	"example.com/rulebook/client"
	"example.com/rulebook/internal/proof/drill/watch"
	"example.com/rulebook/internal/proof/drill/workload"
	"example.com/rulebook/internal/proof/rig"
)

func TestSpellsFollowFromTheSeedAndDifferByEventAndTarget(t *testing.T) {
	for _, fault := range []workload.Fault{workload.Noise, workload.Starve} {
		first := func(seed int64, event, target int) (list []rig.Spell) {
			s := strike{drill: newDrill(Options{File: &workload.File{Seed: seed}}), Event: workload.Event{Fault: fault}, place: event}
			for spell := range s.spells(target) {
				if list = append(list, spell); len(list) == 20 {
					break
				}
			}
			return list
		}
		spells := first(1, 0, 0)
		if !slices.Equal(spells, first(1, 0, 0)) {
			t.Errorf("%s: one seed gives two schedules", fault)
		}
		for _, other := range slices.Concat(first(2, 0, 0), first(1, 1, 0), first(1, 0, 1)) {
			if slices.Contains(spells, other) {
				t.Errorf("%s: two schedules share %+v", fault, other)
			}
		}
	}
}

func TestAMigrationEndsWhenMostVotersAndAllHealthyOnesAreDone(t *testing.T) {
	for _, c := range []struct {
		fault   workload.Fault
		struck  []int
		layouts []uint32 // the oldest at each voter
		ended   bool
	}{
		{workload.Noise, []int{0, 1, 2}, []uint32{2, 2, 2}, true},
		{workload.Noise, []int{0, 1, 2}, []uint32{2, 2, 1}, false},
		{workload.Starve, []int{2}, []uint32{2, 2, 1}, true},
		{workload.Starve, []int{2}, []uint32{2, 1, 2}, false},
		{workload.Starve, []int{0, 1, 2}, []uint32{2, 2, 1}, true},
		{workload.Starve, []int{0, 1, 2}, []uint32{2, 1, 1}, false},
	} {
		d := newDrill(Options{File: new(workload.File)})
		d.direct.Replicas = make([]client.Replica, len(c.layouts))
		(&strike{drill: d, Event: workload.Event{Fault: c.fault}, numbers: c.struck}).countStruck(1)
		view := make(watch.View, len(c.layouts))
		for i, layout := range c.layouts {
			view[i].Layouts = map[uint32]uint64{layout: 1}
		}
		if d.holdOnly(view, 2) != c.ended {
			t.Errorf("%+v does not hold", c)
		}
	}
}
