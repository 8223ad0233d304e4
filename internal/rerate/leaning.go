package rerate

import (
	"cmp"
	"errors"
	"math/big"
	"slices"

	"github.com/zeebo/xxh3"

	"example.com/rulebook/internal/machine/table"
)

// A key's difference leans on a version that was not replaced if it changed while that version was active.
// Say that version 2 withheld a bundle, and version 3 then charged for what the bundle would have covered.
// The refund for 2 gives those charges back. If 3 turns out to have been too dear as well, a refund for it alone would give them back again.
//
// The gap between the courses is measured whenever a key first meets another version, and at the end.

// A history is what a key's refund must name, and what may stand in its way. It is never changed once it is stored.
type history struct {
	leansOn    []uint32
	paid       []*payment
	moved      big.Int // out of its gap, less what has moved in
	ifOwed     string  // a doubt that stands only if the key ends with a gap to pay
	unmeasured *unmeasured
}

// A watch follows a key's gap through one version.
type watch struct {
	version uint32 // or 0, while no change of the gap counts
	gap     uint64 // a hash of it, before that version
}

func (s *state) pastOrNone() history {
	if s.past == nil {
		return history{}
	}
	return *s.past
}

func (s *state) amend(change func(*history)) {
	past := s.pastOrNone()
	change(&past)
	s.past = &past
}

func (s *state) leanOn(version uint32) {
	if past := s.pastOrNone(); version != 0 && !slices.Contains(past.leansOn, version) {
		s.amend(func(h *history) { h.leansOn = append(slices.Clip(h.leansOn), version) })
	}
}

// watchFor ends the watch of one version, and begins that of another.
func (s *state) watchFor(version uint32, gap uint64) {
	if gap != s.watch.gap {
		s.leanOn(s.watch.version)
	}
	s.watch = watch{version, gap}
}

// watched returns the active version, unless it is replaced.
func (c *course) watched() uint32 {
	if c.replaced {
		return 0
	}
	return c.heard.Active().Number
}

// enter is called before a version changes a key's entries.
func (k *worker) enter(version uint32, st *state, would, actual table.Record, totals []string) error {
	if st.watch.version == version {
		return nil
	} else if same(would, actual) {
		st.watchFor(version, 0)
		return nil
	}
	gap, err := k.gap(would, actual, totals)
	if _, failed := errors.AsType[*uncounted](err); failed {
		st.leanOn(st.watch.version)
		st.leanOn(version)
		err = nil
	}
	st.watchFor(version, hashOf(gap, totals))
	return err
}

// gap returns what one entry has of each total, less what another has.
func (k *worker) gap(would, actual table.Record, totals []string) ([]big.Int, error) {
	gap := make([]big.Int, len(totals))
	return gap, cmp.Or(k.addShares(gap, totals, would, (*big.Int).Add), k.addShares(gap, totals, actual, (*big.Int).Sub))
}

// hashOf is 0 for no gap, and does not depend on the order of the totals.
func hashOf(gap []big.Int, totals []string) (hash uint64) {
	for i, name := range totals {
		if gap[i].Sign() != 0 {
			hash += xxh3.HashStringSeed(name, uint64(gap[i].Int64()))
		}
	}
	return hash
}

// endWatch takes a key's gap at the end. A total that the replaced rules lacked was not watched, so a gap in that may lean on any version.
func (r *Report) endWatch(st *state, gap []big.Int) {
	st.watchFor(0, hashOf(gap, r.Totals))
	for i, name := range r.Totals {
		if gap[i].Sign() != 0 && !slices.Contains(r.FlowTotals, name) {
			for _, v := range r.Catalog.Versions[r.versions[0]:] {
				st.leanOn(v.Number)
			}
		}
	}
}
