package history

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
)

// A sweep step ends once it has spent 16,000,000 fuel, and our cheapest conversion turns a loop of four instructions 4,000 times.
// One of our own commands touches two records at most.
const perStep, perCall = 16_000_000/(4*4000) + 1, 2

// steps checks that the old layout loses no more records between two statuses than the commands between them may convert.
func (c *checker) steps(ran []execution) {
	statuses := slices.DeleteFunc(slices.Clone(c.Statuses), func(s Status) bool { return s.Version == 0 })
	slices.SortFunc(statuses, func(a, b Status) int { return cmp.Compare(a.Index, b.Index) })
	upTo := func(index uint64) uint64 {
		return uint64(sort.Search(len(ran), func(i int) bool { return ran[i].answer.Index > index }))
	}
	for i := 1; i < len(statuses); i++ {
		before, after := statuses[i-1], statuses[i]
		old, calls := fmt.Sprint(c.versionAt(after.Index).Layout-1), upTo(after.Index)-upTo(before.Index)
		if before.Layouts[old] > after.Layouts[old]+calls*perCall+(after.Index-before.Index-calls)*perStep {
			c.fail("steps", "with %d calls between them, %+v became %+v", calls, before, after)
		}
	}
}

// migrations checks that each ended at the very index that the list of versions gives.
func (c *checker) migrations() {
	for _, v := range c.Versions {
		old := fmt.Sprint(v.Layout - 1)
		for _, s := range c.Statuses {
			if v.Migrated == 0 || s.Version == 0 || s.Index < v.First {
				continue
			}
			if s.Index < v.Migrated && s.Migration == (Migration{}) || s.Index >= v.Migrated && s.Layouts[old] > 0 {
				c.fail("layouts", "the migration of %+v is not as in %+v", v, s)
			}
		}
	}
}
