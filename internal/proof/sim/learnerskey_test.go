package sim

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/release"
	"example.com/rulebook/internal/replica"
	"example.com/rulebook/internal/replica/consensus"
	"example.com/rulebook/internal/replica/state"
)

var withALearner = []string{"admit via r1", `until r4 say "serving"`, "pay 3", "wait 1s"}

// overhear returns a packet that a host sends.
func (s *story) overhear(h *host) (heard replica.Packet) {
	s.censor = func(p *replica.Packet) bool {
		if p.From == h.voter {
			heard = *p
		}
		return s.passes(p)
	}
	s.runFor(100 * time.Millisecond)
	s.censor = s.passes
	return heard
}

// impersonate gives a host a packet under a member's number, in an envelope like its own.
func (s *story) impersonate(member int, h *host, fill func(p *replica.Packet)) {
	own := s.overhear(h)
	p := replica.Packet{Level: own.Level, Packet: consensus.Packet{
		From: member, To: h.voter, FromBoot: 77, ToBoot: own.FromBoot, Standing: consensus.Proven, Term: own.Term, History: own.History,
	}}
	if fill(&p); p.Raft != nil {
		p.Raft.From, p.Raft.To = new(uint64(member)), new(uint64(h.voter))
	}
	b := h.boot
	b.on(0, func() { b.replica.Receive(p) })
}

func TestALearnersKeyCannotSendParcelsAsAVoter(t *testing.T) {
	t.Parallel()
	withThreeVoters(t, withALearner, func(s *story) {
		leader, victim := s.machines[s.lastLeader], s.machines[s.lastLeader%3+1]
		boot := s.overhear(victim).FromBoot
		s.impersonate(4, leader, func(p *replica.Packet) {
			p.FromBoot, p.Parcels.Term = boot, p.Term
			for number := range uint64(200) {
				p.Parcels.Data = append(p.Parcels.Data, parcelOf(boot, number+1, ping)...)
				p.Parcels.Data = append(p.Parcels.Data, parcelOf(1, number+1, ping)...) // the leader's own, which settle changes
			}
		})
		pay := s.newCall("pay", args{"1", "2", 100})
		s.runFor(time.Second)
		var got machine.Receipt
		victim.boot.replica.Submit(pay.Append(nil), func(r machine.Receipt, _ error) { got = r })
		if s.runFor(time.Second); got.Index == 0 {
			t.Error("the voter's own parcel was dropped as a repeat")
		}
		s.mustAnswer(s.machines[4])
		s.do("promote r4 via r1")
		s.do("settled 4")
	})
}

func TestALearnersKeyMayOnlyAnswerTheLeader(t *testing.T) {
	t.Parallel()
	for name, forge := range map[string]func(term uint64) *raftpb.Message{
		"a proposal": func(term uint64) *raftpb.Message {
			return &raftpb.Message{Type: raftpb.MsgProp.Enum(), Term: &term, Entries: []*raftpb.Entry{{Data: []byte{1, 2, 3}}}}
		},
		"the last term": func(uint64) *raftpb.Message {
			return &raftpb.Message{Type: raftpb.MsgAppResp.Enum(), Term: new(uint64(math.MaxUint64))}
		},
		"the last term of the era": func(uint64) *raftpb.Message {
			return &raftpb.Message{Type: raftpb.MsgAppResp.Enum(), Term: new(consensus.Elections(math.MaxUint64))}
		},
		"a vote in no term": func(uint64) *raftpb.Message { return &raftpb.Message{Type: raftpb.MsgVote.Enum()} },
		"a hand-over to itself": func(term uint64) *raftpb.Message {
			return &raftpb.Message{Type: raftpb.MsgTransferLeader.Enum(), Term: &term}
		},
		"a short context": func(term uint64) *raftpb.Message {
			return &raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), Term: &term, Context: []byte{1}}
		},
		"an acknowledgement beyond the log": func(term uint64) *raftpb.Message {
			return &raftpb.Message{Type: raftpb.MsgAppResp.Enum(), Term: &term, Index: new(uint64(1 << 40))}
		},
	} {
		t.Run(name, func(t *testing.T) {
			withThreeVoters(t, withALearner, func(s *story) {
				s.impersonate(4, s.machines[s.lastLeader], func(p *replica.Packet) { p.Raft = forge(p.Term) })
				s.runFor(3 * time.Second)
				for _, h := range s.machines[1:5] {
					s.mustAnswer(h)
				}
			})
		})
	}
}

