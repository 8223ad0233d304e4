package entry

import (
	"bytes"
	"fmt"
	"math"
	"reflect"
	"slices"
	"testing"
)

func TestAnEntryHasOneEncoding(t *testing.T) {
	var e, back Entry
	var buf []byte
	e.PutRow(Records, []byte("row"))
	if layout, value := e.Encode(7, &buf); layout != 7 || string(value) != "row" {
		t.Errorf("a lone record is stored as %q in layout %d", value, layout)
	}
	e.PutRow(3, []byte("x"))
	e.PutRow(2, []byte{})
	e.SetTimer(Timer{ID: 5, Due: 1, After: 9, Failed: true})
	e.SetTimer(Timer{ID: 4, Due: 2})
	layout, value := e.Encode(7, &buf)
	const want = "02" + "040200000000000000" + "0501000000000000800900000001" + "000300726f77" + "020000" + "03010078"
	if got := fmt.Sprintf("%x", value); got != want || layout != 7|Headed || e.Size() != len(value) || e.Bound() != len(value)+waitBytes {
		t.Errorf("it is stored as %s in layout %x, with a size of %d and a bound of %d", got, layout, e.Size(), e.Bound())
	}
	if err := back.Decode(layout, value); err != nil || !reflect.DeepEqual(back, e) {
		t.Errorf("it decodes as %+v, %v", back, err)
	}
	if due, after := Next(layout, value); due != 2 || after != 9 {
		t.Errorf("Next = %d, %d", due, after)
	}
	if due, after := Next(7, value); due != Never || after != math.MaxUint32 {
		t.Errorf("without a header, Next = %d, %d", due, after)
	}
	if err := back.Decode(layout, value[:len(value)-1]); err != ErrDamaged {
		t.Errorf("cut short, it decodes with %v", err)
	}
}

func TestALogKeepsStepsApartFromTheCall(t *testing.T) {
	var own, its Events
	own.Add(Event{[]byte("a"), 1, []byte("own")})
	its.Add(Event{[]byte("b"), 2, []byte("its")})
	step := Step{TimerStep, []byte("b"), 300, 4, 1e18, []byte{}, its}
	var l Log
	l.Add(&step)
	l.AddEvents(own)
	if steps := slices.Collect(l.Steps()); !reflect.DeepEqual(steps, []Step{step}) {
		t.Errorf("the steps are %+v", steps)
	}
	if events := slices.Collect(l.Events().All()); !reflect.DeepEqual(events, []Event{{[]byte("a"), 1, []byte("own")}}) {
		t.Errorf("the events are %+v", events)
	}
}

func findsAll(e *Entry) bool {
	lostRow := func(r Row) bool {
		value, found := e.Row(r.Table)
		return !found || !bytes.Equal(value, r.Value)
	}
	lostTimer := func(t Timer) bool { return e.Timer(t.ID) != t }
	return !slices.ContainsFunc(e.Rows, lostRow) && !slices.ContainsFunc(e.Timers, lostTimer)
}

// Memory may be spoilt, and a replica must live to find that out.
func FuzzDamageNeverPanics(f *testing.F) {
	f.Add([]byte{2, 4, 2, 0, 0, 0, 0, 0, 0, 0x80, 1})
	f.Add(bytes.Repeat([]byte{0xff}, 20))
	f.Add([]byte{0, 2, 0, 0, 1, 0, 0})                                     // rows out of order
	f.Add([]byte{2, 1, 1, 0, 0, 0, 0, 0, 0, 0, 0, 1, 0, 0, 0, 0, 0, 0, 0}) // timers too, of which the second could never be unset
	f.Fuzz(func(t *testing.T, b []byte) {
		var e Entry
		if Next(Headed, b); e.Decode(Headed, b) == nil && e.Size() > len(b) {
			t.Errorf("%d bytes decode to %d", len(b), e.Size())
		}
		if e.Decode(Headed, b) == nil && !findsAll(&e) {
			t.Errorf("%x decodes to %+v, which cannot find its own parts", b, e)
		}
		for s := range Log(b).Steps() {
			_ = slices.Collect(s.Events.All())
		}
	})
}

func TestARecordThatFillsItsEntryCanBeMarkedByEveryJob(t *testing.T) {
	var e, got Entry
	e.SetPlain(make([]byte, 64<<10))
	for job := range uint32(MostSkipped + 1) {
		e.Skipped = e.Skipped.With(job + 1)
	}
	layout, value := e.Encode(1, new([]byte))
	if err := got.Decode(layout, value); err != nil || !reflect.DeepEqual(got.Rows, e.Rows) {
		t.Fatalf("its row did not come back: %v", err)
	}
	if len(value) != e.Size() || len(value) > 68<<10 || e.Bound() != 64<<10 || got.Skipped.Has(1) || !got.Skipped.Has(2) || !got.Skipped.Has(MostSkipped+1) {
		t.Errorf("it has %d bytes, of which %d count, and %d are marks", len(value), e.Bound(), len(got.Skipped))
	}
}
