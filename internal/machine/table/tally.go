package table

import "slices"

// tally sums up some records.
type tally struct {
	sum            Sum
	records, bytes uint64
	layouts        []layoutCount // none is zero
}

type layoutCount struct {
	layout uint32
	count  uint64
}

// count counts a record in (+1) or out (-1), given its layout and the size of its body.
func (t *tally) count(layout uint32, size, sign int) {
	t.records += uint64(sign)
	t.bytes += uint64(sign * (size - bodyHeader))
	t.countLayout(layout, uint64(sign))
}

// follow counts a write.
func (t *tally) follow(a *Access) {
	t.sum, t.bytes = t.sum.Plus(a.is).Minus(a.was), t.bytes+uint64(a.growth)
	if a.existed && a.exists && a.from == a.to {
		return
	}
	if a.existed {
		t.records--
		t.countLayout(a.from, ^uint64(0))
	}
	if a.exists {
		t.records++
		t.countLayout(a.to, 1)
	}
}

func (t *tally) add(more *tally) {
	t.sum, t.records, t.bytes = t.sum.Plus(more.sum), t.records+more.records, t.bytes+more.bytes
	for _, l := range more.layouts {
		t.countLayout(l.layout, l.count)
	}
}

func (t *tally) inLayout(layout uint32) uint64 {
	for _, l := range t.layouts {
		if l.layout == layout {
			return l.count
		}
	}
	return 0
}

func (t *tally) countLayout(layout uint32, change uint64) {
	for i := range t.layouts {
		if l := &t.layouts[i]; l.layout == layout {
			if l.count += change; l.count == 0 {
				t.layouts = slices.Delete(t.layouts, i, i+1)
			}
			return
		}
	}
	t.layouts = append(t.layouts, layoutCount{layout, change})
}
