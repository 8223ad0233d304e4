package machine

import (
	"example.com/rulebook/internal/release"
)

// These changes prepare a restored state for a new cluster. They take no index.

// Refound makes this the first state of a cluster that has so many voters. See [lifecycle.Catalog.Refounded].
func (m *Machine) Refound(founders int) error { return m.adopt(m.catalog.Refounded(founders, m.time)) }

// Unschedule drops the schedule, even if it is due.
func (m *Machine) Unschedule() { m.catalog = m.catalog.Unscheduled() }

// PauseBackground pauses the timers and the sweep.
func (m *Machine) PauseBackground() {
	m.catalog = m.catalog.WithTimersPaused(release.Entries.At(m.catalog.Level)).Paused()
}

// TrustCaller does what a Trust command would. Below level 6 it changes nothing.
func (m *Machine) TrustCaller(name string) error {
	if !release.ProbationJudgesCallers.At(m.catalog.Level) {
		return nil
	}
	return m.trust(name)
}