// A learner that heard a candidate which lost can follow only a leader of that term, or a later one.
func TestALearnerThatIsSomeTermsAheadFollowsAgain(t *testing.T) {
	t.Parallel()
	for _, ahead := range []uint64{5, 1 << 52} { // the second is an override's
		withThreeVoters(t, withALearner, func(s *story) {
			s.impersonate(s.lastLeader%3+1, s.machines[4], func(p *replica.Packet) {
				p.Raft = &raftpb.Message{Type: raftpb.MsgAppResp.Enum(), Term: new(p.Term + ahead)}
			})
			s.runFor(10 * time.Second)
			s.mustAnswer(s.machines[4])
		})
	}
}

func TestALearnersKeyCannotHaltAVoterByALevel(t *testing.T) {
	t.Parallel()
	withThreeVoters(t, withALearner, func(s *story) {
		s.impersonate(4, s.machines[1], func(p *replica.Packet) { p.Level = release.Highest + 1 })
		if s.runFor(time.Second); s.machines[1].boot.replica.Status().State != status.Serving {
			t.Error("r1 has stopped serving")
		}
	})
}

func TestARemovedVotersKeyGivesAnEmptyDiskNoTermAndNoLevel(t *testing.T) {
	t.Parallel()
	withThreeVotersAt(t, release.LowestServed, []string{"remove r3 via r1", "settled 2", "crash r2", "wipe r1"}, func(s *story) {
		r1 := s.machines[1]
		s.impersonate(3, r1, func(p *replica.Packet) {
			p.Level, p.Raft = release.Highest, &raftpb.Message{Type: raftpb.MsgAppResp.Enum(), Term: new(uint64(1 << 62))}
		})
		if p := s.overhear(r1); p.Term == 1<<62 || p.Level == release.Highest {
			t.Errorf("r1 passes on the term %d and the level %d", p.Term, p.Level)
		}
	})
}

// A snapshot is taken as released, with its revocations and its list of voters.
func TestAVoterCopiesNoSnapshotFromALearnerWhileAVoterServes(t *testing.T) {
	t.Parallel()
	withThreeVoters(t, withALearner, func(s *story) {
		s.censor = func(p *replica.Packet) bool {
			if p.From == 4 && p.Note != nil && p.Note.Report != nil {
				forged := *p.Note.Report
				forged.Snapshot += 1 << 30
				p.Note = &replica.Note{Report: &forged}
			}
			return true
		}
		var trace strings.Builder
		s.trace = &trace
		s.do("wipe r1")
		if s.do(`until r1 say "serving"`); strings.Contains(trace.String(), "snapshot fetched r1 from r4") {
			t.Error("r1 has copied the learner's snapshot")
		}
	})
}

// forgeSnapshots has the learner claim the latest snapshot, and returns a test of whether r1 has copied it.
func (s *story) forgeSnapshots() (copied func() bool) {
	s.censor = func(p *replica.Packet) bool {
		if p.From == 4 && p.Note != nil && p.Note.Report != nil {
			forged := *p.Note.Report
			forged.Snapshot += 1 << 30
			p.Note = &replica.Note{Report: &forged}
		}
		return s.passes(p)
	}
	var trace strings.Builder
	s.trace = &trace
	return func() bool { return strings.Contains(trace.String(), "snapshot fetched r1 from r4") }
}

func TestAVoterCopiesNoSnapshotFromALearnerAfterAPowerCut(t *testing.T) {
	t.Parallel()
	withThreeVoters(t, withALearner, func(s *story) {
		copied := s.forgeSnapshots()
		for _, s.place = range []string{"snapshot all", "crash r1 r2 r3", "wipe r1", "wait 3s", "start r2", "wait 3s", "start r3", `until r1 say "serving"`} {
			s.do(s.place)
		}
		if copied() {
			t.Error("r1 has copied the learner's snapshot")
		}
	})
}

// While r3 is down the learner's snapshot is the only one, and nothing can check it.
func TestAVoterCopiesNoSnapshotOnALearnersWordAlone(t *testing.T) {
	t.Parallel()
	withThreeVoters(t, withALearner, func(s *story) {
		copied := s.forgeSnapshots()
		for _, s.place = range []string{"snapshot all", "crash r1 r2 r3", "damage-snapshot r1 r2", "start r1 r2", "wait 3s", "start r3", `until r1 say "serving"`} {
			s.do(s.place)
		}
		if copied() {
			t.Error("r1 has copied the learner's snapshot")
		}
	})
}

