package machine

import (
	"testing"

	"example.com/rulebook/internal/proof/known"
	"example.com/rulebook/internal/release"
)

// A probation notes who writes a key only from its start, and keeps no value. See journal/judging-a-probation-by-who-fails.md.
func TestAValueStoredBeforeAnUpgradeRollsNoSoundRulesBack(t *testing.T) {
	if known.Bug(t, "sound rules came to: .*back to") {
		return
	}
	for _, rest := range []string{"upgrade d1, gy arms 1 k, gy pays 20 k", "upgrade _2, upgrade d2, gy pays 20 k"} {
		l := startTill(t, release.Highest)
		if l.play("gy/x pays 4000, x poisons 1 k, " + rest); l.Catalog().Active().Restores != 0 {
			t.Errorf("after %s, sound rules came to: %s", rest, l.trail())
		}
	}
}
