package state

import (
	"sort"
	"time"

	"example.com/rulebook/internal/replica/consensus"
)

// A gauge takes the machine to be evenly busy during a spell.
const spell = time.Second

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
	total, saved backlog       // since the state was loaded: until now, and until the snapshot on the disk was taken
	work         time.Duration // of the present spell
	readings     []reading     // since that snapshot
}

// A reading is the total at the end of a spell.
type reading struct {
	batch uint64
	total backlog
}

// tick reckons a replay from the time that executing took. A replay has larger turns, which more workers can share, and so is
// quicker by up to speedup. The busier the machine was, the larger its turns already were, and one that never rested gains nothing.
func (g *gauge) tick(head uint64, speedup float64) {
	if g.total.age += consensus.TickInterval; g.total.age%spell != 0 {
		return
	}
	busy := g.work.Seconds() / spell.Seconds()
	g.total.replay += time.Duration(float64(g.work) * min(max(busy, 1/speedup), 1))
	g.work = 0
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
