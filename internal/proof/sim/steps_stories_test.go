package sim

import (
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/proof/audit/steps"
	"example.com/rulebook/internal/replica"
)

// In these stories, all accounts first renew at midnight, and then once a day.
const firstMidnight, shortDay = 5 * time.Second, 2 * time.Second

func storySizes() replica.Sizes {
	sizes := replica.DefaultSizes()
	sizes.SnapshotEvery = 300 * time.Millisecond
	return sizes
}

// beforeMidnight opens the accounts on three voters, and plays a script.
func beforeMidnight(t *testing.T, customers int, renewals int64, script func(p *business)) *business {
	t.Parallel()
	p := newBusiness(rand.New(rand.NewPCG(1, 40)), 3, customers, tracer())
	p.sweepRecords = 1
	p.tell(t, func() {
		for key := range customers {
			p.call("open", steps.Args{Key: strconv.Itoa(key), Amount: 1000, At: epoch.Add(firstMidnight).UnixNano(), Every: int64(shortDay), Renewals: renewals})
		}
		p.awaitAnswers()
		script(p)
	})
	return p
}

func (p *business) tell(t *testing.T, script func()) {
	t.Helper()
	if err := p.play(storySizes(), script); err != nil {
		t.Fatalf("seed 1: %v", err)
	}
}

// expect checks how often things happened, in the history that was kept.
func (p *business) expect(t *testing.T, want Stats) {
	t.Helper()
	for what, n := range want {
		if p.stats[what] != n {
			t.Errorf("%s: %d, and should be %d", what, p.stats[what], n)
		}
	}
}

func (p *business) runTo(at time.Duration) { p.runFor(at - p.now) }

func (p *business) atMidnight() command.Activate {
	return command.Activate{At: epoch.Add(firstMidnight).UnixNano(), KeepOld: true}
}

// The leader activates the scheduled layout, converts and renews, and must undo it all.
func TestALeaderIsCutOffAtMidnight(t *testing.T) {
	p := beforeMidnight(t, 50, 2, func(p *business) {
		p.activate(3, p.atMidnight())
		p.runTo(firstMidnight - time.Millisecond)
		old := p.machines[p.lastLeader]
		p.cutOff(old, 1)
		p.runFor(100 * time.Millisecond)
		if old.disk.last() == old.disk.Commit {
			p.fail("story", "the leader has nothing to undo")
		}
		p.runFor(shortDay - 200*time.Millisecond)
		p.partition(0, false)
		p.machines[p.lastLeader].crash()
		p.audit()
	})
	p.expect(t, Stats{"conversion:record": 50, "timer:renew": 100, "step of an earlier version": 0})
}

func TestARollbackRetriesFailedRenewalsAfterAPowerCut(t *testing.T) {
	p := beforeMidnight(t, 50, 3, func(p *business) {
		p.activate(2, p.atMidnight())
		p.runTo(firstMidnight + shortDay/2)
		p.insist(command.Command{Body: command.PauseTimers{}})
		p.runFor(shortDay)
		p.insist(p.rollback())
		p.each((*host).crash)
		p.machines[1].swapDisk(image{blank: true})
		p.each((*host).start)
		p.audit()
	})
	p.expect(t, Stats{"failed timer:renew": 10, "timer:renew": 160, "step of an earlier version": 40})
}

func TestAJobAndAMendOutlastTheirLeaders(t *testing.T) {
	p := beforeMidnight(t, 50, 3, func(p *business) {
		p.insist(command.Command{Body: command.PauseTimers{}})
		p.runTo(firstMidnight + shortDay/2)
		for _, begin := range []func(){
			func() { p.activate(3, command.Activate{KeepOld: true}) },
			func() { p.insist(p.gift(5)) },
			func() { p.activate(5, command.Activate{}) },
			func() { p.insist(command.Command{Body: command.DropTable{Name: "record@1"}}) },
		} {
			p.call("pay", steps.Args{Key: p.customer(), To: p.customer(), Amount: 1})
			begin()
			if p.catalog.Migration == nil {
				p.fail("story", "the pass has ended too soon")
			}
			p.machines[p.lastLeader].rejoin()
			p.runFor(3 * time.Second)
		}
		p.audit()
	})
	p.expect(t, Stats{"conversion:record": 100, "job:gift": 50})
	if last := p.seen.Answers[len(p.seen.Answers)-1]; last.Reply.Region < 100 {
		t.Errorf("the region has not been mended: %+v", last)
	}
	if missed := p.seen.Missed(); missed != nil {
		t.Errorf("the checks miss %q", missed)
	}
}

func TestAnOverrideRunsLostStepsAgain(t *testing.T) {
	p := beforeMidnight(t, 50, 3, func(p *business) {
		p.activate(3, p.atMidnight())
		p.runTo(firstMidnight - time.Second)
		disks := map[*host]image{}
		p.each(func(h *host) { disks[h] = h.disk })
		p.runFor(shortDay)
		p.insist(p.gift(5))
		p.override(func(h *host) image { return disks[h] })
		p.audit()
	})
	p.expect(t, Stats{"conversion:record": 50, "timer:renew": 150, "job:gift": 0, "parted": 1})
}

// Each key has more renewals overdue than one command may run, and the schedule has long been due.
func TestARestoreCatchesUpWithThousandsOfDays(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs 30,000 steps")
	}
	const days = 3000
	var backup image
	p := beforeMidnight(t, 2, days, func(p *business) {
		p.activate(3, p.atMidnight())
		p.runTo(firstMidnight - time.Second)
		backup = p.machines[1].disk
		p.runFor(2 * shortDay)
		p.endHistory()
	})
	first := p.restore(backup, 5, days*shortDay)
	p.tell(t, func() {
		p.startFrom(first)
		p.call("pay", steps.Args{Key: "0", To: "1", Amount: 1})
		p.audit()
	})
	p.expect(t, Stats{"conversion:record": 2, "timer:renew": 2 * days})
}
