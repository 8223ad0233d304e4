package machine

import (
	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine/entry"
	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/machine/table"
	"example.com/rulebook/internal/sandbox"
)

// A call that fails under every version may have met an old flaw, or a row that the new rules spoilt. To tell which, the proven
// rules follow a probation's writes, in a shadow of the entries. If they fail the call there too, it would have failed with no upgrade.
//
// Most probations meet no such call. So the shadow only keeps each entry as it was before its first write, and defers the commands.
// Its work holds up every call, so it catches up by slices, and level5_questions.go says what a call that waits for it counts as.

// These bound the shadow. Changing them changes results.
const (
	mostShadowBytes  = 32 << 20
	mostDeferredFuel = 500_000_000          // from then on it catches up, and follows each command at once
	mostShadowFuel   = 2 * mostDeferredFuel // that it burns when a pass begins
	leastShadowFuel  = 4000                 // for a command or an entry
	failedFuel       = 20_000               // for a call or a step that fails, and so forfeits far more than it has burned
	sliceFuel        = 3_000_000            // that it may save up for catching up
	nanosForAFuel    = 4                    // of logged time, so it takes about a quarter of one core
)

// castShadow gives the active version its shadow. One that follows unproven rules inherits theirs.
func (m *Machine) castShadow() {
	c := m.Catalog()
	active, inherited := c.Active(), m.shadow
	m.shadow = shadow{}
	if active.Probation.Verdict != protocol.ProbationRunning || !castsShadows(c.Level) {
		return
	}
	proven := c.ProvenReferee()
	if proven == nil {
		return
	}
	if active.Restores != 0 || c.Unproven(&c.Versions[active.Number-2]) {
		m.shadow = inherited
		m.shadow.partial = inherited.partial || inherited.of == 0
		m.shadow.questions, m.shadow.unclear = 0, 0
	}
	m.shadow.of = proven.Number
	m.shadow.partial = m.shadow.partial || m.catalog.PassRepairedSince(proven.Number) // It writes every entry, and no code can stand in for it.
}

// An understudy is the store of a call that runs in a shadow. It reads the entries that the shadow lacks from the state.
type understudy struct {
	*worker
	shadow
	burned   int64
	lost     bool // an entry, for which the state will soon hold a later one
	findings []finding
}

func (m *Machine) understudy() *understudy {
	return &understudy{worker: m.workers[0], shadow: m.shadow}
}

func (s *understudy) Get(key []byte) (stored table.Record, found bool, number int) {
	if h := s.find(key, s.seed); h != nil {
		return h.stamped(s.catalog.Stamp), h.exists, len(s.tx.touched)
	}
	stored, found, _ = s.recorder.Get(key)
	return stored, found, len(s.tx.touched)
}

