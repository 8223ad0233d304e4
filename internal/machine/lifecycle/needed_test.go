package lifecycle

import (
	"fmt"
	"testing"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/schema"
)

// A timer has been outstanding since version 3 of 12, and a conversion since version 7.
func TestOldModulesAreKeptOnlyAsFarAsMemoryAllows(t *testing.T) {
	c := &Catalog{Migration: &Migration{Version: 7}, modules: make([]module, 12)}
	for n := range uint32(12) {
		timed := &schema.Description{Layout: n, Parts: schema.Parts{Timers: make([]schema.Timer, 1)}} // no rollback crosses a layout
		c.Versions = append(c.Versions, Version{Number: n + 1, Module: protocol.Hash{byte(n + 1)}, Description: timed})
	}
	for memory, want := range map[int64]string{512 << 20: "[7 12 3 11]", 4 << 30: "[7 12 3 4 10 11]", 0: "[7 12 3 4 5 6 8 9 10 11]"} {
		var kept []byte
		for _, m := range c.Needed(3, memory) {
			kept = append(kept, m.Hash[0])
		}
		if fmt.Sprint(kept) != want {
			t.Errorf("with %d bytes it keeps %v, and should keep %s", memory, kept, want)
		}
	}
}
