package sim

import (
	"testing"
	"time"

	"example.com/rulebook/internal/replica/govern"
)

func TestModulesHaveRoomAgainOnceTheVotersDo(t *testing.T) {
	inClub(t, func(c club) {
		room := func() int64 { return c.leader().boot.replica.Advice().Room().ForCatalog }
		c.join(joining{First: 1, Last: 1000, In: 1e9})
		c.runFor(time.Second)
		needs := c.needs()
		if c.moveTo(needs); room() > 1<<20 { // which is less than any module of Go
			t.Errorf("full voters have %d bytes for modules", room())
		}
		if c.moveTo(1 << 30); room() != govern.Plenty {
			t.Errorf("larger ones have %d", room())
		}
	})
}
