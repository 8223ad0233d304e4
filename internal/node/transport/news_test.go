package transport

import (
	"testing"

	"example.com/rulebook/api/voters"
	"example.com/rulebook/internal/cluster"
)

// stages returns the world's voters after some changes, in the given stages.
func (w *world) stages(changes uint64, stages ...voters.Stage) voters.List {
	list := w.file.Voters()
	list.Changes = changes
	for i, stage := range stages {
		list.Members[i].Stage = stage
	}
	return list
}

func awaitRemoved(b *cluster.Book, name string) {
	for f, current := b.Watch(); !f.Removed(name); f, current = b.Watch() {
		<-current.Done()
	}
}

func TestAVoterThatKnowsNoNewcomerIsFoundByIt(t *testing.T) {
	w := newWorld(t, 2, true)
	both, list := w.file, w.stages(1, voters.Voter, voters.Learner)
	w.file.Replicas = both.Replicas[:1]
	founder := w.start(1)
	w.file = w.file.Following(list)
	if got := w.start(2).reach(founder, "hello"); got.from != 2 {
		t.Errorf("it came from %d", got.from)
	}
}

func TestARemovedVoterIsToldSoAndNotBelieved(t *testing.T) {
	for removed := 1; removed <= 2; removed++ { // the one that dials, and the one that is dialled
		w := newWorld(t, 2, true)
		pair := [...]*voter{1: w.start(1), 2: w.start(2)}
		stays, goes := pair[3-removed], pair[removed]
		goes.reach(stays, "hello")
		list := w.stages(1)
		list.Members[removed-1].Stage = voters.Removed
		stays.config.Book.Follow(list)
		awaitRemoved(goes.config.Book, list.Members[removed-1].Name)

		// Neither its key nor an observer's can bring it back.
		back := w.stages(2)
		for _, c := range []*cluster.Credentials{w.credentials(list.Members[removed-1].Name, cluster.Voter), w.credentials("o1", cluster.Observer)} {
			_, err := w.introduce(c, introduction{greeting{protocol, w.file.ID, removed, 3 - removed, ""}, &back}, 3-removed)
			if err == nil || stays.config.Book.File().Changes != 1 || !stays.config.Book.File().Removed(list.Members[removed-1].Name) {
				t.Errorf("%v got %v, and left the voters as %v", c.Member, err, stays.config.Book.File().Voters())
			}
		}
	}
}

// One message under a learner's key could otherwise make every voter take itself for removed.
func TestALearnerIsNotBelieved(t *testing.T) {
	w := newWorld(t, 2, true)
	one, admitted, forged := w.start(1), w.stages(1), w.stages(2)
	admitted.Members[1].Stage, forged.Members[0].Stage = voters.Learner, voters.Removed
	one.config.Book.Follow(admitted)
	_, err := w.introduce(w.credentials("r2", cluster.Voter), introduction{greeting{protocol, w.file.ID, 2, 1, knockPurpose}, &forged}, 1)
	if f := one.config.Book.File(); err != nil || f.Changes != 1 || f.Removed("r1") {
		t.Errorf("it got %v, and left the voters as %v", err, f.Voters())
	}
}
