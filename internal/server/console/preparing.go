package console

import (
	"sync"
	"time"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine/lifecycle"
)

// attendedFor outlasts the pauses between the requests of an upgrade's client, and between a page's surveys.
const attendedFor = 2 * time.Second

// Preparation is how far an upgrade has got that is not active or scheduled yet.
type Preparation struct {
	Module     string `json:"module"`
	Size       uint32 `json:"size"`
	Received   uint32 `json:"received"`
	Ready      int    `json:"ready"` // voters that have compiled it
	Voters     int    `json:"voters"`
	Rehearsing bool   `json:"rehearsing"`
}

// Attendance notes the module that an operator's client is busy with at one replica.
// The state cannot tell, since a module stays staged after its upload or its dry run has been abandoned.
type Attendance struct {
	mu         sync.Mutex
	module     protocol.Hash
	until      time.Time
	rehearsing bool
}

// Note takes a request that names a module. A rehearsal of another comes first.
func (a *Attendance) Note(module protocol.Hash) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if !a.rehearsing {
		a.module, a.until = module, time.Now().Add(attendedFor)
	}
}

// Rehearse notes a rehearsal, until end is called. A replica holds one at a time.
func (a *Attendance) Rehearse(module protocol.Hash) (end func()) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.module, a.until, a.rehearsing = module, time.Time{}, true
	return func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.rehearsing = false
	}
}

// Describe returns nil unless a client is busy with a staged module. The catalog may be nil.
func (a *Attendance) Describe(catalog *lifecycle.Catalog) *Preparation {
	a.mu.Lock()
	defer a.mu.Unlock()
	if catalog == nil || !a.rehearsing && time.Now().After(a.until) {
		return nil
	}
	staged := catalog.Find(a.module)
	if staged == nil || !a.rehearsing && catalog.Schedule.Pending() && catalog.Schedule.Module == a.module {
		return nil
	}
	p := &Preparation{Module: a.module.String(), Size: staged.Size, Received: staged.Received, Rehearsing: a.rehearsing}
	for i, vote := range staged.Votes {
		if !catalog.Counts(i + 1) {
			continue
		}
		if p.Voters++; vote.Ready {
			p.Ready++
		}
	}
	return p
}
