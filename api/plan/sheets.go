package plan

// Sheet is what becomes of one sheet's rows.
type Sheet struct {
	Name    string `json:"name"`
	Rows    uint64 `json:"rows"`              // in the next version
	Dropped bool   `json:"dropped,omitempty"` // the next rules do not declare it
	// The headings of its key's column, if they differ.
	KeyBefore string `json:"key_before,omitempty"`
	KeyAfter  string `json:"key_after,omitempty"`

	Added   SheetRows `json:"added"`
	Removed SheetRows `json:"removed"`
	Changed SheetRows `json:"changed"`
}

// SheetRekeyed is the code of the block for a sheet that would be keyed by another column.
const SheetRekeyed = "sheet_rekeyed"

// SheetRows counts some rows, and lists the first of them in the order of their keys.
type SheetRows struct {
	Count  uint64   `json:"count"`
	Listed []Change `json:"listed,omitempty"`
}

func (p *Plan) judgeSheets(sheets []Sheet) {
	for _, s := range sheets {
		switch {
		case s.Dropped && s.Removed.Count > 0:
			p.warn("the next rules no longer have the sheet %s, so its rows will not carry over to later versions", s.Name)
		case s.KeyBefore != s.KeyAfter && s.Removed.Count+s.Changed.Count > 0: // Otherwise only the heading is new.
			p.block(SheetRekeyed, "the sheet %s is keyed by %s, and would be by %s. Put the keys' column first, under the heading that it had", s.Name, s.KeyBefore, s.KeyAfter)
		case s.Removed.Count > s.Rows-s.Added.Count:
			p.warn("the sheet %s loses most of its rows. A file replaces the whole sheet, and its keys must keep their leading zeros", s.Name)
		case s.Added.Count+s.Removed.Count+s.Changed.Count > 0: // which no recent call need have used
			p.warn("the sheet %s has other rows: %d changed, %d added and %d removed", s.Name, s.Changed.Count, s.Added.Count, s.Removed.Count)
		}
	}
}
