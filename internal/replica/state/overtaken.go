package state

import (
	"time"

	"example.com/rulebook/internal/replica/consensus"
)

// Records that are replaced before a snapshot has written them are in memory twice. The snapshot then speeds up by itself, so only
// a disk that is slower than the writes comes to the bound here. The replica then executes nothing until the snapshot has gained
// on them, and the governor treats it like any voter that lags. A sweep ends, so a snapshot that can wait for that is given up instead.

// overtakenShare is the part of a large state, one in so many, that may overtake a snapshot.
const overtakenShare = 8

// stuckTicks is how long commands wait for a snapshot that gains nothing.
const stuckTicks = int(5 * time.Second / consensus.TickInterval)

// overtaking is zero unless commands wait for the snapshot.
type overtaking struct {
	bytes uint64
	ticks int // since those last fell
}

// HoldsBack reports whether the replica must execute nothing for now.
func (s *Snapshots) HoldsBack() bool { return s.writing != nil && s.overtaking.bytes > 0 }

func (s *Snapshots) watchOvertaking() {
	w, least, last := s.writing, s.cfg.Sizes.Doubled, s.overtaking
	if s.overtaking = (overtaking{}); w == nil || least == 0 {
		return
	}
	switch bytes := w.Doubled(); {
	case bytes <= max(least, w.Size()/overtakenShare):
	case bytes < last.bytes:
		s.overtaking = overtaking{bytes, 0}
	case last.ticks >= stuckTicks || w.Overtaken() > bytes/2 && !s.needed():
		w.Close()
	default:
		s.overtaking = overtaking{bytes, last.ticks + 1}
	}
}

// needed reports whether a backup, or a log that is short of room, waits for a snapshot.
func (s *Snapshots) needed() bool {
	return len(s.wishes) > 0 || s.keeper.Trimmer.kept() > s.keeper.logFits()
}
