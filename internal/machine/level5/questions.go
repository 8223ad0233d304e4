package level5

import (
	"bytes"
	"slices"

	"example.com/rulebook/internal/machine/codec"
	"example.com/rulebook/internal/machine/entry"
)

// When the proven rules also fail a call on the state's rows, the call becomes a question: would they fail it on the shadow's rows too?
// It waits behind the deferred commands, and has one of three answers:
//
//   - They accept or decline it there. So the new rules have spoilt a row, and the failure counts.
//   - They fail it, and the shadow is whole. So the call would have failed with no upgrade, and does not count.
//   - The shadow cannot say, because it is partial, or lacks a row that the call read, or the proven rules refuse the call.
//     Then nothing can tell an old flaw from a spoilt row, and the failure counts as an unclear one. If most failures are unclear,
//     the probation fails without a rollback. Any caller could have caused them, so the operator decides.

// A finding is a question whose failure counts.
type finding struct{ method, by []byte }

func (s *understudy) leaveUnclear(c cue) {
	s.findings = append(s.findings, finding{c.method, c.by})
	s.unclear++
}

// ask queues a call that the referees have just failed.
func (s *understudy) ask(call *Call) {
	s.owe(cue{s.catalog.Now(call.Time), call.Method, call.By, call.Args, true, s.rowsMet()}, s.cost())
	s.Questions++
}

// answer drops a question about an earlier version, whose probation is over.
func (s *understudy) answer(c cue) error {
	if c.Version != s.catalog.Active().Number {
		return nil
	}
	refused, failed, err := s.executor.Call(s.Of, c.Instant, c.method, c.by, c.args, s)
	if err != nil {
		return err
	}
	s.burned += s.cost()
	s.Questions--
	switch {
	case refused, s.lackedARow(c.rows), failed && s.Partial:
		s.leaveUnclear(c)
	case !failed:
		s.findings = append(s.findings, finding{c.method, c.by})
	}
	return nil
}

// rowsMet encodes each key of the latest run, with those of its settled rows that the run read and the proven rules know.
// A list stands for the row that owns it.
func (s *understudy) rowsMet() []byte {
	var e codec.Encoder
	var stored entry.Entry
	r := s.catalog.Registry
	for _, t := range s.executor.Touched() {
		record, found := s.executor.Stored(t.Key)
		if t.Changed {
			record, found = t.Settled, t.Settled.Key != nil
		}
		if !found || r.Decode(&stored, record) != nil {
			continue
		}
		for _, row := range stored.Rows {
			if r.Tables[row.Table].List && t.Read.has(row.Table) {
				t.Read.Add(r.Tables[row.Table].Owner)
			}
		}
		var tables []uint8
		for _, row := range stored.Rows {
			if !r.Tables[row.Table].List && t.Read.has(row.Table) && r.HasTable(s.Of, row.Table) {
				tables = append(tables, row.Table)
			}
		}
		e.String(string(t.Key))
		e.String(string(tables))
	}
	return e
}

// lackedARow reports whether the latest run touched a key with one of those rows, and only later rules have made it.
// What the proven rules do without that row says nothing.
func (s *understudy) lackedARow(met []byte) bool {
	var shaded entry.Entry
	lacks := func(table uint8) bool {
		_, has := shaded.Row(table)
		return !has
	}
	touched := s.executor.Touched()
	for d := (codec.Decoder{Rest: met}); len(d.Rest) > 0; {
		key, tables := d.Bytes(), d.Bytes()
		h := s.find(key, s.seed)
		at := slices.IndexFunc(touched, func(t Touched) bool { return bytes.Equal(t.Key, key) })
		if h == nil || at < 0 {
			continue
		}
		record, exists := h.Record, h.exists
		if t := &touched[at]; t.Changed {
			record, exists = t.Settled, t.Settled.Key != nil
		}
		shaded.Reset()
		if exists && s.catalog.Decode(&shaded, record) != nil || slices.ContainsFunc(tables, lacks) {
			return true
		}
	}
	return false
}