// Put loses an entry that has stopped before the running pass, since it may be in an old layout.
func (s *understudy) Put(number int, value []byte, layout uint32) {
	if key := s.tx.touched[number].key; s.catalog.AwaitsPass(layout) {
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
	s.partial, s.lost = true, true
}

// takeIn has the shadow follow a call or a wake which is about to be stored, now or later. An error is the host's trouble.
func (s *understudy) takeIn(o *order, e *execution, question bool) error {
	behind, before, now := !s.deferred.empty(), s.shadow.fuel, s.catalog.Now(o.time)
	if question {
		s.ask(o)
	}
	wrote := !e.wake && !e.readOnly && e.outcome == OK
	for i := range e.accesses {
		switch a := &e.accesses[i]; {
		case !a.Wrote():
			continue
		case s.find(a.Key(), s.seed) == nil:
			if err := s.preserve(a.Before()); err != nil {
				return err
			}
		}
		if !wrote { // lest more timers pile up than a call may run
			s.owe(cue{Instant: now, args: e.accesses[i].Key()}, e.fuel)
		}
	}
	if wrote {
		s.owe(cue{Instant: now, method: o.Method, by: o.By, args: o.Args}, e.fuel)
	}
	switch own := s.shadow.fuel - before; {
	case s.bytes > mostShadowBytes/2: // so that it has caught up before it is full
		return s.keepUp(behind, o.time, 2*own)
	case s.shadow.fuel > mostDeferredFuel:
		return s.keepUp(behind, o.time, own)
	case s.questions > 0 || s.lost:
		return s.keepUp(behind, o.time, 0)
	}
	return nil
}

func (s *understudy) owe(c cue, fuel int64) {
	s.postpone(c.encode(), s.seed)
	s.shadow.fuel += max(fuel, leastShadowFuel)
}

// keepUp follows the latest command, or else one slice of those that are deferred: what the logged time has earned, and some more fuel.
func (s *understudy) keepUp(behind bool, now, more int64) error {
	if !behind {
		return s.catchUp(func() bool { return true })
	}
	s.restedAt = max(s.restedAt, now) - more*nanosForAFuel
	start, allowed := s.burned, sliceFuel-(s.restedAt-now)/nanosForAFuel
	err := s.catchUp(func() bool { return s.burned-start < allowed && !s.lost })
	if s.restedAt += (s.burned - start) * nanosForAFuel; s.lost || s.bytes > mostShadowBytes {
		s.giveUp()
	}
	return err
}

// catchUp follows deferred commands. The state still has each entry that they used and the shadow lacks, since nothing has written it.
func (s *understudy) catchUp(goesOn func() bool) error {
	for !s.deferred.empty() && goesOn() {
		encoded := s.deferred.pop(s.seed)
		s.bytes -= quotaBytes(nil, len(encoded))
		if err := s.follow(decodeCue(encoded)); err != nil {
			return err
		}
	}
	return nil
}

// giveUp begins afresh if any command is still deferred, since the entries that it used may be gone.
func (s *understudy) giveUp() {
	if s.deferred.empty() {
		return
	}
	for _, encoded := range s.deferred.oldestFirst() {
		if c := decodeCue(encoded); c.question && c.Version == s.catalog.Active().Number {
			s.leaveUnclear(c)
		}
	}
	s.shadow = shadow{of: s.of, fuel: s.shadow.fuel, unclear: s.unclear, partial: true}
}

func (s *understudy) follow(c cue) (err error) {
	s.standIn, s.asOf = s.of, c.Version
	defer func() { s.standIn, s.asOf = 0, 0 }()
	o := &order{time: c.Time}
	switch o.Method, o.By, o.Args = c.method, c.by, c.args; {
	case c.question:
		return s.answer(c, o)
	case len(c.method) > 0:
		_, err = s.run(o)
	default:
		s.recorder.Begin(s.table.Pending()) // Its last overlay may hold drafts, which differ from replica to replica.
		s.tx.reset(s.worker, s, o, new(execution))
		_, err = s.tx.touch(c.args)
	}
	if err != nil {
		return err
	}
	s.tx.end(false)
	s.burned += s.cost()
	if s.tx.retryable { // The proven rules did not get as far as the call did.
		for i := range s.tx.touched {
			s.lose(s.tx.touched[i].key)
		}
	}
	return nil
}

// cost returns about what the latest run and its steps have really burned.
func (s *understudy) cost() int64 {
	fuel := s.tx.fuel + s.spent - s.forfeited
	if s.tx.outcome == Failed {
		fuel -= forfeit(s.tx.fuel, s.tx.reason)
	}
	return max(fuel, leastShadowFuel)
}

// forfeit returns the part of a failure's fuel that the shadow does not count as work.
func forfeit(fuel int64, reason string) int64 {
	if reason == sandbox.OutOfFuel {
		return 0
	}
	return max(fuel-failedFuel, 0)
}

// shadowThroughPass takes the shadow through the job or the drop that has just begun, of which the workers have yet to hear.
// The next call draws the verdict from what it finds. After an error, which is the host's trouble, nothing has changed.
func (m *Machine) shadowThroughPass() error {
	s := m.understudy()
	if err := s.catchUp(func() bool { return s.burned <= mostShadowFuel }); err != nil {
		return err
	}
	s.giveUp()
	s.catalog, s.standIn = m.catalog, s.of
	defer func() { s.standIn = 0 }()
	for _, h := range s.sorted() {
		if s.burned > mostShadowFuel {
			s.lose(h.Key)
		} else if err := s.preserve(h.stamped(s.catalog.Stamp-1), h.exists); err != nil {
			return err
		}
	}
	m.shadow = s.shadow
	m.tally.Failures += uint32(len(s.findings))
	return nil
}

func (h *shade) stamped(stamp uint32) table.Record {
	return table.Record{Key: h.Key, Value: h.Value, Layout: h.Layout&entry.Headed | stamp}
}

// preserve adds an entry, once it has taken it through the running pass.
func (s *understudy) preserve(stored table.Record, exists bool) error {
	if exists && s.catalog.AwaitsPass(stored.Layout) {
		s.begin(s.catalog)
		done, err := s.settle(&s.swept, &stored, lifecycle.Instant{})
		if s.burned += max(s.spent-s.forfeited, leastShadowFuel); err != nil || done.stopped != nil {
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
