package replica

import (
	"maps"
	"slices"

	"example.com/rulebook/api/voters"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/replica/consensus"
)

// An override may lose revocations, so its operator first gives their names to every voter in reach. Whichever of them
// leads next logs those that its state lacks, before any other command. Their batch keeps the logged time as it was,
// so no schedule falls due before them. They are ordinary commands in that operator's name, at every format level.
//
// The names also travel with every vote. So a voter that was out of reach owes them too, before it can win an election.

// Owed has the operator who wants a name revoked, by that name.
type Owed map[string]string

// Owe adds to the revocations with which this voter will begin any term that it leads, until it has released them.
func (r *Replica) Owe(more Owed) error {
	v, err := r.voter()
	if err == nil {
		maps.Copy(v.owed, more)
		v.paidIn = 0
	}
	return err
}

// Owed returns those that are left. The caller must neither keep nor change them.
func (r *Replica) Owed() Owed {
	if v, ok := r.role.(*voting); ok {
		return v.owed
	}
	return nil
}

// withOwed adds the names to a packet that gives a vote.
func (r *Replica) withOwed(p consensus.Packet) Packet {
	if owed := r.Owed(); len(owed) > 0 && p.GivesVote() {
		return Packet{Packet: p, Note: &Note{Owed: maps.Clone(owed)}}
	}
	return Packet{Packet: p}
}

// hearOwed comes before the vote is counted. It takes a voter's word, which could log the same by leading.
func (r *voting) hearOwed(p Packet) {
	if p.Note == nil || !p.GivesVote() || !r.entitled(p.From) {
		return
	}
	for name, by := range p.Note.Owed {
		if r.owed[name] == "" {
			r.owed[name], r.paidIn = by, 0
		}
	}
}

// payOwed reports whether other commands may be ordered. A leader that owes any must first have executed the log that it inherited.
func (r *voting) payOwed() bool {
	term := r.raft.Term()
	if len(r.owed) == 0 || !r.raft.Leads() || r.paidIn == term {
		return true
	}
	if !r.keeper.Live() || r.applier.Head().Term != term {
		return false
	}
	head := r.applier.Head()
	var commands [][]byte
	for _, name := range slices.Sorted(maps.Keys(r.owed)) {
		if by := r.owed[name]; !revokesEither(head.Catalog, name, by) && !r.isMemberIn(head.Catalog, name) {
			r.Log.Warn("revoking a name again, since this history lacks that", "name", name, "by", by)
			commands = append(commands, (&command.Command{By: by, Body: command.Revoke{Name: name}}).Append(nil))
		}
	}
	if commands == nil || r.queue.ProposeAt(head.Time, commands) {
		r.paidIn = term
	}
	return r.paidIn == term
}

// forgetPaid also gives up on a member's name, once the state is known to be the latest.
func (r *voting) forgetPaid() {
	if c := r.Catalog(); c != nil {
		maps.DeleteFunc(r.owed, func(name, by string) bool { return revokesEither(c, name, by) || r.Settled() && r.isMemberIn(c, name) })
	}
}

func revokesEither(c *lifecycle.Catalog, name, other string) bool {
	return c.Revoked[name].Name != "" || c.Revoked[other].Name != ""
}

// isMemberIn reports whether a name cannot be revoked, as when an override has lost its voter's removal too.
func (r *voting) isMemberIn(c *lifecycle.Catalog, name string) bool {
	list := c.Voters
	if list.Changes == 0 {
		list = r.File.FirstVoters()
	}
	m, number := list.Find(name)
	return number != 0 && m.Stage != voters.Removed
}
