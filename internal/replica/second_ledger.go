package replica

import (
	"fmt"

	"example.com/rulebook/api/voters"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/replica/members"
)

// Old or empty disks that have no sign of the later voters cannot help beginning a second ledger. This file halts it when the two meet.
// The proof is an operator's order to promote a member that this ledger never admitted, since an admission is committed before that is signed.

// secondLedger is a voter's search for that proof.
type secondLedger struct {
	checking bool   // a ping is on its way
	stranger string // the member that proves it
	haltAt   int    // tick
}

// checkSecondLedger runs at every tick. A state that merely lags has the admission, once it has released a command that was sent after the order came.
func (r *voting) checkSecondLedger() {
	if s := &r.secondLedger; s.stranger != "" && r.loop.Ticks() >= s.haltAt {
		r.broken = true // so that its log cannot disturb the true one
		r.keeper.Halt(fmt.Sprintf("there are two ledgers: an operator made %s a voter, which this one never had. It began on old or empty disks, "+
			"and the other lacks all that it has answered since. Save that with `rulebook salvage FILE --from %s`. "+
			"Then stop this replica, move its data folder aside, and start it again", s.stranger, r.who.Name))
	}
	if r.secondLedger.checking || r.secondLedger.stranger != "" || !r.serving() {
		return
	}
	for _, o := range r.Book.UnlistedPromotions() {
		if r.neverAdmitted(o) {
			r.secondLedger.checking = true
			r.intake.Admit(command.Encode(command.Ping{}), func(_ machine.Receipt, err error) {
				if r.secondLedger.checking = false; err == nil && r.neverAdmitted(o) {
					r.noteStranger(o.Name)
				}
			})
			return
		}
	}
}

// neverAdmitted reports whether the released state lacks an order's member, and no override can have lost that.
func (r *voting) neverAdmitted(o voters.Order) bool {
	return !r.hasAdmitted(o.Name) && (o.Era == r.releasedRevision().Era || len(r.raft.History().Kept) == 0)
}

// noteStranger leaves time for a few reports, and for the leader's answer. Once this voter has halted, the others may lack the majority to find out for themselves.
func (r *voting) noteStranger(name string) {
	if r.secondLedger.stranger == "" {
		r.secondLedger.stranger, r.secondLedger.haltAt = name, r.loop.Ticks()+4*members.ReportTicks
	}
}

// hearOfStranger takes the finding of this voter's leader, whose log it has. A leader takes a follower's, and so passes it on.
func (r *voting) hearOfStranger(p Packet) {
	name := p.Note.Report.Stranger
	if name == "" || p.Term != r.raft.Term() {
		return
	}
	leadsIt := r.raft.Leads() && r.serving() && r.raft.Voters().Has(p.From) && !r.hasAdmitted(name)
	if leadsIt || p.From == r.raft.Leader() {
		r.noteStranger(name)
	}
}

func (r *voting) hasAdmitted(name string) bool {
	c := r.Catalog()
	if c == nil {
		return true // for all that it knows
	}
	_, number := c.Voters.Find(name)
	return number != 0
}
