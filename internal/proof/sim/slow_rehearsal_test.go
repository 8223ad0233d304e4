package sim

import (
	"testing"
	"time"

	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/proof/known"
)

// The replica has no memory to spare, and calls replace every record before the rehearsal has read one.
func TestASlowRehearsalKeepsFewReplacedRecords(t *testing.T) {
	if known.Bug(t, `the rehearsal keeps \d+ bytes of replaced records`) {
		return
	}
	inClub(t, func(c club) {
		r := c.slowWriter(0).boot.replica
		slow := &audience{w: c.world, cue: command.ID{1}}
		must(0, r.Admit(slow))
		r.Submit((&command.Command{ID: slow.cue, Body: command.Ping{}}).Append(nil), func(machine.Receipt, error) {})
		c.await("the scene", time.Minute, func() bool { return slow.scene != nil })
		defer slow.scene.Close()
		c.join(joining{First: 1, Last: 5000, In: 2e9})
		c.runFor(10 * time.Second)
		held, all := slow.scene.Records.Overwritten(), slow.scene.Usage.Bytes
		if held > all/2 && c.stats["abandoned a rehearsal"] == 0 {
			t.Errorf("the rehearsal keeps %d bytes of replaced records, beside a state of %d", held, all)
		}
	})
}
