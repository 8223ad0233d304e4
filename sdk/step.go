package sdk

import (
	"reflect"
	"unsafe"
)

// A step gives a timer, a job or a table the function that the host runs on one entry.
type step struct {
	of *part
	action
}

// An action is no Part. If a module held one of those in a field, the linker would keep its methods in all rules.
type action struct {
	previous reflect.Type // of a conversion
	run      func(e Entry, input unsafe.Pointer) (row unsafe.Pointer)
}

func (s step) declare(m *module) {
	p := m.add(s.of)
	what := p.title()
	if s.previous != nil {
		what = "the conversion of " + what
	}
	switch {
	case s.run == nil:
		m.refuse(what + " has no function")
	case p.kind == formerKind:
		m.refuse(p.title() + " can only be read: convert the table itself")
	case p.step.run != nil:
		m.refuse(what + " is in the rules twice")
	}
	p.step = s.action
}

// A Timer runs a function on an entry at a time that the rules set. Each entry has its own.
type Timer struct{ part *part }

// Timer makes a timer that is deleted with this table's row. Put its [Timer.Runs] in Rules.Parts.
func (t Table[T]) Timer(name string) Timer {
	return Timer{&part{kind: timerKind, name: name, owner: t.part.made()}}
}

// Set makes the timer due at a time in Unix nanoseconds, in place of any other. 0 cancels it.
// An early time is moved to 1 ns after e.Now(), or to 1 s after it in a timer, a job or a conversion.
func (t Timer) Set(e Entry, at int64) { setTimer(e.key, t.part.position(), at) }

// Due returns the time that the timer is set to, or 0.
func (t Timer) Due(e Reader) int64 { return getTimer(seenOf(e).key, t.part.position()) }

// Runs gives the timer its function. That runs once for each time that comes due, and before any later call sees the entry.
// To repeat, it sets the timer again. If it panics or meets a limit, it changes nothing.
func (t Timer) Runs(run func(e Entry)) Part {
	s := step{of: t.part}
	if run != nil {
		s.run = func(e Entry, _ unsafe.Pointer) unsafe.Pointer {
			run(e)
			return nil
		}
	}
	return s
}

// Job makes a function that an operator can run once on every entry that has a row in a table.
// If it panics or meets a limit, that entry is left as it was.
func Job[T, Args any](over Table[T], name, doc string, run func(e Entry, args Args)) Part {
	s := step{of: &part{kind: jobKind, name: name, doc: doc, value: reflect.TypeFor[Args](), owner: over.part.made()}}
	if run != nil {
		s.run = func(e Entry, args unsafe.Pointer) unsafe.Pointer {
			run(e, *(*Args)(args))
			return nil
		}
	}
	return s
}

// Convert makes the conversion of a table or a list from its previous layout, whose row type was Old. For a list, run is called for each row.
//
// Unlike that of [From], it may use the rest of its entry, but for the tables that this version converts. So it can split a type.
func Convert[Old, T any](to Rows[T], run func(e Entry, old *Old) T) Part {
	s := step{to.rowsOf(nil).made(), action{previous: reflect.TypeFor[Old]()}}
	switch {
	case run == nil:
	case s.of.owner == nil:
		s.run = converting(run)
	default:
		s.previous = reflect.TypeFor[listRow[Old]]()
		s.run = converting(func(e Entry, old *listRow[Old]) listRow[T] {
			rows := Slice[T](len(old.Rows))
			for i := range old.Rows {
				rows = append(rows, run(e, &old.Rows[i]))
			}
			return listRow[T]{rows}
		})
	}
	return s
}

func converting[Old, T any](run func(Entry, *Old) T) func(Entry, unsafe.Pointer) unsafe.Pointer {
	return func(e Entry, old unsafe.Pointer) unsafe.Pointer {
		row := Slice[T](1)[:1]
		row[0] = run(e, (*Old)(old))
		return unsafe.Pointer(&row[0])
	}
}
