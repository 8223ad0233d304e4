package upgrade

import (
	"fmt"
	"testing"

	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/replica/apply"
	"example.com/rulebook/internal/schema"
)

// A timer has been outstanding since version 3 of 12, and a conversion since version 7.
func TestOldModulesAreKeptOnlyAsFarAsMemoryAllows(t *testing.T) {
	b := apply.Batch{Catalog: &machine.Catalog{Migration: &machine.Migration{Version: 7}}, Contents: machine.Contents{Oldest: 3}}
	timed := &schema.Description{Parts: schema.Parts{Timers: make([]schema.Timer, 1)}}
	for n := range uint32(12) {
		b.Catalog.Versions = append(b.Catalog.Versions, machine.Version{Number: n + 1, Description: timed})
	}
	for memory, want := range map[int64]string{512 << 20: "[3 7 11]", 4 << 30: "[3 4 7 10 11]", 0: "[3 4 5 6 7 8 9 10 11]"} {
		var kept []uint32
		for _, v := range NewCompiler(Config{Memory: memory}).stepVersions(&b) {
			kept = append(kept, v.Number)
		}
		if fmt.Sprint(kept) != want {
			t.Errorf("with %d bytes it keeps %v, and should keep %s", memory, kept, want)
		}
	}
}
