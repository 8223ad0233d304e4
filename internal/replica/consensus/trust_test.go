package consensus

// The rules are tested together in package sim. These tests hold the corners
// that a whole cluster does not show.

import (
	"log/slog"
	"math/rand/v2"
	"strconv"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
)

func TestQuorums(t *testing.T) {
	standings := map[rune]Standing{'-': Absent, 'b': Blank, 'u': Unproven, 'P': Proven}
	for members, want := range map[string]bool{
		"PPPP---": true, "PPPuuu-": false, "uuuuuuu": true, "uuuubbb": true, "PPPbbbb": false,
		"PP-": true, "Pu-": false, "Pub": true, "Pbb": false,
		"u": true, "b": false,
	} {
		q := Quorum{rolls: rolls{firstRoll(len(members))}}
		if q.Met(func(voter int) Voice { return Voice{Standing: standings[rune(members[voter-1])]} }) != want {
			t.Errorf("that %s are a quorum is not %v", members, want)
		}
	}
}

// leader is voter 1 of three, elected, and all are unproven. Each voter's boot is its number.
type leader struct {
	*Node
	entriesSent int
}

func newLeader(t *testing.T) *leader {
	l := new(leader)
	l.Node = New(Config{
		Released: func() Position { return Position{} },
		Name:     strconv.Itoa,
		Self:     1, Voters: 3, Boot: 1, CacheBytes: 1 << 20, Rand: rand.New(rand.NewPCG(1, 1)), Log: slog.New(slog.DiscardHandler),
		Saved: Saved{HardState: HardState{Term: 1, Commit: 1}, Base: Position{1, 1}, Last: 1},
		Send:  func(p Packet) { l.entriesSent += len(p.Raft.GetEntries()) },
	})
	for range leaseTicks + marginTicks {
		l.Tick()
	}
	for _, kind := range []raftpb.MessageType{raftpb.MsgPreVoteResp, raftpb.MsgVoteResp} {
		l.hear(2, &raftpb.Message{Type: &kind})
		if l.Leads() {
			t.Fatal("two unproven voters of three elected a leader")
		}
		l.hear(3, &raftpb.Message{Type: &kind})
	}
	if !l.Leads() {
		t.Fatal("all three voters elected no leader")
	}
	return l
}

// answer echoes a heartbeat, as the library does.
func (l *leader) answer(from int) {
	heartbeat := l.challenge(&raftpb.Message{To: new(uint64(from))})
	l.hear(from, &raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), Context: heartbeat.GetContext()})
}

func (l *leader) hear(from int, m *raftpb.Message) {
	m.From, m.Term = new(uint64(from)), new(uint64(2))
	l.Receive(Packet{From: from, FromBoot: uint64(from), To: 1, ToBoot: 1, Standing: Unproven, Raft: m})
	for l.TakeWrites() != nil {
		l.Saved()
	}
}

func (l *leader) ack(from int, index uint64) {
	l.hear(from, &raftpb.Message{Type: raftpb.MsgAppResp.Enum(), Index: &index})
}

func TestUnprovenVotersCommitOnlyWhenAllHoldTheRoll(t *testing.T) {
	l := newLeader(t)
	l.Tick()
	if l.ack(2, l.Last()); l.Commit() != 1 {
		t.Errorf("two of three committed through %d", l.Commit())
	}
	if l.ack(3, l.Last()); l.Commit() != l.Last() || l.Standing() != Proven {
		t.Errorf("all three committed through %d of %d, and the leader's standing is %d", l.Commit(), l.Last(), l.Standing())
	}
}

// A rejection makes the library probe, and a capped acknowledgement then makes
// it send the whole tail, from which more rejections can come.
func TestCappedAcknowledgementsResendTheTailOnceATick(t *testing.T) {
	const tail, rounds = 100, 20
	l := newLeader(t)
	for range tail {
		l.Propose([]byte{1})
	}
	l.ack(2, l.Last())
	l.entriesSent = 0
	for range rounds {
		l.hear(2, &raftpb.Message{Type: raftpb.MsgAppResp.Enum(), Reject: new(true), Index: new(l.Last()), RejectHint: new(uint64(1))})
		l.ack(2, l.Last())
	}
	if l.entriesSent > 4*tail {
		t.Errorf("a tail of %d entries cost %d within one tick", tail, l.entriesSent)
	}
}

func TestALatePacketFromAnEarlierBootCostsOneMoreRoll(t *testing.T) {
	l := newLeader(t)
	l.Tick()
	roll := l.Last()
	for range 2 {
		l.ack(2, roll)
		l.ack(3, roll)
	}
	l.Receive(Packet{From: 2, FromBoot: 99, To: 1, ToBoot: 1, Standing: Proven, Raft: &raftpb.Message{
		Type: raftpb.MsgAppResp.Enum(), From: new(uint64(2)), Term: new(uint64(2)), Index: new(uint64(1)),
	}})
	l.hear(2, &raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum()})
	l.answer(2)
	l.Tick()
	l.Tick()
	if l.Last() != roll+1 {
		t.Errorf("the log grew by %d entries", l.Last()-roll)
	}
}

// A roll that named it undoubted would prove it, and leave its voter's witness on another machine in force.
func TestARollNamesNoBootThatItDoesNotDoubt(t *testing.T) {
	l := newLeader(t)
	stale := l.challenge(&raftpb.Message{To: new(uint64(2))}).GetContext()
	l.Receive(Packet{From: 2, FromBoot: 99, To: 1, ToBoot: 1, Standing: Unproven})
	l.hear(2, &raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), Context: stale})
	l.Tick()
	if roll := l.rolls.latest(); roll.seat(3).Boot != 3 || roll.seat(2).Boot != 0 || roll.seat(2).Doubted == roll.Position {
		t.Errorf("after an answer from before another boot was heard, the roll is %+v", roll)
	}
	l.answer(2)
	l.Tick()
	if roll := l.rolls.latest(); roll.seat(2).Boot != 2 || roll.seat(2).Doubted != roll.Position {
		t.Errorf("after a fresh answer, the roll is %+v", roll)
	}
}

// Otherwise an ordinary election would carry on from it, and begin no history.
func TestADoubtedDiskMakesNoTrueQuorum(t *testing.T) {
	voices := func(voter int) Voice { return Voice{Standing: []Standing{Doubted, Blank, Vouched}[voter-1]} }
	if q := (Quorum{rolls: rolls{firstRoll(3)}}); q.Met(voices) || !q.MetIfVouched(voices) {
		t.Error("these must be a quorum on the operator's word alone")
	}
}
