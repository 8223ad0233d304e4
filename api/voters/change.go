package voters

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

// Step is what an operator asks for one member.
type Step string

// The steps.
const (
	Admit   Step = "admit"   // a new learner
	Promote Step = "promote" // a learner
	Remove  Step = "remove"  // a voter or a learner
)

// Renew is no step of any member. It names the request that puts new signatures on standing orders.
const Renew Step = "renew"

// Change is one step for one member. Only Admit needs more of the member than its name.
type Change struct {
	Step   Step
	Member Member
	// Force allows a change after which the cluster no longer survives the loss of any one site.
	Force bool
	// RotateLater allows a removal that should wait for a rotation, short of a fourth. It is off because the removed voters could then
	// answer as a cluster of their own. Set it if their disks and keys are destroyed. See journal/bugs/limit-on-removals-misses-small-clusters.md.
	RotateLater bool
	// Successor names the member that replaces the one to remove, if any does.
	Successor string
}

// ErrNeedsForce is the cause of a refusal that Force would have lifted.
var ErrNeedsForce = errors.New("pass --force to accept that")

// Apply returns the list after a change, or says why it is refused. A change that
// has been made already returns the same list, so one can safely be sent again.
func (l List) Apply(c Change) (List, error) {
	m, number := l.Find(c.Member.Name)
	successor, _ := l.Find(c.Successor)
	var next List
	switch {
	case c.Step == Admit:
		return l.admit(c.Member)
	case c.Step != Promote && c.Step != Remove:
		return l, fmt.Errorf("there is no step %q", c.Step)
	case number == 0:
		return l, fmt.Errorf("there is no voter or learner named %s: see `rulebook voters`", c.Member.Name)
	case c.Step == Promote && m.Stage.Votes(), c.Step == Remove && m.Stage.Gone():
		return l, nil
	case successor.Stage.Gone():
		return l, fmt.Errorf("%s, which was to replace %s, is %s", successor.Name, m.Name, successor.Stage)
	case c.Step == Promote && m.Stage != Learner:
		return l, errGone(m)
	case c.Step == Promote:
		next = l.with(number, m, Promoting)
	case m.Stage == Learner:
		return l.with(number, m, Removed), nil
	default:
		next = l.with(number, m, Leaving)
	}
	before, after := ToleranceOf(l.Voting()), ToleranceOf(next.Voting())
	switch other, busy := l.Unsettled(); {
	case busy != 0 && busy != number:
		return l, fmt.Errorf("%s is still %s, and voters change one at a time: see `rulebook voters`", other.Name, other.Stage)
	case after.Voters == 0:
		return l, fmt.Errorf("%s is the last voter: add another first", m.Name)
	case before.Fatal == "" && after.Fatal != "" && !c.Force:
		return l, fmt.Errorf("the %d voters would then stop if site %s were lost: %w", after.Voters, after.Fatal, ErrNeedsForce)
	}
	return next, nil
}

// CheckTurn refuses to admit a newcomer while another change is unfinished. Quorums would be safe, but neither change's plan would hold.
func (l List) CheckTurn(c Change) error {
	_, admitted := l.Find(c.Member.Name)
	at := slices.IndexFunc(l.Members, func(m Member) bool { return m.Stage != Voter && m.Stage != Removed })
	if c.Step != Admit || admitted != 0 || at < 0 {
		return nil
	}
	return fmt.Errorf("the change of %s is unfinished, and voters change one at a time: run its command again, or give it up with `rulebook voters remove %[1]s`", l.Members[at].Name)
}

func errGone(m Member) error {
	return fmt.Errorf("the name %s belongs to a voter that is %s, and is never used again: choose another", m.Name, m.Stage)
}

func (l List) admit(m Member) (List, error) {
	for _, other := range l.Members {
		// Each name becomes a folder, and some file systems ignore case.
		namesake, gone := strings.EqualFold(other.Name, m.Name), other.Stage.Gone()
		switch m.Stage = other.Stage; {
		case namesake && gone:
			return l, errGone(other)
		case other == m:
			return l, nil
		case namesake:
			return l, fmt.Errorf("the name %s is taken, by a member at site %s and %s: choose another", other.Name, other.Site, other.Client)
		case other.Stage != Removed && slices.ContainsFunc([]string{m.Client, m.Peer}, other.listensAt):
			return l, fmt.Errorf("%s would share a port with %s: give it two of its own", m.Name, other.Name)
		}
	}
	if len(l.Members) == Most {
		return l, fmt.Errorf("a cluster can have %d voters in its life, and this one has had them. One that is restored from its backup counts afresh", Most)
	}
	return l.with(len(l.Members)+1, m, Learner), nil
}

// littleRoom is enough admissions to move each of seven voters twice.
const littleRoom = 14

// RoomWarning is a sentence once the cluster can admit only a few more members, and otherwise empty.
func (l List) RoomWarning() string {
	left := Most - len(l.Members)
	if left > littleRoom {
		return ""
	}
	return fmt.Sprintf("A cluster can have %d voters in its life, and this one has room for %d more. Each add or move uses one. "+
		"Replacing a machine under its host name uses none, and a cluster that is restored from a backup counts afresh.", Most, left)
}

func (m Member) listensAt(address string) bool { return m.Client == address || m.Peer == address }

// Tolerance is what some voters can lose, and still be a majority.
type Tolerance struct {
	Voters int `json:"voters"`
	Spare  int `json:"spare"`
	// Fatal is a site whose loss would stop them, if there is one.
	Fatal string `json:"fatal_site,omitempty"`
	// BeyondSite is how many more they can lose after any one site.
	BeyondSite int `json:"spare_beyond_a_site,omitempty"`
}

// ToleranceOf takes the members that vote.
func ToleranceOf(voters []Member) Tolerance {
	t, at := Tolerance{Voters: len(voters), Spare: max(len(voters)-1, 0) / 2}, map[string]int{}
	largest := 0
	for _, m := range voters {
		if at[m.Site]++; at[m.Site] > t.Spare && t.Fatal == "" {
			t.Fatal = m.Site
		}
		largest = max(largest, at[m.Site])
	}
	t.BeyondSite = max(t.Spare-largest, 0)
	return t
}

// String is a sentence about the cluster.
func (t Tolerance) String() string {
	text := fmt.Sprintf("It can lose any %d of its %d voters", t.Spare, t.Voters)
	switch {
	case t.Spare == 0:
		return "It stops if any voter is lost. Three voters could lose one."
	case t.Fatal != "":
		return fmt.Sprintf("%s, but stops if site %s is lost.", text, t.Fatal)
	case t.BeyondSite > 0:
		return fmt.Sprintf("%s, or any one site and %d more.", text, t.BeyondSite)
	}
	return text + ", or any one site."
}
