package lifecycle

import (
	"testing"

	"example.com/rulebook/internal/release"
)

func TestOldRowsThatWereDroppedUseUpNoTable(t *testing.T) {
	for level, want := range map[int]int{4: 301, release.Highest: MostIDs / 2} {
		r := Registry{Tables: []Table{{Name: "record"}}}
		for layout := range uint32(300) {
			r.keep("record", layout, level)
			r.Tables[r.findKept("record", layout)].Dropped = true
		}
		if len(r.Tables) != want {
			t.Errorf("level %d has %d tables, want %d", level, len(r.Tables), want)
		}
	}
}
