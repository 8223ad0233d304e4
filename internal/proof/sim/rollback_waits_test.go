package sim

import (
	"testing"
	"time"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/command"
)

// The third rollback comes while its rules are still being compiled. If it were ordered, every call after it would wait for the compiler.
func TestCallsGoOnWhileARollbackWaitsForTheCompiler(t *testing.T) {
	inClub(t, func(c club) {
		c.each(func(h *host) { h.compilesIn = 2 * time.Second })
		for number := range 4 {
			c.upgradeTo(tariff(number), protocol.Terms{})
		}
		c.runFor(30 * time.Second)
		c.rollBack()
		c.rollBack()
		third := &request{Command: command.Command{Body: command.Rollback{Replaces: c.version()}}}
		c.issue(third, true, func() {})
		for member := range 3 {
			c.runFor(200 * time.Millisecond)
			c.join(joining{First: member, Last: member, In: 60_000})
		}
		if third.receipt != nil {
			t.Fatalf("the calls came only after the rollback, which got %+v", third.receipt)
		}
		c.await("the rollback is answered", 5*time.Second, func() bool { return third.receipt != nil })
		if third.receipt.Outcome != machine.OK {
			t.Errorf("the rollback got %+v", third.receipt)
		}
	})
}
