package machine

import (
	"slices"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/api/voters"
	"example.com/rulebook/internal/machine/table"
)

// blob is bytes that never change, with the hash that stands for them in the digest.
type blob struct {
	bytes []byte
	sum   table.Sum
}

func newBlob(b []byte) blob { return blob{b, table.Hash(b, 0)} }

// module is what the state keeps of a version. Versions of the same module share it.
type module struct {
	code        *code
	description blob
}

// upgrades is the state of the rules: what ran, what is staged, what is left to convert,
// and the limits that they run under. It is immutable once published. A command that
// changes it publishes a copy, so a snapshot or an undo need only keep the pointer.
type upgrades struct {
	versions    []Version
	modules     []module  // of the versions
	versionsSum table.Sum // kept apart, so that only a change of versions hashes them
	staged      []staged  // oldest first
	registry    *Registry
	migration   *migration
	schedule    *Schedule
	revoked     revocations
	outlets     outlets
	relays      relays
	trusted     []string // see trust.go
	limits      Limits
	ceiling     Ceiling
	level       int         // see level.go
	voters      voters.List // empty until they first change
	neverVoted  uint64      // see Catalog
	patience    voters.Patience

	sum     table.Sum
	catalog *Catalog
	broken  error // an invariant; the machine halts before its next block
}

func (u *upgrades) active() *Version { return &u.versions[len(u.versions)-1] }

func (u *upgrades) layout() uint32 { return u.active().Description.Layout }

func (u *upgrades) setVersions(versions []Version, modules []module) {
	u.versions, u.modules = slices.Clip(versions), modules
	var e encoder
	u.encodeVersions(&e)
	u.versionsSum = table.Hash(e, 0)
}

// retained returns the module with a hash, if some version has used it.
func (u *upgrades) retained(h protocol.Hash) (module, bool) {
	for i := len(u.versions) - 1; i >= 0; i-- {
		if u.versions[i].Module == h {
			return u.modules[i], true
		}
	}
	return module{}, false
}

// findStaged returns the position of a staged module, or -1.
func (u *upgrades) findStaged(h protocol.Hash) int {
	return slices.IndexFunc(u.staged, func(s staged) bool { return s.Module == h })
}

// publish makes u the machine's upgrades.
func (m *Machine) publish(u upgrades) {
	e := encoder(m.buf[:0])
	e.sum(u.versionsSum.Plus(u.revoked.sum).Plus(u.outlets.sum))
	u.encodeWork(&e)
	u.sum, m.buf = table.Hash(e, m.seed), e
	u.catalog = &Catalog{
		Level: u.level, Voters: u.voters, Versions: u.versions, Schedule: u.schedule, Revoked: u.revoked.byName, Relays: u.relays.list,
		Limits: u.limits, Ceiling: u.ceiling, NeverVoted: u.neverVoted, Patience: u.patience, modules: u.modules, Registry: u.registry, upgrades: &u,
		Trusted: u.trusted,
	}
	for i := range u.staged {
		u.catalog.Staged = append(u.catalog.Staged, u.staged[i].Staged)
	}
	if u.migration != nil {
		u.catalog.Migration, u.catalog.RepairNeeded = &u.migration.Migration, u.migration.state == awaitsRepair
	}
	u.broken = u.checkPass()
	m.upgrades = &u
}

// Module returns a module that is completely staged or that some version has used,
// or nil. The bytes never change, and the caller must not change them.
func (m *Machine) Module(h protocol.Hash) []byte {
	if i := m.upgrades.findStaged(h); i >= 0 {
		return m.upgrades.staged[i].code.bytes()
	}
	mod, _ := m.upgrades.retained(h)
	return mod.code.bytes()
}
