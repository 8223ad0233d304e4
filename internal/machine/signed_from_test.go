package machine

import (
	"testing"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/release"
)

// Old data may raise itself to that level or straight past it, and a later raise must not move the moment.
func TestArchivesAreSignedFromTheRaiseThatReachesTheirLevel(t *testing.T) {
	for level := int(release.SignedArchives); level <= release.Highest; level++ {
		l := startTill(t, int(release.SignedArchives)-1)
		if l.play("a pays 3, upgrade d1, wait 1s"); l.Catalog().SignedFrom() != nil {
			t.Fatalf("before the raise, they are signed from %+v", l.Catalog().SignedFrom())
		}
		l.order(0, command.Command{Body: command.RaiseLevel{Level: uint32(level)}})
		want := protocol.Moment{Index: l.Index(), Time: l.Time(), Version: 2}
		l.play("a pays 3, wait 1s, raise")
		if got := l.Catalog().SignedFrom(); got == nil || *got != want {
			t.Errorf("it was raised to level %d at %+v, and they are signed from %+v", level, want, got)
		}
	}
}
