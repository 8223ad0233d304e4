package table

import "slices"

// tally sums up some records, or a change to them. Its numbers wrap around.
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

// change follows a key from one revision to another.
func (t *tally) change(from, to *revision) {
	t.sum = t.sum.Plus(to.gain).Minus(from.gain)
	if from.present && to.present && from.layout == to.layout {
		t.bytes += uint64(len(to.body) - len(from.body))
		return
	}
	if from.present {
		t.count(from.layout, len(from.body), -1)
	}
	if to.present {
		t.count(to.layout, len(to.body), +1)
	}
}

func (t *tally) add(change *tally) {
	t.sum, t.records, t.bytes = t.sum.Plus(change.sum), t.records+change.records, t.bytes+change.bytes
	for _, l := range change.layouts {
		t.countLayout(l.layout, l.count)
	}
}

func (t *tally) reset() { *t = tally{layouts: t.layouts[:0]} }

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
