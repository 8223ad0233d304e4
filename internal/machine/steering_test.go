package machine

import (
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/machine/lifecycle"
)

// until orders calls and sweep steps until something holds.
func (a *author) until(holds func(*lifecycle.Catalog) bool) {
	for began := a.m.Index(); !holds(a.m.Catalog()); a.busy(1) {
		if a.m.Index() > began+5000 {
			a.t.Fatalf("the history did not go as planned:\n%s", describe(a.m.Catalog()))
		}
	}
}

// composeSteering returns a history in which most versions come about in the midst of calls.
func composeSteering(t *testing.T, seed uint64) []moment {
	a := &author{Rand: rand.New(rand.NewPCG(seed, 3)), t: t, m: start(t, genesis(t, seed), Options{})}
	defer a.m.Close()
	a.history = []moment{{after: observe(a.m)}}
	judged := func(c *lifecycle.Catalog) bool { return c.Active().Probation.Verdict != protocol.ProbationRunning }
	unscheduled := func(c *lifecycle.Catalog) bool { return !c.Schedule.Pending() }
	const distant = 30 * 24 * 3600e9
	strict := protocol.Terms{Window: 1000, Allowed: 2}

	a.busy(100)
	a.activate("dearer", command.Activate{Probation: strict})
	a.until(judged)
	a.busy(40)
	a.activate("dearer", command.Activate{Probation: protocol.Terms{Window: 30, Allowed: 30}, At: a.now + 10e9})
	a.until(unscheduled)
	a.until(judged)
	a.activate("whole", command.Activate{At: a.now + distant})
	a.apply(command.Command{Body: command.Rollback{Replaces: 4}})
	a.now += distant
	a.until(unscheduled) // it lapses
	a.apply(command.Command{Body: command.Cancel{}})

	a.activate("fixed", command.Activate{Probation: strict})
	a.apply(command.Command{Body: command.Pause{}})
	a.until(judged)
	a.activate("hundredths", command.Activate{At: a.now + 1}) // it waits for the migration
	a.apply(command.Command{Body: command.Resume{}})
	a.until(unscheduled)
	a.until(func(c *lifecycle.Catalog) bool { return !c.Sweeping() })

	var whys []protocol.Why
	for _, v := range a.m.Catalog().Versions {
		whys = append(whys, v.Why)
	}
	if !slices.Equal(whys, []protocol.Why{protocol.ByGenesis, protocol.ByUpgrade, protocol.ByProbation, protocol.BySchedule, protocol.ByRollback, protocol.ByUpgrade, protocol.BySchedule}) {
		t.Fatalf("the history did not go as planned:\n%s", describe(a.m.Catalog()))
	}
	return a.history
}

// Workers execute calls far ahead, under rules that a call or the time then replaces.
func TestSteeringIsTheSameHoweverItIsRun(t *testing.T) {
	t.Parallel()
	for seed := range uint64(seeds()) {
		history, r := composeSteering(t, seed), rand.New(rand.NewPCG(seed, 4))
		options := Options{Loader: new(loader), Workers: 4, Grain: 1}
		m := start(t, genesis(t, seed), options)
		replayBatches(t, m, history, len(history))
		for m.Rewind(0); m.Index() < uint64(len(history)-1); {
			stray(t, m, history, r)
			replayBatches(t, m, history, 1+r.IntN(30))
			if r.IntN(3) == 0 {
				saved := save(t, m.Snapshot())
				m.Close()
				m = restore(t, saved, options)
			}
		}
		m.Close()
	}
}

// replayBatches hands the machine the next commands all at once, each in a batch of its own.
func replayBatches(t *testing.T, m *Machine, history []moment, most int) {
	next := history[m.Index()+1:]
	var batches []Batch
	for _, want := range next[:min(most, len(next))] {
		emit := func(_ int, r *Receipt) {
			if got := text(r); got != want.receipt {
				t.Fatalf("index %d answered\n%s\nand should have answered\n%s", m.Index(), got, want.receipt)
			}
		}
		batches = append(batches, Batch{Time: want.time, Commands: [][]byte{want.command}, Emit: emit})
	}
	if err := m.ApplyAll(batches); err != nil {
		t.Fatal(err)
	}
	expect(t, m, history)
}
