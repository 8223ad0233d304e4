package sim

import (
	"math/rand/v2"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"example.com/rulebook/api/status"
	"example.com/rulebook/api/voters"
	"example.com/rulebook/internal/cluster"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/release"
	"example.com/rulebook/internal/replica"
	"example.com/rulebook/internal/replica/consensus"
	"example.com/rulebook/internal/replica/wire"
)

// These tests send what only someone would who has the key of a learner, of a removed voter,
// or of a stranger: a member whose admission an override has lost.

// withThreeVoters tells the opening of a story, and plays a script from there.
func withThreeVoters(t *testing.T, opening []string, script func(s *story)) {
	withThreeVotersAt(t, release.Highest, opening, script)
}

func withThreeVotersAt(t *testing.T, level int, opening []string, script func(s *story)) {
	s := &story{world: newWorld(rules(t).atLevel(level), rand.New(rand.NewPCG(1, 0)), 3, tracer())}
	s.weather, s.censor, s.backups = fairWeather, s.passes, map[*host]image{}
	if err := s.play(replica.DefaultSizes(), func() {
		s.call("open", args{Amount: accounts}, func() {})
		s.settle("at the start")
		s.allowChanges()
		for _, s.place = range opening {
			s.do(s.place)
		}
		script(s)
	}); err != nil {
		t.Fatalf("%s: %v", s.place, err)
	}
}

// aloneAfterAPowerCut leaves r1 waiting for the others. The learner r4 is down.
var aloneAfterAPowerCut = []string{"admit via r1", `until r4 say "serving"`, "pay 3", "wait 1s", "crash all", "start r1", "wait 1s"}

// forge has a host hear from keys that claim to serve in a history. Their list is its own, with each of them, and without the removed voters.
func (s *story) forge(h *host, keys []string, history consensus.History, removed ...int) {
	list := h.boot.replica.File.Voters()
	list.Changes++
	for _, name := range keys {
		if _, number := list.Find(name); number == 0 {
			list.Members = append(list.Members, voters.Member{Name: name, Site: "A", Client: name + ":1", Peer: name + ":2"})
		}
	}
	for _, voter := range removed {
		list.Members[voter-1].Stage = voters.Removed
	}
	for _, name := range keys {
		h.boot.replica.Book.Hear(name, cluster.Word{Voters: &list, Serves: new(string(history.Pack()))})
	}
	s.runFor(time.Second)
}

// mustNotFollow sends a host a leader's heartbeat under a number, if its transport would let that through.
func (s *story) mustNotFollow(t *testing.T, h *host, voter int) {
	var envelope consensus.Packet
	s.censor = func(p *replica.Packet) bool {
		if p.From == h.voter {
			envelope = p.Packet
		}
		return true
	}
	s.runFor(100 * time.Millisecond)
	beat := &raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: new(uint64(voter)), To: new(uint64(h.voter)), Term: new(envelope.Term + 100)}
	if h.knows(voter) {
		h.boot.replica.Receive(replica.Packet{Packet: consensus.Packet{From: voter, To: h.voter, FromBoot: 1, ToBoot: envelope.FromBoot, History: envelope.History, Raft: beat}})
	}
	if leader := h.boot.replica.Status().Leader; leader != "" {
		t.Errorf("%s takes %s for its leader, and would save any log that it sent", h.who.Name, leader)
	}
}

func TestOnlyAKnownVotersHistoryHaltsAReplica(t *testing.T) {
	t.Parallel()
	for _, key := range []string{"r4", "stranger"} {
		withThreeVoters(t, aloneAfterAPowerCut, func(s *story) {
			r1 := s.machines[1]
			if s.forge(r1, []string{key}, consensus.History{Began: 1 << 53}); r1.boot.replica.Status().State == status.Halted {
				t.Errorf("the word of %s alone has halted r1", key)
			}
		})
	}
}

