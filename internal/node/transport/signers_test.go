package transport

import (
	"path/filepath"
	"testing"

	"example.com/rulebook/api/voters"
	"example.com/rulebook/internal/cluster"
)

// showOrder has r2 knock at r1, whose list has it as a learner, and reports whether r1 then takes it for a voter.
func (w *world) showOrder(one *voter, key *cluster.Credentials, o voters.Order) bool {
	one.config.Book.Follow(w.stages(1, voters.Voter, voters.Learner))
	list := w.stages(2).Ordered(o)
	_, err := w.introduce(key, introduction{greeting{protocol, w.file.ID, 2, 1, knockPurpose}, &list}, 1)
	check(w.t, err)
	return one.config.Book.Entitled("r2")
}

// r1 slept through the promotion, and through the revocation that came after it. The revoker has signed the order again.
func TestAPromotionOutlastsItsOperator(t *testing.T) {
	w := newWorld(t, 2, true)
	one := w.start(1)
	order, err := w.credentials("maria", cluster.Operator).Sign(voters.Order{Step: voters.Promote, Name: "r2"})
	check(t, err)
	one.config.Revoked.Hear("r2", []string{"olga"})
	if !w.showOrder(one, w.credentials("r2", cluster.Voter), order) {
		t.Error("r1 does not take r2 for a voter")
	}
}

// Here r2 was never promoted, and the order was signed after the revocation, of which r1 has only heard.
func TestARevokedOperatorsKeyCannotPromoteALearner(t *testing.T) {
	w := newWorld(t, 2, true)
	one := w.start(1)
	one.config.Revoked.Hear("r2", []string{"olga"})
	order, err := w.credentials("olga", cluster.Operator).Sign(voters.Order{Step: voters.Promote, Name: "r2"})
	check(t, err)
	if w.showOrder(one, w.credentials("r2", cluster.Voter), order) {
		t.Error("r1 would let the learner lead")
	}
}

// A replica that has not heard of the revocation cannot tell the order from a true one. A thief would not shake hands again.
func TestAnOrderEndsAsSoonAsItsSignersRevocationIsHeard(t *testing.T) {
	w := newWorld(t, 2, true)
	one := w.start(1)
	order, err := w.credentials("olga", cluster.Operator).Sign(voters.Order{Step: voters.Promote, Name: "r2"})
	check(t, err)
	if !w.showOrder(one, w.credentials("r2", cluster.Voter), order) {
		t.Fatal("the order does not count even before the revocation")
	}
	one.config.Revoked.Hear("r3", []string{"olga"})
	if one.config.Book.Entitled("r2") {
		t.Error("r1 would still let the learner lead")
	}
}

// A rotation has voided the order, and r2's machine is then replaced.
func TestAPromotionOutlastsItsCertificate(t *testing.T) {
	for stage, want := range map[voters.Stage]bool{voters.Voter: true, voters.Learner: false, voters.Removed: false} {
		w := newWorld(t, 2, true)
		latest := w.file.Adopting(w.stages(2, voters.Voter, stage))
		latest.Founded = 1
		key, err := w.authority.Issue(latest, "r2", cluster.Voter)
		check(t, err)
		if got := w.showOrder(w.start(1), key, voters.Order{}); got != want {
			t.Errorf("r2 was a %s when it got its credentials, and is entitled: %v", stage, got)
		}
	}
}

// r1 slept through the promotion, and woke with the credentials of a new authority.
func TestAPromotionOutlastsItsAuthority(t *testing.T) {
	for stage, want := range map[voters.Stage]bool{voters.Voter: true, voters.Learner: false} {
		w, dir := newWorld(t, 2, true), t.TempDir()
		order, err := w.credentials("olga", cluster.Operator).Sign(voters.Order{Step: voters.Promote, Name: "r2"})
		check(t, err)
		check(t, w.authority.Save(filepath.Join(dir, cluster.AuthorityFolder)))
		latest := w.file.Adopting(w.stages(2, voters.Voter, stage))
		latest.Founded = 1
		check(t, latest.Save(filepath.Join(dir, cluster.FileName)))
		for _, step := range []cluster.Step{cluster.Trust, cluster.Switch, cluster.Retire} {
			_, err := cluster.Rotate(dir, step)
			check(t, err)
		}
		w.authority, err = cluster.LoadAuthority(filepath.Join(dir, cluster.AuthorityFolder))
		check(t, err)
		key, err := cluster.LoadCredentials(filepath.Join(dir, "r2"))
		check(t, err)
		if got := w.showOrder(w.start(1), key, order); got != want {
			t.Errorf("r2 was a %s at the rotation, and is entitled: %v", stage, got)
		}
	}
}
