package machine

import (
	"bytes"
	"slices"
	"testing"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/build"
	"example.com/rulebook/internal/proof/known"
	"example.com/rulebook/internal/release"
)

// A job that begins during the probation has the same effect as a full shadow.
func TestAnOldFlawIsExcusedThoughTheShadowIsNotWhole(t *testing.T) {
	if testing.Short() {
		t.Skip("it needs 100,000 calls")
	}
	if known.Bug(t, "the sound version was rolled back") {
		return
	}
	wasm, err := build.Module(t.Context(), "testdata/spoiling")
	if err != nil {
		t.Fatal(err)
	}
	m := start(t, Genesis{Voters: 1, Level: release.Highest, Module: wasm}, Options{})
	defer m.Close()
	apply(t, m, call(t, m, "choose", `{"key": "a", "plan": 2}`))
	upgrade := upgradeCommands(m, bytes.Replace(wasm, []byte("variant=_"), []byte("variant=d"), 1), nil)
	upgrade[len(upgrade)-1].Probation = protocol.Terms{Window: 2 * mostShadowCalls, Allowed: 100}
	apply(t, m, upgrade...)
	apply(t, m, slices.Repeat([]Command{call(t, m, "rent", `{"key": "b"}`)}, mostShadowCalls)...)
	for range 101 {
		receiptOf(t, m, call(t, m, "charge", `{"key": "a", "parts": 1}`))
	}
	if m.Catalog().Active().Number != 2 {
		t.Error("the sound version was rolled back")
	}
}
