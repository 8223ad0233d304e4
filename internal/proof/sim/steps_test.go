package sim

import (
	"io"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"
)

// TestSteps runs timers, jobs and conversions through storms, and then often through an override or a restore.
// Its runs are long, so it takes a tenth of -seeds.
func TestSteps(t *testing.T) {
	count := (*seeds + 9) / 10
	if testing.Short() {
		count = min(count, 4)
	}
	searchAtMost(t, count, runSteps)
}

func runSteps(_ *Rules, seed uint64, trace io.Writer) (Stats, error) {
	rng := rand.New(rand.NewPCG(seed, 40))
	return newBusiness(rng, []int{3, 3, 5, 7}[rng.IntN(4)], []int{5, 30, 30, 200}[rng.IntN(4)], trace).playSteps()
}

func (p *business) playSteps() (Stats, error) {
	p.sweepRecords = pick[int64](p.world, 1, 4, 64)
	ending := pick(p.world, "calm", "calm", "override", "restore")
	var backup image
	err := p.play(p.pickSizes(), func() {
		for key := range p.customers {
			p.open(strconv.Itoa(key))
		}
		p.runFor(pick(p.world, 0, time.Second))
		p.storm(stormLasts)
		switch ending {
		case "restore":
			p.endHistory()
			backup = p.oldDisk(p.anyHost(), 300)
			return
		case "override":
			p.override(func(h *host) image { return p.oldDisk(h, 300) })
		default:
			p.calm()
			p.calmObservers()
		}
		p.audit()
	})
	if err != nil || ending != "restore" {
		return p.stats, err
	}
	first := p.restore(backup, pick(p.world, p.voters(), 3, 5), pick(p.world, 0, time.Hour))
	return p.stats, p.play(p.pickSizes(), func() {
		p.startFrom(first)
		p.storm(stormLasts / 2)
		p.calm()
		p.calmObservers()
		p.audit()
	})
}

func (p *business) storm(lasts time.Duration) {
	pick(p.world, p.brewStorm, p.brewSquall)()
	p.spares = pick(p.world, 0, .9)
	if p.chance(.3) {
		p.addObservers(3, "A")
		p.troubleObservers()
	}
	p.keepStriking(pick[time.Duration](p.world, 10, 40, 300)*time.Millisecond, p.anyCall)
	p.operate()
	p.runFor(lasts)
}

// brewSquall strikes only leaders, and briefly. So the cluster gets much done, and often has to undo some of it.
func (p *business) brewSquall() {
	const ms = time.Millisecond
	p.weather = fairWeather
	p.stormy, p.downtime, p.badDisk, p.busyLoop = true, 100*ms, .3, pick(p.world, 0, .3)
	p.keepStriking(2000*ms, func() { p.kill(p.victim()) })
	p.keepStriking(2000*ms, p.steerSweep)
	p.keepStriking(700*ms, func() {
		h := p.machines[max(p.lastLeader, 1)]
		p.cutOff(h, pick(p.world, 1, p.majority()-1))
		p.after(p.upTo(100*ms), func() { p.frame(h) })
		p.after(p.upTo(600*ms), func() { p.partition(0, false) })
	})
}
