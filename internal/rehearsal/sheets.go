package rehearsal

import (
	"example.com/rulebook/api/plan"
	"example.com/rulebook/internal/sandbox"
	"example.com/rulebook/internal/sheet"
)

// A plan lists so many rows of each kind of change to a sheet, within so many bytes in all. It must fit in a message, however JSON escapes it.
const listedRows, listedBytes = 1000, 96 << 10

// compareSheets covers every sheet that either version declares.
func compareSheets(active, next *sandbox.Program) (sheets []plan.Sheet) {
	for _, s := range next.Description().Sheets {
		sheets = append(sheets, plan.Sheet{Name: s.Name, Rows: uint64(next.Sheet(s.Name).Len())})
	}
	for _, s := range active.Description().Sheets {
		if next.Sheet(s.Name) == nil {
			sheets = append(sheets, plan.Sheet{Name: s.Name, Dropped: true})
		}
	}
	for i := range sheets {
		s := &sheets[i]
		listChanges(s, active.Sheet(s.Name), next.Sheet(s.Name), listedBytes/len(sheets))
	}
	return sheets
}

func listChanges(s *plan.Sheet, before, after *sheet.Sheet, room int) {
	if before.Len() > 0 && after.Len() > 0 && !before.SameKey(after) {
		s.KeyBefore, s.KeyAfter = before.KeyColumn, after.KeyColumn
	}
	const kinds = 3
	taken := map[*plan.SheetRows]int{}
	for c := range sheet.Changes(before, after) {
		rows := &s.Changed
		if c.Before == "" {
			rows = &s.Added
		} else if c.After == "" {
			rows = &s.Removed
		}
		rows.Count++
		if taken[rows] += len(c.Key) + len(c.Before) + len(c.After); rows.Count <= listedRows && taken[rows] <= room/kinds {
			rows.Listed = append(rows.Listed, plan.Change{Key: c.Key, Before: c.Before, After: c.After})
		}
	}
}
