package sdk

import (
	"slices"
	"unsafe"
)

// Total is [Sum] for this table's rows. An entry's share of a total is the sum over all its rows that have one of that name.
// So a conversion may move money from one table to another. Only rehearsals and exports count totals.
func (t Table[T]) Total(name string, share func(row *T) int64) Part {
	return rowTotal{t.part, total{name, func(row unsafe.Pointer) int64 { return share((*T)(row)) }}}
}

// Total is [Table.Total] for each of this list's rows.
func (l List[T]) Total(name string, share func(row *T) int64) Part {
	return Table[listRow[T]]{l.part}.Total(name, func(list *listRow[T]) (sum int64) {
		for i := range list.Rows {
			n := share(&list.Rows[i])
			if (sum+n > sum) != (n > 0) {
				panic("a list's shares of one total must add up to an int64")
			}
			sum += n
		}
		return sum
	})
}

type rowTotal struct {
	of *part
	total
}

func (t rowTotal) declare(m *module) {
	p := m.add(t.of)
	i := slices.IndexFunc(m.totals, func(other total) bool { return other.name == t.name })
	if i < 0 {
		i = len(m.totals)
		m.totals, m.shares = append(m.totals, total{name: t.name}), append(m.shares, 0)
	}
	totals := m.totals
	if !p.isRecords() {
		p.totals = append(p.totals, make([]total, len(m.totals)-len(p.totals))...)
		totals = p.totals
	}
	switch {
	case p.kind == formerKind:
		m.refuse(p.title() + " holds old rows, which count in no total")
	case totals[i].share != nil:
		m.refuse(`the total "` + t.name + `" of ` + p.title() + " is in the rules twice")
	}
	totals[i] = t.total
}
