package archive

import (
	"os"
	"path/filepath"
	"testing"
)

func TestVerifyChecksTheLinksBeyondAFlaw(t *testing.T) {
	t.Parallel()
	l := newLedger(t, "a")
	log := l.logged(t, 4)
	rival := log[2]
	rival.Previous = rival.sum
	must(t, os.Truncate(filepath.Join(l.dir, log[0].name()), 100))
	must(t, os.WriteFile(filepath.Join(l.dir, rival.name()), encoded(rival), 0o600))
	if flaws := verify(t, l.dir).Flaws; len(flaws) != 2 || flaws[1].Kind != Foreign || flaws[1].Object != rival.name() {
		t.Errorf("verify found %v", flaws)
	}
}
