package machine

import (
	"bytes"
	"slices"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine/codec"
	"example.com/rulebook/internal/machine/entry"
	"example.com/rulebook/internal/machine/settings"
	"example.com/rulebook/internal/machine/table"
	"example.com/rulebook/internal/release"
)

// A store is where a transaction reads its entries, and writes them in the end. See table.Recorder.
type store interface {
	Get(key []byte) (stored table.Record, found bool, number int)
	Put(number int, value []byte, layout uint32)
	Delete(number int)
}

// transaction is the entries as one call sees them. Its writes wait here until
// the call has succeeded, so a call that has not leaves no trace.
type transaction struct {
	*execution
	host
	worker  *worker
	store   store
	method  []byte
	time    int64
	touched []touched
	byKey   map[string]int // positions of the touched entries after the first few
	encoded []byte
	hasty   bool      // it is only a trial: see wouldMakeRoom
	stored  entry.Log // of the steps that were, and the call's events
	// These are in bytes of Limits.StateBytes.
	growth, converted int64 // by the call's own writes, and by steps
	added             int   // entries that it has made, less those that it has deleted
}

// touched is an entry, which may be empty, as the call has left it so far.
type touched struct {
	working
	key     []byte
	access  int     // the store's number for it
	size    int64   // before the call wrote it
	deleted []uint8 // the tables whose rows the call has deleted while it was stuck

	// These are what its steps made of it. They count only if it has changed.
	settlement
	settled table.Record // without a key if they left it empty
	grown   int64
	log     entry.Log
}

// fewRecords are quicker to search than to look up.
const fewRecords = 8

func (tx *transaction) reset(w *worker, s store, o *order, e *execution) {
	*e = execution{}
	e.needs = settings.NoRoom
	w.begin(w.catalog)
	tx.execution, tx.worker, tx.store, tx.method = e, w, s, o.Method
	tx.touched, tx.byKey, tx.growth, tx.converted, tx.added = tx.touched[:0], nil, 0, 0, 0
	tx.time, tx.events = o.time, tx.events[:0]
	if tx.catalog != w.catalog {
		tx.catalog, tx.entries, tx.held = w.catalog, tx, &w.held
		tx.bind(w.catalog.Active().Number)
	}
}

// touch returns a key's entry. Every key counts against the limit,
// whether or not it has steps to run, so that no call can tell where the background is.
func (tx *transaction) touch(key []byte) (*touched, error) {
	for i := range min(len(tx.touched), fewRecords) {
		if bytes.Equal(tx.touched[i].key, key) {
			return &tx.touched[i], nil
		}
	}
	if i, ok := tx.byKey[string(key)]; ok {
		return &tx.touched[i], nil
	}
	i := len(tx.touched)
	if most := tx.catalog.Limits.Touches; int64(i) == most {
		return nil, beyond(protocol.TooManyRecords, "one command may touch at most %d records", most)
	}
	r := tx.spare()
	if err := tx.read(key, r); err != nil {
		return nil, err
	}
	if i == fewRecords {
		tx.byKey = map[string]int{}
	}
	if tx.byKey != nil {
		tx.byKey[string(key)] = i
	}
	tx.touched = tx.touched[:i+1]
	return r, nil
}

// spare returns the place after the touched entries, with the memory that an earlier call left there.
func (tx *transaction) spare() *touched {
	n := len(tx.touched)
	tx.touched = slices.Grow(tx.touched, 1)
	return &tx.touched[:n+1][n]
}

// read sets r to a key's entry, settled.
func (tx *transaction) read(key []byte, r *touched) (err error) {
	w := tx.worker
	stored, found, access := tx.store.Get(key)
	r.key, r.access, r.written, r.deleted = tx.hold(key), access, false, r.deleted[:0]
	if !found {
		r.Reset()
		r.size, r.settlement = 0, settlement{}
		return nil
	}
	logged := len(w.log)
	r.settlement, err = w.settle(&r.Entry, &stored, tx.catalog.Now(tx.time))
	r.size = settings.QuotaBytes(key, len(stored.Value)-int(r.noteBytes))
	if err != nil || !r.changed {
		return err
	}
	r.settled, r.log = table.Record{}, w.log[logged:]
	if !r.Empty() {
		layout, value := r.Encode(r.stamp, &tx.encoded)
		if !r.Plain() {
			value = tx.hold(value)
		}
		r.settled = table.Record{Key: r.key, Value: value, Layout: layout}
	}
	r.grown = r.quotaBytes() - r.size
	r.size += r.grown
	tx.converted += r.grown
	return nil
}

// quotaBytes leaves out the notes that timers wait. So a timer can fail however full the state is, and setting it again makes no room.
func (r *touched) quotaBytes() int64 {
	if r.Empty() {
		return 0
	}
	return settings.QuotaBytes(r.key, r.Size()-r.NoteBytes())
}

