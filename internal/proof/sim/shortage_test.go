package sim

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/replica"
	"example.com/rulebook/internal/replica/wire"
	"example.com/rulebook/internal/server/fair"
)

// A shortage is a run in which the name "bulk" offers far more than the voters' links or disks carry, while another makes one small call at a time.
type shortage struct {
	*world
	door  map[*boot]*fair.Queue
	noise []byte

	logged      map[uint64]logged // by batch, as leaders have sent them
	most        logged            // that was ever sent and not committed
	bulk        int               // calls answered
	smallSince  time.Duration     // the last small call was answered, or the first was made
	smallWaited time.Duration     // the longest
}

type logged struct{ bytes, opens int }

func inShortage(t *testing.T, seed uint64, sizes replica.Sizes, script func(s *shortage)) {
	t.Helper()
	newShortage(t, seed).run(t, sizes, script)
}

func newShortage(t *testing.T, seed uint64) *shortage {
	rng := rand.New(rand.NewPCG(seed, 0))
	s := &shortage{world: newWorld(rules(t), rng, []int{3, 5, 7}[seed%3], tracer()), door: map[*boot]*fair.Queue{}, logged: map[uint64]logged{}}
	s.noise = make([]byte, 4<<20)
	rand.NewChaCha8([32]byte{}).Read(s.noise)
	s.weather, s.arrivals = fairWeather, map[[2]int]time.Duration{}
	return s
}

func (s *shortage) run(t *testing.T, sizes replica.Sizes, script func(s *shortage)) {
	t.Helper()
	if err := s.play(sizes, func() {
		s.call("open", args{Amount: accounts}, func() {})
		s.runFor(3 * time.Second)
		s.censor = s.count
		script(s)
	}); err != nil {
		t.Fatal(err)
	}
}

// count sees every packet, and so each step at which a leader's uncommitted log grows.
func (s *shortage) count(p *replica.Packet) bool {
	m := p.Raft
	if m.GetType() != raftpb.MsgApp || len(m.Entries) == 0 {
		return true
	}
	for _, e := range m.Entries {
		var b wire.Batch
		if s.logged[e.GetIndex()].bytes == len(e.GetData()) || b.Parse(e.GetData()) != nil {
			continue
		}
		l := logged{bytes: len(e.GetData())}
		for _, encoded := range b.Commands {
			if c := new(command.Envelope); c.Parse(encoded) == nil && string(c.Method) == "open" {
				l.opens++
			}
		}
		s.logged[e.GetIndex()] = l
	}
	var sum logged
	for index := m.GetCommit() + 1; index <= m.Entries[len(m.Entries)-1].GetIndex(); index++ {
		sum.bytes, sum.opens = sum.bytes+s.logged[index].bytes, sum.opens+s.logged[index].opens
	}
	s.most = logged{max(s.most.bytes, sum.bytes), max(s.most.opens, sum.opens)}
	return true
}

// client keeps some calls under way at a voter, within the limit that its last answer gave. It pauses after a refusal.
func (s *shortage) client(name string, h *host, calls int, next func() *request, answered func()) {
	b := h.boot
	if s.door[b] == nil {
		s.door[b] = fair.New(b.replica.Advice())
	}
	line, limit := s.door[b].Connection(name, "").Stream(), calls
	var send func()
	send = func() {
		for line.Taken() < min(calls, limit) {
			r := next()
			r.By = name
			encoded := r.Append(nil)
			line.Take(1, len(encoded))
			b.on(0, func() {
				b.replica.Submit(encoded, func(_ machine.Receipt, err error) {
					pause := 100 * time.Millisecond
					if limit = line.Limit(); err == nil {
						pause = 0
						answered()
					}
					s.after(pause, func() { line.Take(-1, -len(encoded)); send() })
				})
			})
		}
	}
	send()
}

func (s *shortage) startSmallCalls() {
	s.smallSince = s.now
	s.client("shop", s.anyHost(), 1, func() *request { return s.newCall("balance", args{From: "1"}) }, func() {
		s.smallWaited, s.smallSince = s.longestSmallWait(), s.now
	})
}

func (s *shortage) longestSmallWait() time.Duration { return max(s.smallWaited, s.now-s.smallSince) }

