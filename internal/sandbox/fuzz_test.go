package sandbox_test

import (
	"errors"
	"fmt"
	"testing"

	"example.com/rulebook/internal/release"
	"example.com/rulebook/internal/sandbox"
)

// In these scripts for testdata/rawparts, 40 points at the answer, 43 at a row, 46 at a list of that row, and 49 at the key.
const partsWords = "43,0,0, 49,1,1, 43,1,1, 107"

var partsScripts = []struct{ steps, want string }{
	{"1,49,1,2,43, 0,49,1,2,0, 6,49,1,0,60, 1,49,1,1,46, 0,49,1,1,0, 6,49,1,1,60, 2,49,1,0,0, 40", "ok "},
	{"5,49,1,0,9, 4,49,1,0,0, 3,49,1,0,0, 6,49,1,0,60, 9,0,0,0,0, 1,49,1,0,60, 40", "ok "},
	{"7,49,1,0,0, 8,49,1,0,0, 1,49,1,0,60, 40", "ok "},
	{"0,49,1,3,0, 40", "failed not_allowed"},
	{"5,49,1,-1,9, 40", "failed not_allowed"},
	{"8,-1,2,0,0, 40", "failed bad_pointer"},
	{"6,49,1,1,-8, 40", "failed bad_pointer"},
}

// checkedEntry fails its test if it is given a malformed row or event.
type checkedEntry struct {
	oneEntry
	c *caller
}

func (e *checkedEntry) Put(key, value []byte) error { return e.PutRow(key, 0, value) }

func (e *checkedEntry) PutRow(key []byte, table int, value []byte) error {
	row := e.c.Tables[table].Row
	e.c.json(row, must(row.Wire(value))(e.c.TB))
	return e.oneEntry.PutRow(key, table, value)
}

func (e *checkedEntry) Emit(key []byte, event int, value []byte) error {
	e.c.json(e.c.Events[event].Value, value)
	return e.oneEntry.Emit(key, event, value)
}

// playParts runs a script as a write, a read, a job or a conversion. It returns the outcome, and all else that came of it.
func (c *caller) playParts(as uint8, script []byte) (outcome, effects string) {
	e, key := &checkedEntry{oneEntry{kept: c.stored(c.Record, c.wire(c.Record, `{"text": "old"}`))}, c}, []byte("k")
	var r sandbox.Result
	var err error
	switch as % 4 {
	case 2:
		r, err = c.RunJob(0, key, script, 1000, e)
	case 3:
		r, err = c.ConvertRow(2, key, c.stored(c.Tables[2].Previous, script), 1000, e)
	default:
		r, err = c.Call(int(as%4), nil, script, 1000, e)
	}
	if bulky, ok := errors.AsType[*sandbox.BulkyError](err); ok {
		return bulky.Reason, ""
	} else if err != nil {
		c.Fatal(err)
	}
	return r.Outcome.String() + " " + r.Reason, fmt.Sprint(r.Fuel, r.Reply, e.oneEntry)
}

// FuzzEffects is FuzzHostCalls for rows, timers, events and sheets, in calls and in steps.
func FuzzEffects(f *testing.F) {
	used := newCaller(f, rulesProgram("testdata/rawparts", sandbox.Options{}))
	interpreted := newCaller(f, rulesProgram("testdata/rawparts", sandbox.Options{Interpreter: true}))
	used.SetLevel(release.Highest)
	interpreted.SetLevel(release.Highest)
	for _, s := range partsScripts {
		script := used.wire(used.Jobs[0].Args, scriptJSON(s.steps, partsWords))
		if got, _ := used.playParts(0, script); got != s.want {
			f.Errorf("%s: got %q, want %q", s.steps, got, s.want)
		}
		for as := range uint8(4) {
			f.Add(as, script)
		}
	}
	f.Fuzz(func(t *testing.T, as uint8, script []byte) {
		if _, err := used.Tables[2].Previous.Stored(script); err != nil {
			return
		}
		used.TB, interpreted.TB = t, t
		play := func(c *caller) string { return fmt.Sprintln(c.playParts(as, script)) }
		if first, second, other := play(used), play(used), play(interpreted); first != second || first != other {
			t.Fatalf("first: %.500q\nagain: %.500q\ninterpreted: %.500q", first, second, other)
		}
	})
}