// open ends a call that needs an entry with steps still outstanding.
func (tx *transaction) open(key []byte, how use) (*working, error) {
	r, err := tx.touch(key)
	if err != nil {
		return nil, err
	}
	if tx.hasty && r.stopped == errCatchingUp {
		if err := tx.passOverSteps(r); err != nil {
			return nil, err
		}
	}
	if stuck, ok := r.stopped.(*stuckError); ok {
		if tx.useStuck(r, stuck, how) {
			return &r.working, nil
		}
		tx.worker.report(stuck.method(), stuck.reason, stuck.printed)
	}
	return &r.working, r.stopped
}

// Get is the host's, by a shorter way.
func (tx *transaction) Get(key []byte) ([]byte, bool, error) {
	e, err := tx.open(key, use{})
	if err != nil {
		return nil, false, err
	}
	value, found := e.Row(entry.Records)
	return value, found, nil
}

// Put, PutRow, SetTimer and Emit check what only a call can get wrong: the key of a step is one that is stored.
func (tx *transaction) Put(key, value []byte) error { return tx.PutRow(key, entry.Records, value) }

func (tx *transaction) PutRow(key []byte, table int, value []byte) error {
	if !tx.keyFits(key) {
		return tx.badKey(key)
	}
	if most := tx.catalog.Limits.RecordBytes; int64(len(value)) > most {
		return beyond(protocol.RecordTooLarge, "record %q has %d bytes, and the limit is %d", key, len(value), most)
	}
	e, err := tx.open(key, use{puts, tx.binding.Tables[table]})
	if err == nil {
		tx.put(e, table, value)
	}
	return err
}

func (tx *transaction) SetTimer(key []byte, timer int, at int64) error {
	if at != 0 && !tx.keyFits(key) && release.TimersCheckTheirKeys.At(tx.catalog.Level) {
		return tx.badKey(key)
	}
	return tx.host.SetTimer(key, timer, at)
}

func (tx *transaction) Emit(key []byte, event int, value []byte) error {
	if !tx.keyFits(key) {
		return tx.badKey(key)
	}
	return tx.host.Emit(key, event, value)
}

func (tx *transaction) keyFits(key []byte) bool {
	return len(key) > 0 && int64(len(key)) <= tx.catalog.Limits.KeyBytes
}

func (tx *transaction) badKey(key []byte) error {
	return beyond(protocol.BadKey, "a key has %d bytes, and must have 1 to %d", len(key), tx.catalog.Limits.KeyBytes)
}

// weigh adds up what the call has written. It says why that cannot be stored, or returns nil.
func (tx *transaction) weigh() *limitError {
	for i := range tx.touched {
		if r := &tx.touched[i]; r.written {
			if !r.Plain() { // or PutRow has checked it
				if flaw := tx.flaw(&r.Entry); flaw != nil {
					return flaw
				}
			}
			tx.growth += r.quotaBytes() - r.size
			tx.added += int(codec.Flag(!r.Empty())) - int(codec.Flag(r.size > 0))
		}
	}
	return nil
}

// roomNeeded returns how much the state must have left for the call's writes to be kept.
func (tx *transaction) roomNeeded() int64 {
	if tx.growth <= 0 {
		return settings.NoRoom
	}
	return tx.growth + tx.converted + tx.catalog.Withheld(tx.added > 0)
}

// end stores the call's writes and events if it succeeded. Its steps stay whatever became of it, if they fit, since no command can tell.
func (tx *transaction) end(inTurn bool) {
	w := tx.worker
	tx.stored = tx.stored[:0]
	for i := range tx.touched {
		r := &tx.touched[i]
		if r.changed {
			tx.stored = append(tx.stored, r.log...)
			tx.jobFailures += int32(codec.Flag(r.jobFailed))
		}
		switch {
		case r.written && tx.outcome == OK:
			tx.storeWritten(r, inTurn)
		case r.changed:
			storeSettled(tx.store, r.access, r.settled)
		}
	}
	if tx.outcome == OK {
		tx.stored.AddEvents(tx.events)
	}
	for _, f := range w.failures {
		w.report(f.method, f.reason, f.printed)
	}
}

func (tx *transaction) storeWritten(r *touched, inTurn bool) {
	if r.Empty() {
		tx.store.Delete(r.access)
		return
	}
	layout, value := r.Encode(tx.catalog.Stamp, &tx.encoded)
	if inTurn { // a fault in an optimistic execution might be thrown away
		value = tx.worker.m.faults.tamper(value)
	}
	tx.store.Put(r.access, value, layout)
}

// storeSettled stores what steps have made of an entry, which has no key if they left it empty.
func storeSettled(s store, number int, settled table.Record) {
	if settled.Key == nil {
		s.Delete(number)
	} else {
		s.Put(number, settled.Value, settled.Layout)
	}
}