// large returns a call of so many bytes, which do not compress. They make it malformed, and so cheap to run.
func (s *shortage) large(bytes int) *request {
	at := s.rng.IntN(len(s.noise) - bytes)
	return &request{Command: command.Command{Body: command.Call{Method: "balance", Args: s.noise[at : at+bytes]}}}
}

func TestAnOverloadOfBytesCostsOnlyItsSenderTime(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			inShortage(t, seed, replica.DefaultSizes(), func(s *shortage) {
				const lasts, backlog = 6 * time.Second, 8 // seconds of work, offered at once
				capacity, size, ofLinks := pick(s.world, 2e6, 3e6), pick(s.world, 1000, 8000, 30000, 60000), seed%2 == 0
				s.each(func(h *host) {
					if ofLinks {
						h.link.width = capacity * float64(s.voters()-1)
					} else {
						h.platter.width = capacity
					}
				})
				s.startSmallCalls()
				s.each(func(h *host) {
					s.client("bulk", h, backlog*int(capacity)/size/s.voters(), func() *request { return s.large(size) }, func() { s.bulk++ })
				})
				elections := s.stats["election"]
				s.runFor(lasts)
				share := float64(s.bulk*size) / (capacity * lasts.Seconds())
				t.Logf("%d voters, links %v, %.0f bytes a second, calls of %d", s.voters(), ofLinks, capacity, size)
				t.Logf("it carried %.2f of that, with %d bytes uncommitted and %d elections, and a small call waited %v",
					share, s.most.bytes, s.stats["election"]-elections, s.longestSmallWait())
				if share < 0.8 || float64(s.most.bytes) > capacity || s.longestSmallWait() > 2*time.Second {
					t.Error("that is no longer an orderly queue")
				}
				// A leader whose link is full tries whether another's is wider, until most have led.
				if n := s.stats["election"] - elections; n > s.voters() || n > 0 && !ofLinks {
					t.Error("the load caused elections")
				}
			})
		})
	}
}

func TestWhileDisksStallTheLeadersOrderOnlyWhatTheVotersCanUndo(t *testing.T) {
	t.Parallel()
	const undo, leastReplaced = 256 << 10, accounts * 8 // by one call that opens the accounts
	sizes := replica.DefaultSizes()
	sizes.Undo = undo
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			inShortage(t, seed, sizes, func(s *shortage) {
				// Callers keep coming, and give up no call, so only the leaders can bound the log.
				wide := s.newCall("open", args{Amount: accounts}).Append(nil)
				s.every(time.Millisecond, func() {
					if b := s.anyHost().boot; b != nil {
						b.on(0, func() { b.replica.Submit(wide, func(machine.Receipt, error) {}) })
					}
				})
				s.runFor(200 * time.Millisecond)
				stall, spared := pick(s.world, 2*time.Second, 4*time.Second), pick(s.world, nil, s.machines[s.lastLeader], s.anyHost())
				s.each(func(h *host) {
					if h != spared {
						h.diskStalledUntil = s.now + stall
					}
				})
				s.runFor(stall)
				s.startSmallCalls()
				s.runFor(3 * time.Second)
				t.Logf("%d voters stalled for %v: %d calls were uncommitted, and a small call then waited %v", s.voters(), stall, s.most.opens, s.longestSmallWait())
				if s.most.opens*leastReplaced > undo || s.longestSmallWait() > 2*time.Second {
					t.Error("that is too much")
				}
			})
		})
	}
}

func TestABurstThatHasEndedRaisesNobodysLimit(t *testing.T) {
	t.Parallel()
	inShortage(t, 0, replica.DefaultSizes(), func(s *shortage) {
		s.addObservers(1, "A")
		s.settleObservers()
		for _, idle := range []*host{s.observers[0], s.machines[2]} {
			idle.boot.replica.Advice().Saw(16000)
		}
		s.runFor(time.Second)
		for range 200 {
			s.client("shop", s.machines[1], 1, func() *request { return s.newCall("balance", args{From: "1"}) }, func() {})
		}
		if s.runFor(300 * time.Millisecond); s.machines[1].boot.replica.Advice().Limit() > 16000 {
			t.Errorf("each of 200 clients may have %d calls unanswered", s.machines[1].boot.replica.Advice().Limit())
		}
	})
}