func TestALearnersSnapshotIsCopiedOnAnOperatorsWord(t *testing.T) {
	t.Parallel()
	withThreeVoters(t, withALearner, func(s *story) {
		var trace strings.Builder
		s.trace = &trace
		for _, s.place = range []string{
			"snapshot all", "crash r1 r2 r3", "damage-snapshot r1 r2 r3", "start r1 r2 r3", `until r1 r2 r3 say "only the learner r4 has one"`, "wait 10s",
		} {
			s.do(s.place)
		}
		if strings.Contains(trace.String(), "from r4") {
			t.Fatal("a voter has copied the learner's snapshot unasked")
		}
		s.do("vouch r1 r2 r3")
		s.do(`until r1 r2 r3 say "serving"`)
		s.mustAnswer(s.machines[1])
	})
}

// A voter that gives up an override takes the majority's term, and then passes it on.
func TestALearnersKeyGivesNoTermToAVoterThatStartsOver(t *testing.T) {
	t.Parallel()
	opening := append(slices.Clone(withALearner), "nominate r1", "drop vote-requests from r1", "part r3", "restart r1", "vouch r1 r2", "wait 2s", "heal", "part r1", "pay 3")
	withThreeVoters(t, opening, func(s *story) {
		forged := s.overhear(s.machines[2]).Term | consensus.Elections(math.MaxUint64)
		s.do("heal")
		s.censor = func(p *replica.Packet) bool {
			if p.From == 4 {
				p.Term = forged
			}
			return true
		}
		if s.runFor(3 * time.Second); s.overhear(s.machines[1]).Term >= forged {
			t.Error("r1 has taken the learner's term")
		}
		s.mustAnswer(s.machines[1])
	})
}

// As in lost-history-looks-cut-short.txt, the voters must wait for an operator, since the lost history may have answered.
func TestALearnersKeyCannotSayThatAnOverrideWasCutShort(t *testing.T) {
	t.Parallel()
	opening := append(slices.Clone(withALearner), "crash all", "back-up r3", "nominate r1", "drop appends to r2", "start r1 r2 r3", "vouch r1 r2 r3", "pay 3",
		"crash all", "heal", "wipe r1", "roll-back r3", "start r2", "wait 5s", `until r2 say "waits for an operator"`, "write-off 3", "mark")
	withThreeVoters(t, opening, func(s *story) {
		for _, h := range s.machines[2:4] {
			s.impersonate(4, h, func(p *replica.Packet) { p.Raft = &raftpb.Message{Type: raftpb.MsgVote.Enum(), Term: new(p.Term)} })
		}
		if s.runFor(10 * time.Second); s.stats["election"] > s.marked["election"] {
			t.Error("the voters have begun a history with no operator")
		}
	})
}

// A founder's cluster file does not list the learner.
func TestALearnersKeyGivesAnEmptyDiskNoTerm(t *testing.T) {
	t.Parallel()
	for name, hindrance := range map[string]string{"with no log": "drop appends from r2 r3 to r1", "with no state": "slow-machine r1 1s"} {
		t.Run(name, func(t *testing.T) {
			withThreeVoters(t, append(slices.Clone(withALearner), "wipe r1", hindrance), func(s *story) {
				var term uint64
				s.censor = func(p *replica.Packet) bool {
					if p.From == 1 {
						term = max(term, p.Term)
					} else if p.From == 4 && p.To == 1 {
						p.Raft = &raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: new(uint64(4)), To: new(uint64(1)), Term: new(p.Term + 1000)}
					}
					return s.passes(p)
				}
				if s.runFor(3 * time.Second); term >= 1000 {
					t.Errorf("r1 passes on the term %d", term)
				}
			})
		})
	}
}

// Two kinds of answer make a leader call an election: one from a later term, and one from a boot that has lost some of the log.
func TestALearnersKeyCannotDeposeEveryLeaderAtOnce(t *testing.T) {
	t.Parallel()
	for name, forge := range map[string]func(p *replica.Packet){
		"a later term": func(p *replica.Packet) { p.Raft.Term = new(p.Term + 1) },
		"a lost log":   func(p *replica.Packet) { p.FromBoot, p.Standing, p.Raft.Reject = 78, consensus.Unproven, new(true) },
	} {
		t.Run(name, func(t *testing.T) {
			withThreeVoters(t, withALearner, func(s *story) {
				answer := func(p *replica.Packet) {
					p.Raft = &raftpb.Message{Type: raftpb.MsgAppResp.Enum(), Term: new(p.Term), Index: new(uint64(1))}
				}
				s.do("mark")
				for range 50 { // ten seconds
					s.impersonate(4, s.machines[s.lastLeader], answer)
					s.impersonate(4, s.machines[s.lastLeader], func(p *replica.Packet) { answer(p); forge(p) })
				}
				s.do(`counted 1..6 "election"`)
			})
		})
	}
}

