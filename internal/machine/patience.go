package machine

import (
	"example.com/rulebook/api/protocol"
	"example.com/rulebook/api/voters"
	"example.com/rulebook/internal/release"
)

// setPatience stores a setting that the machine never reads. It is in the state so that every leader goes by the same one.
func (m *Machine) setPatience(patience voters.Patience) {
	u := *m.upgrades
	if !release.PatienceInState.At(u.level) {
		m.refuse(protocol.WrongLevel, "the patience can be set only from format level %d on, and the cluster is at level %d: see `rulebook level --help`", release.PatienceInState, u.level)
		return
	}
	if err := patience.Check(); err != nil {
		m.refuse(protocol.BadPatience, "%v; nothing was changed", err)
		return
	}
	u.patience = patience
	m.publish(u)
}
