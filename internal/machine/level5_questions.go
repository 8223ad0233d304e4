package machine

import (
	"bytes"
	"slices"

	"example.com/rulebook/internal/machine/codec"
	"example.com/rulebook/internal/machine/entry"
)

// A call that the proven rules fail too is a question for the shadow. It waits behind the deferred commands, and has one of three answers:
//
//   - They accept or decline it on their own rows. So the new rules have spoilt a row, and the failure counts.
//   - They fail it, and the shadow is whole. So the call would have failed with no upgrade, and is excused.
//   - They fail it in a partial shadow, or never reach its rows, or lack one that it met. Then nothing can tell an old flaw from a spoilt row.
//     The failure counts, but as an unclear one. If most are, a probation fails without a rollback: any caller could have caused them, so the operator decides.

// A finding is a question whose failure counts.
type finding struct{ method, by []byte }

// ask queues a call that the referees have just failed.
func (s *understudy) ask(o *order) {
	s.owe(cue{s.catalog.Now(o.time), o.Method, o.By, o.Args, true, s.rowsMet()}, s.cost())
	s.questions++
}

// answer drops a question about an earlier version, whose probation is over.
func (s *understudy) answer(c cue, o *order) error {
	if c.Version != s.catalog.Active().Number {
		return nil
	}
	outcome, err := s.run(o)
	if err != nil {
		return err
	}
	s.burned += s.cost()
	switch s.questions--; {
	case outcome == Refused, s.lackedARow(c.rows), outcome == Failed && s.partial:
		s.leaveUnclear(c)
	case outcome != Failed:
		s.findings = append(s.findings, finding{c.method, c.by})
	}
	return nil
}

func (s *understudy) leaveUnclear(c cue) {
	s.findings = append(s.findings, finding{c.method, c.by})
	s.unclear++
}

// rowsMet encodes each key of the latest run, with those of its settled rows that the run read and the proven rules know. A list stands for its owner.
func (s *understudy) rowsMet() []byte {
	var e codec.Encoder
	var stored entry.Entry
	r := s.catalog.Registry
	for i := range s.tx.touched {
		t := &s.tx.touched[i]
		record, found, _ := s.recorder.Get(t.key)
		if t.changed {
			record, found = t.settled, t.settled.Key != nil
		}
		if found && r.Decode(&stored, record) == nil {
			var tables []uint8
			read := s.reads.tables[string(t.key)]
			for _, row := range stored.Rows {
				if r.Tables[row.Table].List && read.has(row.Table) {
					read.add(r.Tables[row.Table].Owner)
				}
			}
			for _, row := range stored.Rows {
				if !r.Tables[row.Table].List && read.has(row.Table) && r.HasTable(s.of, row.Table) {
					tables = append(tables, row.Table)
				}
			}
			e.String(string(t.key))
			e.String(string(tables))
		}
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
	for d := (codec.Decoder{Rest: met}); len(d.Rest) > 0; {
		key, tables := d.Bytes(), d.Bytes()
		h := s.find(key, s.seed)
		at := slices.IndexFunc(s.tx.touched, func(t touched) bool { return bytes.Equal(t.key, key) })
		if shaded.Reset(); h == nil || at < 0 {
			continue
		}
		record, exists := h.Record, h.exists
		if t := &s.tx.touched[at]; t.changed {
			record, exists = t.settled, t.settled.Key != nil
		}
		if exists && s.catalog.Decode(&shaded, record) != nil || slices.ContainsFunc(tables, lacks) {
			return true
		}
	}
	return false
}
