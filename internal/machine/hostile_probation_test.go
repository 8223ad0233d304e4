package machine

import (
	"testing"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/proof/known"
	"example.com/rulebook/internal/release"
)

// One caller's calls that fail under the previous rules too must not undo an upgrade that serves the others.
func TestOneCallerCannotFailAProbationAlone(t *testing.T) {
	if known.Bug(t, `one caller rolled the upgrade back`) {
		return
	}
	m := startAt(t, release.Highest)
	chunks := chunksOf(variant(t, "dearer"))
	hash := chunks[0].Module
	apply(t, m, append(chunks, Command{Kind: Ready, Module: hash, Voter: 1}, Command{Kind: Activate, Module: hash, Replaces: 1, Probation: protocol.UsualTerms})...)
	honest, hostile := call(t, m, "add", `{"key": "a", "amount": 5}`), call(t, m, "crash", `{"key": "b"}`)
	honest.By, hostile.By = "shop", "mallory"
	for range protocol.UsualTerms.Allowed + 1 {
		apply(t, m, honest)
		receiptOf(t, m, hostile)
	}
	if v := m.Catalog().Active(); v.Number != 2 {
		t.Errorf("one caller rolled the upgrade back: version %d is active, by %s", v.Number, v.Why)
	}
}
