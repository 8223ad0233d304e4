package machine

import (
	"slices"
	"time"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine/entry"
	"example.com/rulebook/internal/machine/table"
	"example.com/rulebook/internal/release"
)

// A call that fails under every version may have met an old flaw, or a row that the new rules spoilt. To tell which, the proven
// rules follow a probation's writes, in a shadow of the entries. Such a failure counts only on the shadow's evidence.
//
// So the shadow may be a sample, as long as none of its entries is stale. Whatever writes a key, the shadow follows that or forgets the key.

// These bound the shadow, whose work holds up every call. Changing them changes results.
const (
	mostShadowBytes = 4 << 20
	shadowFuelTime  = 8                             // nanoseconds of logged time pay for one unit of its fuel
	shadowCredit    = int64(160 * time.Millisecond) // it may work so far ahead of that time
	shadeFuel       = 4000                          // for each entry that it stores, and one more for each byte
)

// castShadow gives the active version its shadow. One that follows unproven rules inherits theirs.
func (m *Machine) castShadow() {
	c := m.Catalog()
	active, inherited := c.Active(), m.shadow
	m.shadow = shadow{}
	if active.Probation.Verdict != protocol.ProbationRunning || !release.OnlyNewFailuresCount.At(c.Level) {
		return
	}
	switch proven, g := c.provenReferee(), m.upgrades.migration; {
	case proven == nil:
	case g != nil && g.Version > max(proven.Number, g.began): // An unproven repair writes every entry, and no code can stand in for it.
	default:
		if active.Restores != 0 || c.unproven(&c.Versions[active.Number-2]) {
			m.shadow = inherited
		}
		m.shadow.of, m.shadow.spoilt = proven.Number, false
	}
}

func (s *shadow) mayWork(now int64) bool {
	return s.paidAt-now < shadowCredit && s.bytes < mostShadowBytes
}

// An understudy is the store of a call that runs in a shadow. It reads the entries that the shadow lacks from the state.
type understudy struct {
	*worker
	shadow
}

func (s *understudy) Get(key []byte) (stored table.Record, found bool, number int) {
	if h := s.find(key, s.seed); h != nil {
		return h.stamped(s.upgrades.registry.Stamp), h.exists, len(s.tx.touched)
	}
	stored, found, _ = s.recorder.Get(key)
	return stored, found, len(s.tx.touched)
}

// Put forgets an entry that has stopped before the running pass, since it may be in an old layout.
func (s *understudy) Put(number int, value []byte, layout uint32) {
	if key := s.tx.touched[number].key; s.upgrades.awaitsPass(layout) {
		s.forget(key, s.seed)
	} else {
		s.store(table.Record{Key: key, Value: value, Layout: layout}, true)
	}
}

func (s *understudy) Delete(number int) { s.store(table.Record{Key: s.tx.touched[number].key}, false) }

func (s *understudy) store(r table.Record, exists bool) {
	s.put(r, exists, s.seed)
	s.pay(shadeFuel + int64(len(r.Value)))
}

func (s *understudy) pay(fuel int64) { s.paidAt = max(s.paidAt, s.m.time) + fuel*shadowFuelTime }

// shadowAfter returns the shadow that follows a call or a wake which is about to be stored. An error is the host's trouble.
func (m *Machine) shadowAfter(o *order, e *execution) (shadow, error) {
	next := m.shadow
	if next.mayWork(m.time) {
		s := &understudy{m.workers[0], next}
		if followed, err := s.follow(o, e); followed || err != nil {
			return s.shadow, err
		}
		next = s.shadow
	}
	for i := range e.accesses {
		if a := &e.accesses[i]; a.Wrote() {
			next.forget(a.Key(), m.seed)
		}
	}
	return next, nil
}

// follow reports whether the proven rules got as far as the command did.
func (s *understudy) follow(o *order, e *execution) (followed bool, err error) {
	wrote := !e.wake && !e.readOnly && e.outcome == OK
	for i := range e.accesses {
		switch a := &e.accesses[i]; {
		case !a.Wrote():
		case s.find(a.Key(), s.seed) == nil:
			err = s.preserve(a.Before())
		case !wrote:
			err = s.keepUp(o, a.Key())
		}
		if err != nil {
			return false, err
		}
	}
	if !wrote {
		return true, nil
	}
	if _, err := s.run(o); err != nil {
		return false, err
	}
	s.end()
	return !s.tx.retryable, nil
}

func (s *understudy) end() {
	s.tx.end(false)
	s.pay(s.tx.fuel + s.spent)
}

// shadowThroughPass returns the shadow after the job or the drop that has just begun. An error is the host's trouble.
func (m *Machine) shadowThroughPass() (shadow, error) {
	s := &understudy{m.workers[0], shadow{of: m.shadow.of, spoilt: m.shadow.spoilt}}
	s.standIn = s.of
	defer func() { s.standIn = 0 }()
	for _, h := range m.shadow.sorted() {
		if !s.mayWork(m.time) {
			break
		}
		if err := s.preserve(h.stamped(s.upgrades.registry.Stamp-1), h.exists); err != nil {
			return m.shadow, err
		}
	}
	return s.shadow, nil
}

func (h *shade) stamped(stamp uint32) table.Record {
	return table.Record{Key: h.Key, Value: h.Value, Layout: h.Layout&entry.Headed | stamp}
}

// preserve adds an entry, once it has taken it through the running pass.
func (s *understudy) preserve(stored table.Record, exists bool) error {
	if exists && s.upgrades.awaitsPass(stored.Layout) {
		s.begin(s.upgrades)
		done, err := s.settle(&s.swept, &stored, instant{})
		if s.pay(s.spent); err != nil || done.stopped != nil {
			return err
		}
		stored.Layout, stored.Value = s.swept.Encode(done.stamp, &s.encoded)
		exists = !s.swept.Empty()
	}
	s.store(stored, exists)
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
	s.end()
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

// missedAKey reports whether the latest run took an entry from the state, for want of its own.
func (s *understudy) missedAKey() bool {
	return slices.ContainsFunc(s.tx.touched, func(t touched) bool { return s.find(t.key, s.seed) == nil })
}
