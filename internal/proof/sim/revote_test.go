package sim

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/release"
	"example.com/rulebook/internal/replica"
)

// A voter that meets a raise and a second upload at once never sees the module unstaged.
func TestAVoterThatWasAwayForARaiseJudgesAModuleAfresh(t *testing.T) {
	t.Parallel()
	own := &Rules{level: int(release.HostLevel2) - 1}
	own.programs[1], own.programs[2] = rules(t).programs[1], duesRules().programs[cheap]
	code := module(2)
	stage := command.Command{Body: command.Stage{Module: protocol.HashOf(code), Size: uint32(len(code)), Chunk: code}}
	own.stored = []command.Command{stage}
	w := newWorld(own, rand.New(rand.NewPCG(1, 1)), 3, tracer())
	w.weather = fairWeather
	w.censor = func(p *replica.Packet) bool { // Each takes the others for an earlier release, so none raises the level yet.
		if kinds["reports"](p) {
			p.Note.Report.LowestServed = 0
		}
		return true
	}
	c := club{w, t}
	allSay := func(ready bool) func() bool {
		return func() bool {
			s := c.leader().boot.replica.Catalog().Find(stage.Body.(command.Stage).Module)
			return s != nil && !slices.ContainsFunc(s.Votes, func(v lifecycle.Vote) bool { return !v.Cast() || v.Ready != ready })
		}
	}
	err := w.play(replica.DefaultSizes(), func() {
		w.runFor(3 * time.Second)
		c.await("all refuse the module", time.Minute, allSay(false))
		away := w.machines[w.lastLeader%3+1]
		w.runFor(time.Second)
		w.partition(1<<away.voter, false)
		w.censor = nil
		c.await("the level rises", time.Minute, func() bool { return c.status().Level == release.LowestServed })
		c.do(stage)
		w.partition(0, false)
		c.await("all are ready for it", time.Minute, allSay(true))
	})
	if err != nil {
		t.Fatal(err)
	}
}
