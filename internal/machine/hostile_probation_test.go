package machine

import (
	"bytes"
	"testing"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/release"
)

// Below level 5 a probation counts every failure, since a gateway is one caller too. The rollback loses nothing, and a revoked name cannot repeat it.
func TestOneCallerFailsAProbationOnlyUntilItIsRevoked(t *testing.T) {
	m := startAt(t, int(release.OnlyNewFailuresCount)-1)
	honest, hostile := call(t, m, "add", `{"key": "a", "amount": 5}`), call(t, m, "crash", `{"key": "b"}`)
	honest.By, hostile.By = "shop", "mallory"
	tryUpgrade := func() {
		chunks := chunksOf(variant(t, "dearer"))
		hash, active := moduleOf(chunks), m.Catalog().Active().Number
		apply(t, m, append(chunks, command.Command{Body: command.Ready{Module: hash, Voter: 1}}, command.Command{Body: command.Activate{Module: hash, Replaces: active, Probation: protocol.UsualTerms}})...)
		apply(t, m, honest)
		written, _, _ := m.Peek([]byte("a"))
		written = bytes.Clone(written)
		for range protocol.UsualTerms.Allowed + 1 {
			receiptOf(t, m, hostile)
		}
		if kept, _, found := m.Peek([]byte("a")); !found || !bytes.Equal(kept, written) {
			t.Errorf("the record was %x, and is %x", written, kept)
		}
	}
	tryUpgrade()
	if v := m.Catalog().Active(); v.Number != 3 || v.Restores != 1 || v.Why != protocol.ByProbation {
		t.Fatalf("after the failures, the active version is %+v", v)
	}
	apply(t, m, command.Command{Body: command.Revoke{Name: "mallory"}})
	tryUpgrade()
	if v := m.Catalog().Active(); v.Number != 4 || m.Usage().Probation.Failures != 0 {
		t.Errorf("a revoked caller left %d failures, and the active version is %+v", m.Usage().Probation.Failures, v)
	}
}
