package replica

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"example.com/rulebook/api/voters"
	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/release"
)

// usualPatience holds until an operator sets another. journal/healing-after-a-lost-site.md compares it with others.
const usualPatience = voters.Patience(5 * time.Minute)

func patienceOf(c *lifecycle.Catalog) voters.Patience {
	if !release.PatienceInState.At(c.Level) {
		return voters.Forever
	}
	return cmp.Or(c.Patience, usualPatience)
}

// followPatience takes the setting only from a state that serves, since one that is being replayed may have an earlier one.
func (r *voting) followPatience() {
	if r.serving() {
		r.raft.SetPatience(time.Duration(patienceOf(r.Catalog())))
	}
}

// noteDeafness tells consensus who does not hear this voter, which only their reports show.
func (r *voting) noteDeafness() {
	for member := range r.roster.Everyone() {
		r.raft.SetDeafness(member, r.roster.DeafFor(member))
	}
}

// excusalAlarms is the leader's word that voters have been excused for their long silence.
func (r *voting) excusalAlarms() []string {
	lost := r.raft.Overdue()
	if lost.Empty() || !r.raft.Leads() {
		return nil
	}
	return []string{fmt.Sprintf("it has excused %s after a long silence. An excused voter cannot help to form a majority until it is readmitted, "+
		"so bring each back, or replace its machine", strings.Join(r.namesOf(lost), ", "))}
}
