package server

import (
	"testing"

	"example.com/rulebook/api/status"
)

func TestAnUpgradeWaitsForTimersThatHoldTooManyModules(t *testing.T) {
	for modules, refused := range map[int]bool{1: false, 4: false, 5: true} {
		if refusal := checkModules(&status.Timers{Modules: modules}, 4<<30); (refusal != nil) != refused {
			t.Errorf("with %d modules and 4 GiB, got %v", modules, refusal)
		}
	}
}
