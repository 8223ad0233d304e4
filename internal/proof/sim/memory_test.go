package sim

import (
	"testing"
	"time"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/machine/command"
)

// needs returns the memory that the state takes.
func (c club) needs() int64 {
	records, receipts, long := status.Each(c.status().Quotas)
	return int64(status.MemoryFor(records.Used, receipts.Used, long.Used)) + c.leader().boot.replica.Catalog().Bytes()
}

// moveTo restarts each voter with some memory.
func (c club) moveTo(memory int64) {
	c.each(func(h *host) {
		h.stop()
		h.memory = memory
		h.start()
		c.runFor(3 * time.Second)
	})
}

func TestASweepWaitsForMemory(t *testing.T) {
	inClub(t, func(c club) {
		c.join(joining{First: 1, Last: 20_000, In: 1e9})
		c.untilSnapshot(time.Minute)
		memory := c.needs() * 100 / 94
		c.moveTo(memory)
		gift := c.gift()
		job := gift.Body.(command.Job)
		job.Args = must(c.rules.programs[cheap].Description().Jobs[0].Args.FromJSON(nil, []byte(`{"amount": 1000000000}`)))
		gift.Body = job
		c.do(gift)
		if c.runFor(10 * time.Second); c.status().Job.State != status.JobPaused {
			t.Errorf("the job is %+v", c.status().Job)
		}
		if got := c.refusal(joining{First: 30_000, Last: 30_000, In: 1e9}.call()); got != protocol.StateFull {
			t.Errorf("a new record got %q", got)
		}
		if got := c.refusal(joining{First: 1, Last: 1, In: 1e9, Every: 1e12}.call()); got != "" || !c.leader().boot.replica.Advice().Room().Admits(true) {
			t.Errorf("a charge got %q, or is not admitted", got)
		}
		c.moveTo(2 * memory)
		c.await("the job ends", time.Minute, func() bool { return c.status().Job.State == status.JobDone })
	})
}

func TestTimersStayWithinMemoryAndMayMakeRoom(t *testing.T) {
	for name, grow := range map[string]int{"they lengthen their records": 200, "they delete them": -1} {
		t.Run(name, func(t *testing.T) {
			inClub(t, func(c club) {
				c.do(command.Command{Body: command.PauseTimers{}})
				c.join(joining{First: 1, Last: 5000, In: 1, Grow: grow})
				c.untilSnapshot(time.Minute)
				memory := c.needs() * 100 / 94
				c.moveTo(memory)
				c.do(command.Command{Body: command.ResumeTimers{}})
				if c.runFor(30 * time.Second); c.needs() > memory || grow < 0 && c.status().Bytes > 0 {
					t.Errorf("the state needs %d bytes of %d, and its records have %d", c.needs(), memory, c.status().Bytes)
				}
			})
		})
	}
}

func TestTimersThatAddBytesWaitWhileMemoryIsFull(t *testing.T) {
	inClub(t, func(c club) {
		c.join(joining{First: 1, Last: 10, In: 1000, Grow: 50})
		c.leader().boot.replica.Memory = c.needs()
		before := c.status().Bytes
		if c.runFor(5 * time.Second); c.status().Timers.Timers[0].Set != 10 || c.status().Bytes != before {
			t.Errorf("the timers are %+v, and the records have grown by %d bytes", c.status().Timers, c.status().Bytes-before)
		}
		c.leader().boot.replica.Memory = 0
		c.await("they run", time.Second, func() bool { return c.status().Timers.Timers[0].Set == 0 })
	})
}

func TestADiskThatOthersHaveCrowdedStillTakesAModule(t *testing.T) {
	inClub(t, func(c club) {
		volumes := c.mountVolumes()
		c.each(func(h *host) { volumes[h] = volume{total: 1 << 30, others: 1<<30 - 50<<20} })
		c.runFor(time.Second)
		if room := c.leader().boot.replica.Advice().Room(); room.ForCatalog < 3<<20 || room.ForCatalog > 10<<20 {
			t.Errorf("the room is %+v", room)
		}
	})
}