func TestTwoKeysThatNeverVotedCannotRemoveAVoter(t *testing.T) {
	t.Parallel()
	withThreeVoters(t, aloneAfterAPowerCut, func(s *story) {
		r1 := s.machines[1]
		s.runFor(2 * time.Second) // by when it would heed an order
		if s.forge(r1, []string{"r4", "stranger"}, consensus.History{}, 1); r1.disk.removed {
			t.Error("r1 has stopped for good")
		}
	})
}

func TestAStrangersKeyCannotLead(t *testing.T) {
	t.Parallel()
	withThreeVoters(t, aloneAfterAPowerCut, func(s *story) {
		s.forge(s.machines[1], []string{"stranger"}, consensus.History{})
		s.mustNotFollow(t, s.machines[1], 5)
	})
}

func TestARemovedVotersKeyCannotLeadAnEmptyDisk(t *testing.T) {
	t.Parallel()
	withThreeVoters(t, []string{"remove r3 via r1", "settled 2", "crash r2", "wipe r1"}, func(s *story) { s.mustNotFollow(t, s.machines[1], 3) })
}

func TestALearnersKeyHasNoOperatorsRights(t *testing.T) {
	t.Parallel()
	withThreeVoters(t, []string{"admit via r1", `until r4 say "serving"`}, func(s *story) {
		revoke := command.Command{By: "nobody", Body: command.Revoke{Name: "operator"}}
		s.machines[4].boot.replica.Submit(revoke.Append(nil), func(machine.Receipt, error) {})
		s.censor = func(p *replica.Packet) bool { // a thief need not run our code
			if p.From == 4 {
				p.Parcels = wire.Parcels{Term: p.Term, Data: wire.AppendParcel(nil, p.FromBoot, 1000, wire.AppendSized(nil, revoke.Append(nil)))}
			}
			return true
		}
		s.runFor(time.Second)
		if _, revoked := s.machines[1].boot.replica.Catalog().Revoked["operator"]; revoked {
			t.Error("a learner's key has revoked the operator")
		}
	})
}

// A leader can order anything.
func TestALearnersKeyCannotLead(t *testing.T) {
	t.Parallel()
	withThreeVoters(t, aloneAfterAPowerCut, func(s *story) {
		s.forge(s.machines[1], []string{"r4"}, consensus.History{})
		s.mustNotFollow(t, s.machines[1], 4)
	})
}

// An old disk sees just what it saw before the removal, so nothing can keep it from following that key while it is alone.
// Once it is back among the others, it learns of the removal, and turns the key away.
func TestAnOldDiskShunsARemovedVotersKeyOnceItIsTold(t *testing.T) {
	t.Parallel()
	withThreeVoters(t, []string{"back-up r1", "remove r3 via r1", "settled 2", "crash r2", "roll-back r1", "wait 1s"}, func(s *story) {
		r1 := s.machines[1]
		if state := r1.boot.replica.Status().State; state == status.Serving || !r1.knows(3) {
			t.Fatalf("r1 is %s, and takes r3 for a member: %v", state, r1.knows(3))
		}
		s.do("start r2")
		s.do(`until r1 r2 say "serving"`)
		s.runUntil(100*time.Millisecond, func() bool { return r1.disk.voters.Revision == r1.boot.replica.File.Revision }) // the list is saved in the background
		s.do("crash r1 r2")
		s.do("start r1")
		if s.mustNotFollow(t, r1, 3); r1.knows(3) {
			t.Error("r1 still takes r3 for a member")
		}
	})
}

// An observer is down while every voter that it knows is replaced.
func TestAnObserverThatKnowsOnlyRemovedVotersFindsTheCluster(t *testing.T) {
	t.Parallel()
	withThreeVoters(t, []string{"observers 1"}, func(s *story) {
		o := s.observers[0]
		o.crash()
		for _, s.place = range []string{
			"admit via r1", `until r4 say "serving"`, "promote r4 via r1", "settled 4", "remove r1 via r4", "settled 3", "remove r2 via r4", "settled 2", "remove r3 via r4", "settled 1",
		} {
			s.do(s.place)
		}
		if o.start(); !s.runUntil(30*time.Second, func() bool { return o.boot.replica.Status().State == status.Serving }) {
			t.Error("the observer never finds the cluster")
		}
	})
}
