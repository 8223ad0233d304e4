package sandbox

import (
	"encoding/binary"
	"fmt"
	"math"
	"time"

	"example.com/rulebook/api/protocol"
)

// This file and step.go are what host level 2 adds for tables, timers, jobs and events.

// Limits on what one call or step emits.
const (
	MaxEvents     = 64
	MaxEventBytes = 64 << 10
)

// Entries are what a module of host level 2 reads and changes, on the terms of [Records]. The Records given to
// [Instance.Call] must be Entries if the module has that level.
//
// Numbers are positions in the module's description, and are in range. Table 0 holds the records, and its rows always
// go through Records. The sandbox has already refused a write in a read, and a step's use of another key.
type Entries interface {
	Records
	Row(key []byte, table int) (value []byte, found bool, err error)
	PutRow(key []byte, table int, value []byte) error
	DeleteRow(key []byte, table int) error
	// KeptRow reads a row of one of Description.Formers.
	KeptRow(key []byte, former int) (value []byte, found bool, err error)
	// Due returns when a timer is due, or 0 if it is not set.
	Due(key []byte, timer int) (at int64, err error)
	// SetTimer cancels the timer if at is 0. The sandbox has already moved a time that was too early.
	SetTimer(key []byte, timer int, at int64) error
	// Emit takes a value in the wire form. The sandbox keeps to MaxEvents and MaxEventBytes.
	Emit(key []byte, event int, value []byte) error
}

// A Failure is an error by which Records or Entries blame the guest. The result is then Failed, with the code as its
// Reason and the detail as what it Printed, and there is no error.
type Failure struct{ Code, Detail string }

func (f *Failure) Error() string { return f.Detail }

// entryCalls are the functions that host level 2 adds to the import module "rulebook".
var entryCalls = map[string]hostFunc{
	"describe_parts": {signature("iiii", ""), (*Instance).describe},
	"get_row":        {signature("iii", "i"), (*Instance).getRow},
	"put_row":        {signature("iiii", ""), (*Instance).putRow},
	"delete_row":     {signature("iii", ""), (*Instance).deleteRow},
	"get_kept":       {signature("iii", "i"), (*Instance).getKept},
	"get_timer":      {signature("iii", "I"), (*Instance).getTimer},
	"set_timer":      {signature("iiiI", ""), (*Instance).setTimer},
	"emit":           {signature("iiii", ""), (*Instance).emit},
	"sheet_row":      {signature("iii", "i"), (*Instance).sheetRow},
	"sheet_longest":  {signature("iii", "i"), (*Instance).sheetLongest},
}

func (in *Instance) getRow(stack []uint64) {
	in.getFrom(in.position(stack[2], len(in.program.description.Tables)), stack)
}

func (in *Instance) putRow(stack []uint64) {
	in.putIn(in.position(stack[2], len(in.program.description.Tables)), stack, low(stack[3]))
}

func (in *Instance) deleteRow(stack []uint64) {
	in.deleteFrom(in.position(stack[2], len(in.program.description.Tables)), stack)
}

func (in *Instance) getKept(stack []uint64) {
	formers := in.program.description.Formers
	former, key := in.position(stack[2], len(formers)), in.key(stack, false)
	row, replayed := in.replayed(ask{getsKept, former}, key)
	if !replayed {
		var err error
		row.value, row.found, err = in.records.entries.KeptRow(key, former)
		in.note(row, err)
	}
	stack[0] = in.place(formers[former].Row, row)
}

func (in *Instance) getTimer(stack []uint64) {
	timer, key := in.position(stack[2], len(in.program.description.Timers)), in.key(stack, false)
	answer, replayed := in.replayed(ask{getsTimer, timer}, key)
	if !replayed {
		due, err := in.records.entries.Due(key, timer)
		answer.value = binary.LittleEndian.AppendUint64(make([]byte, 0, 8), uint64(due))
		in.note(answer, err)
	}
	stack[0] = binary.LittleEndian.Uint64(answer.value)
}

func (in *Instance) setTimer(stack []uint64) {
	timer, key := in.position(stack[2], len(in.program.description.Timers)), in.key(stack, true)
	at := int64(stack[3])
	if at != 0 {
		at = max(at, in.earliestTimer())
	}
	if !in.written(ask{setsTimer, timer}, key) {
		in.check(in.records.entries.SetTimer(key, timer, at))
	}
}

// earliestTimer is a second ahead in a step, so that a timer which sets itself cannot keep its entry from the present.
func (in *Instance) earliestTimer() int64 {
	least := int64(time.Nanosecond)
	if in.scope.step {
		least = int64(time.Second)
	}
	return min(in.scope.now, math.MaxInt64-least) + least
}

func (in *Instance) emit(stack []uint64) {
	events := in.program.description.Events
	event, key := in.position(stack[2], len(events)), in.key(stack, true)
	value := in.encode(events[event].Value, low(stack[3]))
	in.events++
	in.eventBytes += len(value)
	if in.events > MaxEvents || in.eventBytes > MaxEventBytes {
		in.check(&Failure{protocol.TooManyEvents, fmt.Sprintf("it emits %d events of %d bytes in all, and the limits are %d and %d",
			in.events, in.eventBytes, MaxEvents, MaxEventBytes)})
	}
	if !in.written(ask{emits, event}, key) {
		in.check(in.records.entries.Emit(key, event, value))
	}
}

// position checks an argument that names one of so many parts.
func (in *Instance) position(argument uint64, parts int) int {
	in.allow(in.program.description != &unstarted, "tables, timers, events and sheets cannot be used while the module starts, as from init")
	in.allow(low(argument) < uint64(parts), "it used a part that its description does not have")
	return int(low(argument))
}
