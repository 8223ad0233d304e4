package rerate

import (
	"bytes"
	"cmp"
	"encoding/json"
	"math/big"

	"example.com/rulebook/internal/machine/entry"
	"example.com/rulebook/internal/machine/table"
	"example.com/rulebook/internal/schema"
)

// This file looks at an entry's numbers where no total can tell.

// booksShortfall reports whether some field of the real entry has grown by an amount more than the other's did, in the total's unit or a finer one.
// A field in which they differed before holds the money itself, and is no note of what went unpaid.
func (g *gauge) booksShortfall(from, to pair, amount *big.Int) bool {
	grown, otherGrown := g.fieldGaps(pair{to.actual, from.actual}), g.fieldGaps(pair{to.would, from.would})
	before := g.fieldGaps(from)
	one, ten, wanted := big.NewRat(1, 1), big.NewRat(10, 1), new(big.Rat).SetInt(amount)
	for field, by := range grown {
		if by.Sign() <= 0 || otherGrown[field] == nil || before[field] != nil && before[field].Sign() != 0 {
			continue
		}
		for more := by.Sub(by, otherGrown[field]); more.Cmp(one) >= 0; more.Quo(more, ten) {
			if off := new(big.Rat).Sub(more, wanted); off.Abs(off).Cmp(one) < 0 { // The total may round.
				return true
			}
		}
	}
	return false
}

// closesGap reports whether a refund of some amount credits a field in which the courses differ by at least as much.
// If not, the gap lies elsewhere, as in a deposit, and what becomes of the refund says nothing of it.
func (g *gauge) closesGap(p pair, refunded table.Record, amount *big.Int) bool {
	gaps := g.fieldGaps(p)
	for field, by := range g.fieldGaps(pair{refunded, p.actual}) {
		if by.Sign() == 0 || gaps[field] == nil {
			continue
		}
		unit := new(big.Rat).Quo(by, new(big.Rat).SetInt(amount))
		if over := by.Sub(by, gaps[field]); over.Quo(over, unit).Cmp(big.NewRat(1, 1)) < 0 { // The total may round.
			return true
		}
	}
	return false
}

// narrows reports whether the courses differ less in some field after a command than they did before.
// Rules may gain a total only with the fix, and until then any number may be the money.
func (g *gauge) narrows(from, to pair) bool {
	after := g.fieldGaps(to)
	for field, was := range g.fieldGaps(from) {
		if was.Sign() != 0 && was.Cmp(cmp.Or(after[field], new(big.Rat))) == was.Sign() {
			return true
		}
	}
	return false
}

// fieldGaps has the other course's numbers less the real ones, by table and field. A list's items are added up.
func (g *gauge) fieldGaps(p pair) map[string]*big.Rat {
	gaps := map[string]*big.Rat{}
	for course, r := range [...]table.Record{real: p.actual, other: p.would} {
		var e entry.Entry
		g.decode(&e, r)
		for _, row := range e.Rows {
			t := g.course.catalogs[real].TableIn(r.Layout, row.Table)
			value, err := valueOf(t.Row, row.Value)
			g.err = cmp.Or(g.err, err)
			addNumbers(gaps, t.Name, value, big.NewRat(int64(signs[course]), 1))
		}
	}
	return gaps
}

func valueOf(t *schema.Type, stored []byte) (value any, err error) {
	wire, err := t.Wire(stored)
	if err != nil {
		return nil, err
	}
	text, err := t.ToJSON(nil, wire)
	if err != nil {
		return nil, err
	}
	d := json.NewDecoder(bytes.NewReader(text))
	d.UseNumber()
	err = d.Decode(&value)
	return value, err
}

func addNumbers(sums map[string]*big.Rat, path string, value any, sign *big.Rat) {
	switch v := value.(type) {
	case json.Number:
		if n, ok := new(big.Rat).SetString(string(v)); ok {
			sums[path] = n.Add(n.Mul(n, sign), cmp.Or(sums[path], new(big.Rat)))
		}
	case []any:
		for _, item := range v {
			addNumbers(sums, path, item, sign)
		}
	case map[string]any:
		for name, field := range v {
			addNumbers(sums, path+"."+name, field, sign)
		}
	}
}
