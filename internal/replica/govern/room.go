package govern

import (
	"math"

	"example.com/rulebook/api/status"
)

// Room says how the state and the log fit the voters.
type Room struct {
	Smallest    status.Machine
	MemoryAlarm string // empty while the state has room there
	MemoryFull  bool   // it may gain no records
	// MemoryBlame is the alarm to tell callers, if memory and not disk is why they are refused. It outlasts the shortage, as the ceiling does.
	MemoryBlame string
	// Unbounded says that it is full, and no ceiling holds it yet.
	Unbounded bool
	// DisksShort says that they need a ceiling, and DisksFull that the log is about to fill those that the majority needs.
	DisksShort, DisksFull bool
	// ForCatalog is about how many bytes new modules and jobs may take.
	ForCatalog int64
}

// Plenty is the ForCatalog of voters that are short of nothing.
const Plenty = math.MaxInt64

// Admits reports whether a call, a wake or a step of the sweep may be ordered, given whether it could add to the state.
func (r *Room) Admits(mayAdd bool) bool { return !r.DisksFull && !(mayAdd && r.Unbounded) }

var roomy = Room{ForCatalog: Plenty}

// Room returns what SetRoom last published. The caller must not change it.
func (a *Advice) Room() *Room {
	if r := a.room.Load(); r != nil {
		return r
	}
	return &roomy
}

// SetRoom publishes that.
func (a *Advice) SetRoom(r Room) {
	if r != *a.Room() {
		a.room.Store(new(r))
	}
}

// DisksFull reports whether no call should be admitted.
func (a *Advice) DisksFull() bool { return a.Room().DisksFull }