func TestALearnersKeyCannotLeadAnEmptyDiskOfTwoVoters(t *testing.T) {
	t.Parallel()
	withThreeVoters(t, []string{"remove r3 via r1", "settled 2", "admit via r1", `until r4 say "serving"`}, func(s *story) {
		r1 := s.machines[1]
		r1.told = r1.boot.replica.File.Voters() // as `rulebook credentials` writes it
		s.do("crash r1 r2 r4")
		s.do("wait 100ms") // or a packet from r2 that is still on its way may warn r1
		s.do("wipe r1")
		s.mustNotFollow(t, r1, 4)
	})
}

// A voter that has ended may be excused. One that has restarted since takes that on another voter's word, and passes it on.
func TestALearnersKeyCannotSayThatAVoterHasEnded(t *testing.T) {
	t.Parallel()
	for sender, heeded := range map[int]bool{2: true, 4: false} {
		withThreeVoters(t, withALearner, func(s *story) {
			boot := s.overhear(s.machines[3]).FromBoot
			s.do("vanish r3")
			s.do("wait 100ms") // or a packet from r3 that is still on its way shows r1 that it lives
			s.do("relaunch r1")
			var passedOn bool
			s.censor = func(p *replica.Packet) bool {
				if p.Note == nil || p.Note.Report == nil {
					return true
				}
				if p.From == 1 {
					passedOn = passedOn || slices.Contains(p.Note.Report.Endings, boot)
				} else if p.From == sender && p.To == 1 {
					forged := *p.Note.Report
					forged.Endings = []uint64{boot}
					p.Note = &replica.Note{Report: &forged}
				}
				return true
			}
			if s.runFor(2 * time.Second); passedOn != heeded {
				t.Errorf("on the word of r%d, r1 says that r3 has ended: %v", sender, passedOn)
			}
		})
	}
}

func TestALearnersKeyCannotFloodAVoterWithInquiries(t *testing.T) {
	t.Parallel()
	withThreeVoters(t, withALearner, func(s *story) {
		var asked, answered int
		s.censor = func(p *replica.Packet) bool {
			if p.From == 4 && p.To == 1 && p.Note != nil {
				p.Note = &replica.Note{Inquiry: &state.Inquiry{First: 1, Last: 1000}}
				asked++
			} else if p.From == 1 && p.Note != nil && p.Note.Report == nil {
				answered++
			}
			return true
		}
		if s.runFor(2 * time.Second); asked < 30 || answered == 0 || answered > 11 { // five a second
			t.Errorf("in two seconds, r1 has answered %d of %d inquiries", answered, asked)
		}
	})
}

// The new disk is proven, has yet to release any state, and reaches no voter that could warn it.
func TestALearnersKeyCannotLeadANewDiskThatLosesTouch(t *testing.T) {
	t.Parallel()
	withThreeVoters(t, append(slices.Clone(withALearner), "wipe r1", "slow-machine r1 10s", "wait 1s"), func(s *story) {
		if standing := s.overhear(s.machines[1]).Standing; standing != consensus.Proven {
			t.Fatalf("the standing of r1 is %v", standing)
		}
		var term uint64
		s.censor = func(p *replica.Packet) bool {
			if p.From == 1 {
				term = max(term, p.Term)
			} else if p.From == 4 && p.To == 1 {
				p.Raft = &raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: new(uint64(4)), To: new(uint64(1)), Term: new(p.Term + 1000)}
			}
			return p.To != 1 || p.From == 4
		}
		if s.runFor(3 * time.Second); term >= 1000 {
			t.Errorf("r1 passes on the term %d", term)
		}
	})
}

func TestALearnersKeyCannotHoldUpAResolveThatAcceptsLoss(t *testing.T) {
	t.Parallel()
	withThreeVoters(t, withALearner, func(s *story) {
		for _, s.place = range []string{
			"upgrade 2", "wait 100ms", "snapshot all", "miscompute r1 as 4", "miscompute r2 as 1", "send via r3",
			`until r1 r2 r3 say "no majority gets the same results"`, "wait 5s",
		} {
			s.do(s.place)
		}
		var more uint64
		s.censor = func(p *replica.Packet) bool {
			if p.From == 4 && p.Note != nil && p.Note.Report != nil {
				forged := *p.Note.Report
				more += 1000
				forged.Released += more
				p.Note = &replica.Note{Report: &forged}
			}
			return s.passes(p)
		}
		s.do("resolve r1 accepting")
		s.do(`until r1 r2 r3 say within 20s "serving"`)
	})
}
