package state

import (
	"fmt"

	"example.com/rulebook/internal/replica/apply"
)

// A turn that found no memory costs little to try again. A load reads the whole snapshot.
const turnRetryTicks, loadRetryTicks = 10, 500

// shortage is a refusal of the system to map memory for the rules. No result depends on it, since the turn that met it is undone.
// The replica keeps its state and tries again, where loading a snapshot would take longer, and need more memory than it has.
type shortage struct {
	alarm   string
	retryAt int // tick
}

func (k *Keeper) awaitMemory(cause error, ticks int) {
	if k.shortage.alarm == "" {
		k.cfg.Loop.Log.Error("short of memory; trying again", "error", cause)
	}
	k.shortage = shortage{
		alarm:   fmt.Sprintf("the system refuses it memory, so it executes nothing until that ends (%v); check the limits of its process", cause),
		retryAt: k.cfg.Loop.Ticks() + ticks,
	}
}

// AwaitsMemory reports whether it is too soon to execute or load again, after memory was short.
func (k *Keeper) AwaitsMemory() bool { return k.cfg.Loop.Ticks() < k.shortage.retryAt }

// Shortage returns an alarm from when memory was found short until the replica gets further, and otherwise "".
func (k *Keeper) Shortage() string { return k.shortage.alarm }

// GotOn takes a turn of executing that ended without an error.
func (k *Keeper) GotOn(r apply.Result) {
	k.Snapshots.gauge.executed(r.Took, r.Sharers, k.cfg.Sizes.Workers)
	if k.shortage.alarm != "" && r.Ran() {
		k.cfg.Loop.Log.Info("no longer short of memory")
		k.shortage = shortage{}
	}
}
