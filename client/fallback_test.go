package client_test

import (
	"fmt"
	"testing"

	"example.com/rulebook/client"
	"example.com/rulebook/internal/sandbox/meter"
	"example.com/rulebook/internal/schema"
	"example.com/rulebook/internal/server/servertest"
)

// needingItsTimer returns rules of layout 1 whose fallback.json names this one.
func needingItsTimer(t *testing.T, layout int) []byte {
	content := fmt.Appendf(nil, `{"layout": %d, "timers": ["remind"], "advice": "Keep it"}`, layout)
	return meter.Custom{Name: schema.FallbackSection, Content: content}.AppendTo(servertest.Module(t, "parts"))
}

func TestNoRulesStopATimerThatIsNeededWhateverLayoutItsFileNames(t *testing.T) {
	for _, layout := range []int{1, 7} {
		c, ctx := connect(t, servertest.Start(t, true, "a"), "a"), t.Context()
		upgrade := func(module []byte, force bool) error {
			_, err := c.Upgrade(ctx, module, client.UpgradeOptions{AnyFallback: force}, nil)
			return err
		}
		neverRun := servertest.Module(t, "v2")
		wantError(t, upgrade(needingItsTimer(t, layout), false), client.CodeUnsafeFallback, false)
		must(t, upgrade(needingItsTimer(t, layout), true))
		_, err := c.Rollback(ctx, 2)
		wantError(t, err, client.CodeUnsafeFallback, false)
		wantError(t, upgrade(neverRun, false), client.CodeUnsafeFallback, false)
		must(t, upgrade(servertest.Module(t, "parts"), false))
		wantError(t, upgrade(neverRun, false), client.CodeUnsafeFallback, false)

		// Once the timer has been given up, nothing asks for it.
		must(t, upgrade(neverRun, true))
		must(t, upgrade(servertest.Module(t, "v1"), false))
	}
}
