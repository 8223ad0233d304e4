package plan

// Sheet is what becomes of one sheet's rows.
type Sheet struct {
	Name    string `json:"name"`
	Rows    uint64 `json:"rows"`              // in the next version
	Dropped bool   `json:"dropped,omitempty"` // the next rules do not declare it

	Added   SheetRows `json:"added"`
	Removed SheetRows `json:"removed"`
	Changed SheetRows `json:"changed"`
}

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
		case s.Removed.Count > s.Rows-s.Added.Count:
			p.warn("the sheet %s loses most of its rows. A file replaces the whole sheet, and its keys must keep their leading zeros", s.Name)
		}
	}
}
