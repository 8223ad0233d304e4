package transport

import (
	"testing"

	"example.com/rulebook/api/voters"
	"example.com/rulebook/internal/cluster"
)

// r2 is a learner by r1's list, and says that it was promoted.
func TestOnlyAnOperatorsOrderEntitlesAKey(t *testing.T) {
	w := newWorld(t, 2, true)
	one, key := w.start(1), w.credentials("r2", cluster.Voter)
	book, promotion := one.config.Book, voters.Order{Step: voters.Promote, Name: "r2"}
	book.Follow(w.stages(1, voters.Voter, voters.Learner))
	one.config.Revoked.Add("olga")
	sign := func(by *cluster.Credentials, o voters.Order) voters.Order {
		o, err := by.Sign(o)
		check(t, err)
		return o
	}
	entitles := func(o voters.Order) bool {
		list := w.stages(2).Ordered(o)
		_, err := w.introduce(key, introduction{greeting{protocol, w.file.ID, 2, 1, knockPurpose}, &list}, 1)
		check(t, err)
		return book.Entitled("r2")
	}
	operator := w.credentials("operator", cluster.Operator)
	renamed, redated := sign(operator, voters.Order{Step: voters.Promote, Name: "r3"}), sign(operator, promotion)
	renamed.Name, redated.Era = "r2", 1
	for what, o := range map[string]voters.Order{
		"no signature":               promotion,
		"its own signature":          sign(key, promotion),
		"a revoked operator's":       sign(w.credentials("olga", cluster.Operator), promotion),
		"another cluster's operator": sign(newWorld(t, 1, true).credentials("operator", cluster.Operator), promotion),
		"another member's order":     renamed,
		"another era's order":        redated,
	} {
		if entitles(o) {
			t.Errorf("%s entitles it", what)
		}
	}
	if !entitles(sign(operator, promotion)) {
		t.Error("the operator's order does not entitle it")
	}
}
