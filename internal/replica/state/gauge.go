package state

import (
	"sort"
	"time"

	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/replica/consensus"
)

const (
	// spell is the time between a gauge's readings.
	spell = time.Second
	// serialShare is the part of one worker's time for a command that more workers cannot share.
	serialShare = 0.2
)

// backlog is what has happened since some moment.
type backlog struct {
	age    time.Duration
	replay time.Duration // that it would take to execute the log of that time again
}

func (b backlog) less(earlier backlog) backlog {
	return backlog{b.age - earlier.age, b.replay - earlier.replay}
}

// A gauge measures the backlog of this replica's snapshot, and of any later one.
type gauge struct {
	total, saved backlog   // since the state was loaded: until now, and until the snapshot on the disk was taken
	unconverted  uint64    // records, at the last tick
	readings     []reading // since that snapshot
}

// A reading is the total at the end of a spell.
type reading struct {
	batch uint64
	total backlog
}

// executed takes a turn of the machine. Calls arrive a few at a time, and so keep few workers busy, where a replay has enough for all.
func (g *gauge) executed(took time.Duration, sharers float64, workers int) {
	timeWith := func(workers float64) float64 { return serialShare + (1-serialShare)/max(workers, 1) }
	g.total.replay += time.Duration(float64(took) * timeWith(float64(workers)) / timeWith(sharers))
}

// swept counts the records that a sweep has passed. Workers converted them between the turns, and a replay leaves no time for that.
// It adds about as much as loading them would take.
func (g *gauge) swept(u machine.Usage, s Sizes) {
	if passed := g.unconverted - min(u.Unconverted, g.unconverted); passed > 0 {
		g.total.replay += s.loading(passed * (u.Bytes / max(u.Records, 1)))
	}
	g.unconverted = u.Unconverted
}

func (g *gauge) tick(head uint64) {
	if g.total.age += consensus.TickInterval; g.total.age%spell != 0 {
		return
	}
	if n := len(g.readings); n == 0 || g.readings[n-1].batch != head {
		g.readings = append(g.readings, reading{head, g.total})
	}
}

// own returns the backlog of the snapshot on the disk.
func (g *gauge) own() backlog { return g.total.less(g.saved) }

// since returns that of a snapshot at a later batch, less up to one spell.
func (g *gauge) since(batch uint64) backlog {
	if later := g.after(batch); len(later) > 0 {
		return g.total.less(later[0].total)
	}
	return backlog{}
}

// save notes that the disk holds a snapshot of some batch, which was taken at some total.
func (g *gauge) save(at reading) { g.saved, g.readings = at.total, g.after(at.batch) }

func (g *gauge) after(batch uint64) []reading {
	return g.readings[sort.Search(len(g.readings), func(i int) bool { return g.readings[i].batch > batch }):]
}
