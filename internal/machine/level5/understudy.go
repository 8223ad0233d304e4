package level5

import (
	"example.com/rulebook/internal/machine/entry"
	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/machine/settings"
	"example.com/rulebook/internal/machine/table"
)

// A call that fails under every version may have met an old flaw, or a row that the new rules spoilt. To tell which, the proven
// rules follow a probation's writes, in a shadow of the entries. If they fail the call there too, it would have failed with no upgrade.
//
// Most probations meet no such call. So the shadow only keeps each entry as it was before its first write, and defers the commands.
// Its work holds up every call, so it catches up by slices, and questions.go says what a call that waits for it counts as.

// These bound the shadow. Changing them changes results.
const (
	MostShadowBytes  = 32 << 20
	mostDeferredFuel = 500_000_000          // from then on it catches up, and follows each command at once
	mostShadowFuel   = 2 * mostDeferredFuel // that it burns when a pass begins
	leastShadowFuel  = 4000                 // for a command or an entry
	sliceFuel        = 3_000_000            // that it may save up for catching up
	nanosForAFuel    = 4                    // of logged time, so it takes about a quarter of one core
)

// An understudy keeps a shadow up with the state. It is the Entries of a run in that shadow, and reads what the shadow lacks from the state.
type understudy struct {
	Shadow
	executor Executor
	catalog  *lifecycle.Catalog
	seed     uint64
	burned   int64
	lost     bool // an entry, for which the state will soon hold a later one
	findings []finding
}

func (p *Probation) understudy() *understudy {
	return &understudy{Shadow: *p.Shadow, executor: p.Executor, catalog: p.Executor.Catalog(), seed: p.Seed}
}

func (s *understudy) Get(key []byte) (table.Record, bool) {
	if h := s.find(key, s.seed); h != nil {
		return h.stamped(s.catalog.Stamp), h.exists
	}
	return s.executor.Stored(key)
}

// Put loses an entry that has stopped before the running pass, since it may be in an old layout.
func (s *understudy) Put(r table.Record) {
	if s.catalog.AwaitsPass(r.Layout) {
		s.lose(r.Key)
	} else {
		s.store(r, true)
	}
}

func (s *understudy) Delete(key []byte) { s.store(table.Record{Key: key}, false) }

// takeIn has the shadow follow a call or a wake which is about to be stored, now or later. An error is the host's trouble.
func (s *understudy) takeIn(call *Call, question bool) error {
	behind, before, now := !s.deferred.empty(), s.fuel, s.catalog.Now(call.Time)
	if question {
		s.ask(call)
	}
	for i := range call.Accesses {
		a := &call.Accesses[i]
		if !a.Wrote() {
			continue
		}
		if s.find(a.Key(), s.seed) == nil {
			stored, exists := a.Before()
			if err := s.preserve(stored, exists, 0); err != nil {
				return err
			}
		}
		if !call.Wrote { // Only steps changed the entry. It follows those too, or more timers might pile up than a call may run.
			s.owe(cue{Instant: now, args: a.Key()}, call.Fuel)
		}
	}
	if call.Wrote {
		s.owe(cue{Instant: now, method: call.Method, by: call.By, args: call.Args}, call.Fuel)
	}
	switch own := s.fuel - before; {
	case s.Bytes > MostShadowBytes/2: // so that it has caught up before it is full
		return s.keepUp(behind, call.Time, 2*own)
	case s.fuel > mostDeferredFuel:
		return s.keepUp(behind, call.Time, own)
	case s.Questions > 0 || s.lost:
		return s.keepUp(behind, call.Time, 0)
	}
	return nil
}

func (s *understudy) store(r table.Record, exists bool) {
	s.put(r, exists, s.seed)
	if s.Bytes > MostShadowBytes {
		s.lose(r.Key)
	}
}

// lose leaves no stale entry, which could blame a sound row.
func (s *understudy) lose(key []byte) {
	s.forget(key, s.seed)
	s.Partial, s.lost = true, true
}

func (s *understudy) owe(c cue, fuel int64) {
	s.postpone(c.encode(), s.seed)
	s.fuel += max(fuel, leastShadowFuel)
}

// keepUp follows the latest command, or else one slice of those that are deferred: what the logged time has earned, and some more fuel.
func (s *understudy) keepUp(behind bool, now, more int64) error {
	if !behind {
		return s.catchUp(func() bool { return true })
	}
	s.restedAt = max(s.restedAt, now) - more*nanosForAFuel
	start, allowed := s.burned, sliceFuel-(s.restedAt-now)/nanosForAFuel
	err := s.catchUp(func() bool { return s.burned-start < allowed && !s.lost })
	s.restedAt += (s.burned - start) * nanosForAFuel
	if s.lost || s.Bytes > MostShadowBytes {
		s.giveUp()
	}
	return err
}

// catchUp follows deferred commands. The state still has each entry that they used and the shadow lacks, since nothing has written it.
func (s *understudy) catchUp(goesOn func() bool) error {
	for !s.deferred.empty() && goesOn() {
		encoded := s.deferred.pop(s.seed)
		s.Bytes -= settings.QuotaBytes(nil, len(encoded))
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
	s.Shadow = Shadow{Of: s.Of, fuel: s.fuel, unclear: s.unclear, Partial: true}
}

func (h *shade) stamped(stamp uint32) table.Record {
	return table.Record{Key: h.Key, Value: h.Value, Layout: h.Layout&entry.Headed | stamp}
}

func (s *understudy) follow(c cue) (err error) {
	switch {
	case c.question:
		return s.answer(c)
	case len(c.method) > 0:
		_, _, err = s.executor.Call(s.Of, c.Instant, c.method, c.by, c.args, s)
	default:
		err = s.executor.RunTimers(s.Of, c.Instant, c.args, s)
	}
	if err != nil {
		return err
	}
	endedEarly := s.executor.Store()
	s.burned += s.cost()
	if endedEarly { // The proven rules did not get as far as the call did.
		for _, t := range s.executor.Touched() {
			s.lose(t.Key)
		}
	}
	return nil
}

// cost returns what the latest run counts for.
func (s *understudy) cost() int64 { return max(s.executor.Burned(), leastShadowFuel) }

// FollowPass takes the shadow through the job or the drop that has just begun, of which the executor has yet to hear.
// It returns the failures that it has found to count. After an error, which is the host's trouble, nothing has changed.
func (p *Probation) FollowPass() (failures uint32, err error) {
	s := p.understudy()
	if err := s.catchUp(func() bool { return s.burned <= mostShadowFuel }); err != nil {
		return 0, err
	}
	s.giveUp()
	s.catalog = p.Catalog
	for _, h := range s.sorted() {
		if s.burned > mostShadowFuel {
			s.lose(h.Key)
		} else if err := s.preserve(h.stamped(s.catalog.Stamp-1), h.exists, s.Of); err != nil {
			return 0, err
		}
	}
	*p.Shadow = s.Shadow
	return uint32(len(s.findings)), nil
}

// preserve adds an entry, once it has taken it through the running pass. Unless standIn is 0, no later version's code runs its timers.
func (s *understudy) preserve(stored table.Record, exists bool, standIn uint32) error {
	if exists && s.catalog.AwaitsPass(stored.Layout) {
		passed, err := s.executor.TakeThroughPass(s.catalog, standIn, stored)
		s.burned += max(passed.Burned, leastShadowFuel)
		if err != nil || passed.Stopped {
			s.forget(stored.Key, s.seed)
			return err
		}
		stored, exists = passed.Record, passed.Exists
	}
	s.store(stored, exists)
	return nil
}
