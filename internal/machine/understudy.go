package machine

import (
	"slices"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine/entry"
	"example.com/rulebook/internal/machine/table"
	"example.com/rulebook/internal/release"
)

// A call that fails under every version may have met an old flaw, or a row that the new rules spoilt. To tell which, the proven
// rules follow each write of a probation, in a shadow of the entries. If they fail the call there too, it would have failed with no upgrade.

// A shadow that passes either of these follows no more. Changing them changes results.
const (
	mostShadowCalls = 100_000
	mostShadowBytes = 32 << 20
)

// castShadow gives the active version its shadow, given whether it has run calls without one. One that follows unproven rules inherits theirs.
func (m *Machine) castShadow(late bool) {
	c := m.Catalog()
	active, inherited := c.Active(), m.shadow
	m.shadow = shadow{}
	if active.Probation.Verdict != protocol.ProbationRunning || !release.OnlyNewFailuresCount.At(c.Level) {
		return
	}
	switch proven := c.provenReferee(); {
	case proven == nil:
	case c.Migration != nil && c.Migration.Version > proven.Number: // The sweep would write with unproven code, and unfollowed.
	default:
		missed := late || active.Restores != 0 || c.unproven(&c.Versions[active.Number-2])
		m.shadow = shadow{jobs: uint32(len(c.Jobs)), late: missed}
		if missed && inherited.of != 0 && !inherited.full() {
			m.shadow = inherited
		}
		m.shadow.of = proven.Number
	}
}

func (s *shadow) full() bool { return s.calls >= mostShadowCalls || s.bytes >= mostShadowBytes }

// shadowIsWhole reports whether the shadow has every entry that unproven rules have written. It does not follow a job's sweep.
func (m *Machine) shadowIsWhole() bool {
	return !m.shadow.late && !m.shadow.full() && int(m.shadow.jobs) == len(m.upgrades.registry.Jobs)
}

// An understudy is the store of a call that runs in a shadow. It reads the entries that the shadow lacks from the state.
type understudy struct {
	*worker
	shadow
}

func (s *understudy) Get(key []byte) (stored table.Record, found bool, number int) {
	if h := s.find(key, s.seed); h != nil {
		stored = h.Record
		stored.Layout = stored.Layout&entry.Headed | s.upgrades.registry.Stamp // It takes no part in later passes.
		return stored, h.exists, len(s.tx.touched)
	}
	stored, found, _ = s.recorder.Get(key)
	return stored, found, len(s.tx.touched)
}

// Put leaves out an entry that has stopped before the running pass, since it may be in an old layout.
func (s *understudy) Put(number int, value []byte, layout uint32) {
	if !s.upgrades.awaitsPass(layout) {
		s.put(table.Record{Key: s.tx.touched[number].key, Value: value, Layout: layout}, true, s.seed)
	}
}

func (s *understudy) Delete(number int) {
	s.put(table.Record{Key: s.tx.touched[number].key}, false, s.seed)
}

// shadowAfter returns the shadow that follows a call or a wake which is about to be stored. An error is the host's trouble.
func (m *Machine) shadowAfter(o *order, e *execution) (shadow, error) {
	if m.shadow.full() {
		return m.shadow, nil
	}
	s := &understudy{m.workers[0], m.shadow}
	follows := !e.wake && !e.readOnly && e.outcome == OK
	for i := range e.accesses {
		var err error
		switch a := &e.accesses[i]; {
		case !a.Wrote():
		case s.find(a.Key(), s.seed) == nil:
			err = s.preserve(a.Before())
		case !follows:
			err = s.keepUp(o, a.Key())
		}
		if err != nil {
			return shadow{}, err
		}
	}
	if !follows {
		return s.shadow, nil
	}
	if _, err := s.run(o); err != nil {
		return shadow{}, err
	}
	s.tx.end(false)
	s.calls++
	return s.shadow, nil
}

// preserve adds an entry as it was before the probation's first write. It takes it through a pass from before that, as the sweep might have.
func (s *understudy) preserve(stored table.Record, exists bool) error {
	if exists && s.upgrades.awaitsPass(stored.Layout) && int(s.jobs) == len(s.upgrades.registry.Jobs) {
		s.begin(s.upgrades)
		done, err := s.settle(&s.swept, &stored, instant{})
		if err != nil || done.stopped != nil {
			return err
		}
		stored.Layout, stored.Value = s.swept.Encode(done.stamp, &s.encoded)
		exists = !s.swept.Empty()
	}
	s.put(stored, exists, s.seed)
	return nil
}

// keepUp runs a key's due timers, as a command has done in the state, lest more pile up than a call may run.
func (s *understudy) keepUp(o *order, key []byte) error {
	s.standIn = s.of
	defer func() { s.standIn = 0 }()
	s.tx.reset(s.worker, s, o, new(execution))
	if _, err := s.tx.touch(key); err != nil {
		return err
	}
	s.tx.end(false)
	s.calls++
	return nil
}

// run runs a call under the proven rules, which also stand in for any later code of its keys' timers.
func (s *understudy) run(o *order) (Outcome, error) {
	s.standIn = s.of
	defer func() { s.standIn = 0 }()
	return s.runUnder(&s.proven, s.of, o, s)
}

// lackedARow reports whether the latest run touched a key with a row that the proven rules can read, and only later ones have made.
// To fail without that row says nothing.
func (s *understudy) lackedARow() bool {
	var stored, shaded entry.Entry
	r := s.upgrades.registry
	return slices.ContainsFunc(s.tx.touched, func(t touched) bool {
		h := s.find(t.key, s.seed)
		record, found, _ := s.recorder.Get(t.key)
		if h == nil || !found {
			return false
		}
		if shaded.Reset(); r.Decode(&stored, record) != nil || h.exists && r.Decode(&shaded, h.Record) != nil {
			return true
		}
		return slices.ContainsFunc(stored.Rows, func(row entry.Row) bool {
			_, has := shaded.Row(row.Table)
			return !has && !r.Tables[row.Table].List && r.hasTable(s.of, row.Table)
		})
	})
}
