package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/command"
)

// A volume is a disk of some size, of which other files take a part.
type volume struct{ total, others int64 }

// volumeOf makes one whose room is what a host's replica needs, at some percentage.
func volumeOf(h *host, total, percent int64) volume {
	v := volume{total: total}
	for v.others < total {
		if h.measure(v); h.boot.replica.Status().Disk.Percent() >= percent {
			break
		}
		v.others += total / 1000
	}
	return v
}

// measure tells a host's replica how its disk fits a volume. No write fails for want of room.
func (h *host) measure(v volume) {
	d := status.Disk{Total: v.total, Snapshot: int64(len(h.disk.state))}
	for _, e := range h.disk.entries {
		d.Log += int64(len(e.GetData())) + 48
	}
	d.Free = max(v.total-v.others-d.Snapshot-d.Log, 0)
	h.boot.replica.NoteSpace(d, h.disk.meta.Index)
}

// mountVolumes returns the hosts' volumes, for a test to change. A host with none has plenty of room.
func (w *world) mountVolumes() map[*host]volume {
	volumes := map[*host]volume{}
	w.every(50*time.Millisecond, func() {
		w.each(func(h *host) {
			if h.boot != nil {
				h.boot.on(0, func() { h.measure(volumes[h]) })
			}
		})
	})
	return volumes
}

// refusal sends a command once, and returns why it was refused, if it was.
func (c club) refusal(cmd command.Command) string {
	r := &request{Command: cmd}
	c.enter(r, true)
	var got *machine.Receipt
	c.leader().boot.replica.Submit(r.Append(nil), func(receipt machine.Receipt, err error) { got = new(must(receipt, err)) })
	c.await("an answer", time.Second, func() bool { return got != nil })
	return got.Reason
}

func (c club) alarmed(text string) bool {
	return slices.ContainsFunc(c.status().Alarms, func(alarm string) bool { return strings.Contains(alarm, text) })
}

func (c club) disksFull() bool { return c.leader().boot.replica.Advice().DisksFull() }

func TestOneVotersDiskStopsNoChargeUnlessTheMajorityNeedsIt(t *testing.T) {
	inClub(t, func(c club) {
		volumes, small := c.mountVolumes(), c.machines[c.lastLeader%3+1]
		c.join(joining{First: 1, Last: 200, In: 1e9})
		member := 0
		charge := func() string { // which lengthens a record
			member++
			return c.refusal(joining{First: member, Last: member, In: 1e9, Every: 1e12}.call())
		}
		open := func() string { return c.refusal(joining{First: 1000, Last: 1000, In: 1e9}.call()) }
		fillTo := func(percent int64) {
			volumes[small] = volumeOf(small, 1<<20, percent)
			c.runFor(2 * time.Second)
		}
		for percent := int64(95); percent < 140; percent += 5 {
			if fillTo(percent); charge() != "" {
				t.Errorf("a charge is refused while one voter needs %d%% of its room", percent)
			}
		}
		if fillTo(115); open() != protocol.StateFull {
			t.Error("a new record is let in, although the small voter can be saved")
		}
		third := c.machines[small.voter%3+1]
		third.stop()
		if c.runFor(3 * time.Second); charge() != protocol.StateFull {
			t.Error("a charge may take the last room of a voter that the majority needs")
		}
		third.start()
		c.runFor(3 * time.Second)
		small.crash()
		if c.runFor(3 * time.Second); open() != protocol.StateFull {
			t.Error("a new record is let in, although the small voter may only be restarting")
		}
		if c.runFor(5 * time.Minute); open() != "" {
			t.Error("a dead voter's disk still holds the state down")
		}
	})
}

func TestARestartOfAShortVoterLiftsNoCeiling(t *testing.T) {
	for name, after := range map[string]int{"a follower": 0, "the leader": 2} {
		t.Run(name, func(t *testing.T) {
			inClub(t, func(c club) {
				volumes, small := c.mountVolumes(), c.machines[(c.lastLeader+after)%3+1]
				c.join(joining{First: 1, Last: 200, In: 1e9})
				volumes[small] = volumeOf(small, 1<<20, 95)
				c.runFor(2 * time.Second)
				open := func() string { return c.refusal(joining{First: 1000, Last: 1000, In: 1e9}.call()) }
				small.stop()
				small.loadsIn = 5 * time.Second
				for second := range 15 {
					if second == 3 {
						small.start()
					}
					if c.runFor(time.Second); open() != protocol.StateFull {
						t.Fatalf("a new record is let in, %d s after the stop", second+1)
					}
				}
				clear(volumes)
				if c.runFor(2 * time.Second); open() != "" {
					t.Error("with room again, a new record is refused")
				}
			})
		})
	}
}

func TestAShortVoterThatHasDiedHoldsTheCeilingForHalfAMinute(t *testing.T) {
	inClub(t, func(c club) {
		volumes, small := c.mountVolumes(), c.machines[c.lastLeader%3+1]
		c.join(joining{First: 1, Last: 200, In: 1e9})
		volumes[small] = volumeOf(small, 1<<20, 95)
		c.runFor(2 * time.Second)
		member := 1000
		open := func() string {
			member += 10
			return c.refusal(joining{First: member, Last: member + 9, In: 1e9}.call())
		}
		if open() != protocol.StateFull {
			t.Fatal("there is no ceiling")
		}
		small.crash()
		if c.runFor(25 * time.Second); open() != protocol.StateFull {
			t.Fatal("the ceiling has not waited for a restart")
		}
		for c.runFor(7 * time.Second); member < 20_000; {
			if refusal := open(); refusal != "" {
				t.Fatalf("new records get %s, though every voter that runs has room", refusal)
			}
		}
		small.start()
		if c.runFor(5 * time.Second); open() != "" {
			t.Error("the voter has returned too small, and stops the others")
		}
	})
}

