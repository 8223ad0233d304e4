package entry

import (
	"bytes"
	"math"
	"reflect"
	"slices"
	"testing"

	"example.com/rulebook/internal/proof/fuzzing"
)

// FuzzEntry requires that whatever decodes comes back from its encoding, and that Next finds the same timers.
func FuzzEntry(f *testing.F) {
	full := Entry{Rows: []Row{{0, []byte("a")}, {3, nil}}, Timers: []Timer{{ID: 1, Due: 5}, {ID: 2, Due: 4, After: 7, Failed: true}}}
	f.Add(full.appendHeaded(nil))
	f.Fuzz(func(t *testing.T, stored []byte) {
		fuzzing.LimitMemory(t, 4<<20+8*len(stored))
		var e, again Entry
		if e.Decode(Headed, stored) != nil {
			return
		}
		layout, value := e.Encode(9, new([]byte))
		if err := again.Decode(layout, value); err != nil || !reflect.DeepEqual(again, e) || Stamp(layout) != 9 || len(value) != e.Size() {
			t.Fatalf("%+v came back from %x as %+v, %v", e, value, again, err)
		}
		wantDue, wantAfter := int64(Never), uint32(math.MaxUint32)
		for _, timer := range e.Timers {
			if timer.After == 0 {
				wantDue = min(wantDue, timer.Due)
			} else {
				wantAfter = min(wantAfter, timer.After)
			}
		}
		if due, after := Next(Headed, stored); due != wantDue || after != wantAfter {
			t.Fatalf("%+v is next due at %d, or after version %d", e, due, after)
		}
	})
}

// FuzzLog requires that the steps and events in any bytes can be written, and are then read back the same.
func FuzzLog(f *testing.F) {
	var events Events
	var log Log
	events.Add(Event{[]byte("k"), 2, []byte{8, 1}})
	log.Add(&Step{Kind: JobStep, Key: []byte("k"), Version: 3, Position: 1, Time: 9, Reason: []byte("trap"), Events: events})
	log.AddEvents(events)
	f.Add([]byte(log))
	f.Fuzz(func(t *testing.T, b []byte) {
		fuzzing.LimitMemory(t, 4<<20+400*len(b))
		steps, own := slices.Collect(Log(b).Steps()), slices.Collect(Log(b).Events().All())
		var again Log
		var encoded Events
		for _, s := range steps {
			again.Add(&s)
		}
		for _, e := range own {
			encoded.Add(e)
		}
		again.AddEvents(encoded)
		if got := slices.Collect(again.Steps()); !reflect.DeepEqual(got, steps) {
			t.Fatalf("%+v came back as %+v", steps, got)
		}
		if got := slices.Collect(encoded.All()); !reflect.DeepEqual(got, own) || !bytes.Equal(again.Events(), encoded) {
			t.Fatalf("%+v came back as %+v", own, got)
		}
	})
}
