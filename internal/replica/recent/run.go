package recent

import (
	"encoding/binary"

	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/replica/wire"
)

// A run's first record inherits nothing, which costs a dozen bytes, and a run is never divided between blocks.
// So the writes of a run that is shorter or larger than this are added one by one.
const leastRun, mostRunBytes = 16, blockBytes / 2

// Prepare encodes a run's writes, and then the index of the last. It is half of a machine.Listener, and any goroutine may call it.
func Prepare(run *machine.Run) {
	if run.Len() < leastRun {
		return
	}
	c, b := context{vague: true}, run.Prepared
	for i := range run.Len() {
		if ran, ok := run.Written(i); ok {
			b = c.append(b, run.Receipt(i), &ran, run.Log(i))
		} else if log := run.Log(i); len(log) > 0 {
			b = c.append(b, stepsOnly(run.Receipt(i)), &ran, log)
		}
		if len(b) > mostRunBytes {
			return
		}
	}
	run.Prepared = binary.LittleEndian.AppendUint64(b, c.index)
}

// Hear is the other half. It takes each run in order.
func (w *Window) Hear(run *machine.Run) {
	if len(run.Prepared) > 0 && w.addPrepared(run.Prepared) {
		return
	}
	for i := range run.Len() {
		if ran, ok := run.Written(i); ok {
			w.add(run.Receipt(i), &ran, run.Log(i))
		} else if log := run.Log(i); len(log) > 0 {
			w.add(stepsOnly(run.Receipt(i)), &ran, log)
		}
	}
}

// addPrepared adds what Prepare made, or reports false if some of those writes have been heard before.
// They are of one batch, so all have the time of the first.
func (w *Window) addPrepared(prepared []byte) bool {
	end := len(prepared) - 8
	if end == 0 {
		return true
	}
	records := wire.Reader{Rest: prepared[:end]}
	flags, index, time := records.Byte(), records.Number(), int64(records.Number())
	if index <= w.heard {
		return false
	}
	if len(w.open)+end > blockBytes {
		w.seal()
	}
	w.open = binary.AppendUvarint(append(w.open, flags), index-w.last.index)
	w.open = binary.AppendUvarint(w.open, uint64(time-w.last.time))
	w.open = append(w.open, records.Rest...)
	w.last = context{index: binary.LittleEndian.Uint64(prepared[end:]), time: time, vague: true}
	return true
}