func TestAVoterWhoseDiskIsExhaustedIsNoSpare(t *testing.T) {
	inClub(t, func(c club) {
		volumes, full := c.mountVolumes(), c.machines[c.lastLeader%3+1]
		third := c.machines[full.voter%3+1]
		volumes[full] = volume{total: 1 << 20, others: 1 << 20}
		c.runFor(time.Second)
		if m := c.status().Margin; m.Spare != 0 || m.DisksFull || m.Restart[third.who.Name] == status.Serves || m.Restart[full.who.Name] != status.Serves {
			t.Errorf("with one disk full, the margin is %+v", m)
		}
		volumes[third] = volumes[full]
		c.runFor(time.Second)
		if m := c.status().Margin; m.Spare != 0 || !m.DisksFull || m.Restart[full.who.Name] == status.Serves {
			t.Errorf("while every call is refused, the margin is %+v", m)
		}
	})
}

func TestReceiptsExpireOnFullDisks(t *testing.T) {
	inClub(t, func(c club) {
		volumes := c.mountVolumes()
		keyed := command.Command{ID: command.ID{9}, Deadline: c.status().Time.Add(5 * time.Second).UnixNano(), Body: command.Ping{}}
		c.leader().boot.replica.Submit(keyed.Append(nil), func(machine.Receipt, error) {})
		c.each(func(h *host) { volumes[h] = volume{total: 1 << 20, others: 1 << 20} })
		c.await("a receipt on full disks", time.Second, func() bool { return c.disksFull() && c.status().Receipts == 1 })
		c.await("it expires", 2*time.Minute, func() bool { return c.status().Receipts == 0 })
		c.runFor(time.Second)
		index := c.status().Index
		if c.runFor(5 * time.Second); c.status().Index != index {
			t.Error("the log goes on growing")
		}
	})
}

func TestAPassThatTheCeilingPausedGoesOnByItself(t *testing.T) {
	for name, operatorPauses := range map[string]bool{"alone": false, "but not if an operator has paused it too": true} {
		t.Run(name, func(t *testing.T) {
			inClub(t, func(c club) {
				volumes := c.mountVolumes()
				c.join(joining{First: 1, Last: 5000, In: 1e9})
				c.each(func(h *host) { volumes[h] = volumeOf(h, 16<<20, 95) })
				c.runFor(2 * time.Second)
				gift := c.gift()
				job := gift.Body.(command.Job)
				job.Args = must(c.rules.programs[cheap].Description().Jobs[0].Args.FromJSON(nil, []byte(`{"amount": 1000000000}`)))
				gift.Body = job
				c.do(gift)
				c.await("it pauses", 5*time.Second, func() bool { job := c.status().Job; return job != nil && job.State == status.JobPaused })
				want := status.JobDone
				if operatorPauses {
					c.do(command.Command{Body: command.Pause{}})
					want = status.JobPaused
				}
				if c.runFor(2 * time.Second); c.status().Job.State != status.JobPaused {
					t.Error("it went on without room")
				}
				clear(volumes)
				if c.runFor(10 * time.Second); c.status().Job.State != want {
					t.Errorf("with room again, the job is %+v", c.status().Job)
				}
			})
		})
	}
}

func TestFullDisksStopTheWakes(t *testing.T) {
	inClub(t, func(c club) {
		volumes := c.mountVolumes()
		c.join(joining{First: 1, Last: 10, In: 2000})
		c.each(func(h *host) { volumes[h] = volume{total: 1 << 20, others: 1 << 20} })
		c.await("calls are refused", time.Second, c.disksFull)
		c.expect(4*time.Second, 0, status.Timer{Set: 10}, true)
		clear(volumes)
		c.expect(3*time.Second, 10, status.Timer{}, false)
	})
}

// A client takes disk_full for the whole cluster's word, and so would stay.
func TestAVoterThatIsCutOffDoesNotSpeakForAllDisks(t *testing.T) {
	inClub(t, func(c club) {
		alone := c.machines[c.lastLeader%3+1]
		c.mountVolumes()[alone] = volume{total: 1 << 20, others: 1 << 20}
		c.partition(1<<alone.voter, false)
		if c.runFor(3 * time.Second); alone.boot.replica.Advice().DisksFull() {
			t.Error("it says that the voters' disks are full")
		}
	})
}

// Such a voter is killed each time that it has nearly loaded the state.
func TestAVoterThatIsBarelyLargerThanTheStateStopsNoWritesUnlessItServes(t *testing.T) {
	inClub(t, func(c club) {
		c.join(joining{First: 1, Last: 1000, In: 1e9})
		c.runFor(time.Second)
		small := c.machines[c.lastLeader%3+1]
		small.memory = small.boot.replica.Catalog().Bytes()
		for _, q := range c.status().Quotas {
			small.memory += q.Used * 11 / 10
		}
		small.stop()
		small.loadsIn = 5 * time.Second
		small.start()
		refuses := func() bool { return c.leader().boot.replica.Advice().Room().MemoryFull }
		if c.runUntil(4*time.Second, refuses) || !c.alarmed(small.who.Name+" is short of memory") {
			t.Errorf("while it loads, writes are refused: %v. The alarms are %q", refuses(), c.status().Alarms)
		}
		c.await("writes are refused, once it has shown that it can hold the state", 10*time.Second, refuses)
	})
}
