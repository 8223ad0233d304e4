package machine

import (
	"slices"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine/entry"
	"example.com/rulebook/internal/machine/table"
	"example.com/rulebook/internal/release"
)

// A call that fails under every version may have met an old flaw, or a row that the new rules spoilt. To tell which, the proven
// rules follow a probation's writes, in a shadow of the entries. If they fail the call there too, it would have failed with no upgrade.
//
// Most probations meet no such call. So the shadow only keeps each entry as it was before its first write, and defers the commands.

// These bound the shadow, whose work holds up every call. Changing them changes results.
const (
	mostShadowBytes  = 32 << 20
	mostDeferredFuel = 500_000_000          // from then on it follows each command at once
	mostShadowFuel   = 2 * mostDeferredFuel // that it burns in one go
	leastShadowFuel  = 4000                 // for a command or an entry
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
			m.shadow.partial = inherited.partial || inherited.of == 0
		}
		m.shadow.of = proven.Number
	}
}

// An understudy is the store of a call that runs in a shadow. It reads the entries that the shadow lacks from the state.
type understudy struct {
	*worker
	shadow
	burned int64
}

func (m *Machine) understudy() *understudy {
	return &understudy{worker: m.workers[0], shadow: m.shadow}
}

func (s *understudy) Get(key []byte) (stored table.Record, found bool, number int) {
	if h := s.find(key, s.seed); h != nil {
		return h.stamped(s.upgrades.registry.Stamp), h.exists, len(s.tx.touched)
	}
	stored, found, _ = s.recorder.Get(key)
	return stored, found, len(s.tx.touched)
}

// Put loses an entry that has stopped before the running pass, since it may be in an old layout.
func (s *understudy) Put(number int, value []byte, layout uint32) {
	if key := s.tx.touched[number].key; s.upgrades.awaitsPass(layout) {
		s.lose(key)
	} else {
		s.store(table.Record{Key: key, Value: value, Layout: layout}, true)
	}
}

func (s *understudy) Delete(number int) { s.store(table.Record{Key: s.tx.touched[number].key}, false) }

func (s *understudy) store(r table.Record, exists bool) {
	if s.put(r, exists, s.seed); s.bytes > mostShadowBytes {
		s.lose(r.Key)
	}
}

// lose leaves no stale entry, which could blame a sound row.
func (s *understudy) lose(key []byte) {
	s.forget(key, s.seed)
	s.partial = true
}

// shadowAfter returns the shadow that follows a call or a wake which is about to be stored. An error is the host's trouble.
func (m *Machine) shadowAfter(o *order, e *execution) (_ shadow, err error) {
	s, now := m.understudy(), m.upgrades.now(o.time)
	wrote := !e.wake && !e.readOnly && e.outcome == OK
	for i := range e.accesses {
		switch a := &e.accesses[i]; {
		case !a.Wrote():
			continue
		case s.find(a.Key(), s.seed) == nil:
			if err := s.preserve(a.Before()); err != nil {
				return shadow{}, err
			}
		}
		if !wrote { // lest more timers pile up than a call may run
			s.owe(cue{instant: now, args: e.accesses[i].Key()}, e.fuel)
		}
	}
	if wrote {
		s.owe(cue{now, o.method, o.by, o.args}, e.fuel)
	}
	if s.shadow.fuel > mostDeferredFuel || s.bytes > mostShadowBytes*3/4 {
		err = s.catchUp()
	}
	return s.shadow, err
}

func (s *understudy) owe(c cue, fuel int64) {
	s.postpone(c.encode(), s.seed)
	s.shadow.fuel += max(fuel, leastShadowFuel)
}

// catchUp follows the deferred commands. The state still has each entry that they used and the shadow lacks, since nothing has written it.
func (s *understudy) catchUp() error {
	for _, encoded := range s.deferred.oldestFirst() {
		if s.burned > mostShadowFuel {
			s.shadow = shadow{of: s.of, fuel: s.shadow.fuel, partial: true}
			return nil
		}
		s.bytes -= quotaBytes(nil, len(encoded))
		if err := s.follow(decodeCue(encoded)); err != nil {
			return err
		}
	}
	s.deferred = nil
	return nil
}

func (s *understudy) follow(c cue) (err error) {
	s.standIn, s.asOf = s.of, c.version
	defer func() { s.standIn, s.asOf = 0, 0 }()
	o := &order{time: c.time}
	if o.method, o.by, o.args = c.method, c.by, c.args; len(c.method) > 0 {
		_, err = s.run(o)
	} else {
		s.tx.reset(s.worker, s, o, new(execution))
		_, err = s.tx.touch(c.args)
	}
	if err != nil {
		return err
	}
	s.tx.end(false)
	s.burned += max(s.tx.fuel+s.spent, leastShadowFuel)
	if s.tx.retryable { // The proven rules did not get as far as the call did.
		for i := range s.tx.touched {
			s.lose(s.tx.touched[i].key)
		}
	}
	return nil
}

// shadowThroughPass returns the shadow after the job or the drop that has just begun, of which the workers have yet to hear.
// An error is the host's trouble.
func (m *Machine) shadowThroughPass() (shadow, error) {
	s := m.understudy()
	if err := s.catchUp(); err != nil {
		return m.shadow, err
	}
	s.upgrades, s.standIn = m.upgrades, s.of
	defer func() { s.standIn = 0 }()
	for _, h := range s.sorted() {
		if s.burned > mostShadowFuel {
			s.lose(h.Key)
		} else if err := s.preserve(h.stamped(s.upgrades.registry.Stamp-1), h.exists); err != nil {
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
		if s.burned += max(s.spent, leastShadowFuel); err != nil || done.stopped != nil {
			s.forget(stored.Key, s.seed)
			return err
		}
		stored.Layout, stored.Value = s.swept.Encode(done.stamp, &s.encoded)
		exists = !s.swept.Empty()
	}
	s.store(stored, exists)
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
