package order

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/replica/consensus"
	"example.com/rulebook/internal/replica/govern"
	"example.com/rulebook/internal/replica/loop"
	"example.com/rulebook/internal/replica/wire"
)

// loneLeader returns the only voter of a cluster, once it leads.
func loneLeader(t *testing.T) *consensus.Node { return elect(t, loneVoter()) }

// loneVoter has some batches of term 2 in its log, from index 6 on.
func loneVoter(batches ...[]byte) *consensus.Node {
	saved := consensus.Saved{HardState: consensus.HardState{Term: 2, Commit: 5}, Base: consensus.Position{Term: 2, Index: 5}, Last: 5}
	var entries []*raftpb.Entry
	for _, data := range batches {
		saved.Last, saved.Terms = saved.Last+1, []consensus.Position{{Term: 2, Index: 6}}
		entries = append(entries, &raftpb.Entry{Term: new(uint64(2)), Index: new(saved.Last), Data: data})
	}
	return consensus.New(consensus.Config{
		Self: 1, Voters: 1, Boot: 1, CacheBytes: 1 << 20, Rand: rand.New(rand.NewPCG(1, 1)), Log: slog.New(slog.DiscardHandler),
		Saved: saved, ReadLog: func(_, _, _ uint64) []*raftpb.Entry { return entries },
		Released: func() consensus.Position { return consensus.Position{} }, Name: strconv.Itoa, Send: func(consensus.Packet) {},
	})
}

func elect(t *testing.T, n *consensus.Node) *consensus.Node {
	for range 1000 {
		if n.Tick(); n.TakeWrites() != nil {
			n.Saved()
		}
	}
	if !n.Leads() {
		t.Fatal("it does not lead")
	}
	return n
}

// A deposed leader may have copied a snapshot from a later term, whose batches its own log lacks. If it sealed that
// state, and its batch were kept, the seal would contradict the batch that the log has at that index.
func TestALeaderSealsNothingThatALaterTermDecided(t *testing.T) {
	for _, later := range []bool{false, true} {
		for _, commands := range []bool{false, true} {
			raft, clock := loneLeader(t), new(Clock)
			clock.agreed.Store(1)
			q, released := NewQueue(raft, clock), Released{Seal: wire.Seal{Index: raft.Last()}, Command: 9, Decided: raft.Term()}
			if later {
				released.Decided++
			}
			if commands {
				q.AddOwn(1, command.Encode(command.Ping{}))
			}
			before := raft.Last()
			q.Order(time.Second, Pace{Window: 10}, released)
			var b wire.Batch
			if raft.Last() > before {
				if err := b.Parse(raft.Batches(before+1, before+2, 0)[0].Data); err != nil {
					t.Fatal(err)
				}
			}
			if sealed := b.Seal.Index != 0; sealed == later || commands != (len(b.Commands) == 1) {
				t.Errorf("decided later %v, commands waiting %v: it ordered %d commands under the seal %v", later, commands, len(b.Commands), b.Seal)
			}
		}
	}
}

// recorder is a Route that notes the numbers of the parcels, in the order of their sending.
type recorder struct {
	term uint64
	sent []uint64
}

func (r *recorder) Term() (uint64, bool) { return r.term, true }

func (r *recorder) Deliver(p wire.Parcels) {
	for parcels := (wire.Reader{Rest: p.Data}); len(parcels.Rest) > 0; parcels.Sized() {
		parcels.Fixed()
		r.sent = append(r.sent, parcels.Number())
	}
}

func TestAfterAnElectionTheOldestCommandsGoFirst(t *testing.T) {
	route := &recorder{term: 2}
	in := NewIntake(loop.New(nil, nil, 0), route, "a1", 1, nil)
	admit := func(executedTerm uint64) {
		in.Admit(command.Encode(command.Ping{}), func(machine.Receipt, error) {})
		in.Forward(0, 0, executedTerm)
	}
	admit(2)
	route.term, route.sent = 3, nil
	admit(2) // before it is known that the new leader lacks the first
	if in.Forward(0, 0, 3); !slices.Equal(route.sent, []uint64{1, 2}) {
		t.Errorf("the new leader got the parcels %v", route.sent)
	}
}

// unsettled is a leader's execution of batches that it inherited.
type unsettled govern.Load

func (u unsettled) Between(_, _ uint64) (govern.Load, uint64) { return govern.Load(u), 0 }

func TestInheritedBatchesCountAgainstEachBoundAndOperatorsPassThemAll(t *testing.T) {
	for _, inherited := range []unsettled{{}, {Commands: 10}, {Bulk: queueFloor}, {Replaced: 1000}} {
		raft, clock := loneLeader(t), new(Clock)
		clock.agreed.Store(1)
		q := NewQueue(raft, clock)
		q.AddOwn(1, command.Encode(command.Call{Method: "m", Args: make([]byte, 500)}))
		q.AddOwn(2, command.Encode(command.Pause{}))
		q.Order(time.Second, Pace{Window: 10, Own: inherited, Width: govern.Width{Room: 1000}}, Released{})
		if full := (inherited != unsettled{}); full != (q.Waiting() == 1) || q.Waiting() > 1 || full && q.parcels[0].urgent {
			t.Errorf("after inheriting %+v, it leaves %d commands waiting", inherited, q.Waiting())
		}
	}
}
