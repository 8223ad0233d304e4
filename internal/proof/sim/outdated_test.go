package sim

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/api/status"
	"example.com/rulebook/api/voters"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/release"
	"example.com/rulebook/internal/replica"
	"example.com/rulebook/internal/replica/members"
)

// startOutdated starts five voters on disks of a level that is no longer served.
func startOutdated(t *testing.T, level int, seed uint64, script func(*world), stored ...command.Command) {
	old := rules(t).atLevel(level)
	old.stored = stored
	w := newWorld(old, rand.New(rand.NewPCG(seed, 0)), 5, tracer())
	w.weather = fairWeather
	sizes := replica.Sizes{LogCache: 4 << 10, LogKept: 1 << 20, LogMost: 1 << 20, SnapshotEvery: 20 * time.Second, Shortcut: 200 * time.Millisecond}
	if err := w.play(sizes, func() { script(w) }); err != nil {
		t.Fatalf("level %d, seed %d: %v", level, seed, err)
	}
}

// mustRefuseWhileOutdated offers a call to every replica whose state is below the served level.
func mustRefuseWhileOutdated(w *world) {
	w.each(func(h *host) {
		if h.boot == nil {
			return
		}
		r := h.boot.replica
		if c := r.Catalog(); c == nil || c.Level >= release.LowestServed {
			return
		}
		var refusal *replica.Unserved
		call := command.Command{Body: command.Call{Method: "balance"}}
		r.Submit(call.Append(nil), func(_ machine.Receipt, err error) { refusal, _ = err.(*replica.Unserved) })
		if s := r.Status(); refusal == nil || refusal.Unknown || s.State == status.Serving {
			w.fail("level", "%s is at level %d, is %s, and gave a call %v", s.Name, s.Level, s.State, refusal)
		}
	})
}

func mustServeAtLowestLevel(w *world) {
	w.call("open", args{Amount: accounts}, func() {})
	w.settle("after the start")
	w.each(func(h *host) {
		if s := h.boot.replica.Status(); s.Level != release.LowestServed {
			w.fail("level", "%s serves at level %d", s.Name, s.Level)
		}
	})
}

// Voters restart at random around the raise, so some leaders fall with it in their logs.
func TestAnOutdatedClusterRaisesItselfBeforeItServes(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		startOutdated(t, release.LowestRead+int(seed%(release.LowestServed-release.LowestRead)), seed, func(w *world) {
			for range 200 {
				w.runFor(10 * time.Millisecond)
				mustRefuseWhileOutdated(w)
				if w.rng.IntN(20) == 0 {
					h := w.machines[1+w.rng.IntN(w.voters())]
					h.crash()
					h.start()
				}
			}
			mustServeAtLowestLevel(w)
		})
	}
}

// An earlier release would halt at the raise, and the operator could not go back to it.
func TestNoRaiseIsOrderedBesideAnEarlierRelease(t *testing.T) {
	t.Parallel()
	for _, level := range []int{release.Mended, release.LowestServed - 1} {
		mustWaitBesideAnEarlierRelease(t, level)
	}
}

// doctorReports changes what voter 5 tells the others. It does not stand for election, since it knows better itself.
func doctorReports(w *world, change func(*members.Report)) {
	w.censor = func(p *replica.Packet) bool {
		if kinds["reports"](p) && p.From == 5 {
			change(p.Note.Report)
		}
		return p.From != 5 || p.Raft.GetType() != raftpb.MsgPreVote
	}
}

func mustWaitBesideAnEarlierRelease(t *testing.T, level int) {
	startOutdated(t, level, 0, func(w *world) {
		doctorReports(w, func(r *members.Report) { r.LowestServed = release.LowestServed - 1 })
		w.runFor(10 * time.Second)
		mustRefuseWhileOutdated(w)
		r := w.machines[1].boot.replica
		if s := r.Status(); s.Level != level || !strings.Contains(strings.Join(s.Alarms, ""), "an earlier release runs on r5") {
			t.Fatalf("it is at level %d, with the alarms %q", s.Level, s.Alarms)
		}
		var refusal *replica.Unserved
		r.Submit(ping, func(_ machine.Receipt, err error) { refusal, _ = err.(*replica.Unserved) })
		if refusal == nil || refusal.Code != protocol.Joining {
			t.Errorf("a ping got %v, so clients would not move to the replicas that serve", refusal)
		}
		if err := r.Admit(nil); err == nil {
			t.Error("it would rehearse, and come to another digest than that release")
		}
		if patience := r.Status().Patience; level == release.Mended && patience != voters.Forever {
			w.fail("level", "its patience is %v, so as the leader it would write a roll that the earlier release cannot read", patience)
		}

		w.censor = func(*replica.Packet) bool { return true }
		mustServeAtLowestLevel(w)
	})
}

// Level 5 keeps room for records that stop compressing. The leader's own disk has plenty.
func TestAnotherVotersDiskHoldsUpTheRaise(t *testing.T) {
	t.Parallel()
	const gib = 1 << 30
	short := status.Disk{Total: 10 * gib, Free: 9 * gib, Snapshot: gib, Uncompressed: 6 * gib, Lenient: true}
	startOutdated(t, release.Mended, 0, func(w *world) {
		doctorReports(w, func(r *members.Report) { r.Disk = short })
		w.runFor(20 * time.Second)
		mustRefuseWhileOutdated(w)
		s := w.machines[1].boot.replica.Status()
		if s.Level != int(release.CeilingTakesPrecautions)-1 || !strings.Contains(strings.Join(s.Alarms, ""), "voter r5 would have new records refused") {
			t.Fatalf("it is at level %d, with the alarms %q", s.Level, s.Alarms)
		}
		w.censor = func(*replica.Packet) bool { return true }
		mustServeAtLowestLevel(w)
	})
}

// storedUpgrade stages a version, has five voters accept it, and activates it.
func storedUpgrade(version int, activate command.Activate) (commands []command.Command) {
	code := module(version)
	hash := protocol.HashOf(code)
	for offset := 0; offset < len(code); offset += protocol.ChunkSize {
		chunk := code[offset:min(len(code), offset+protocol.ChunkSize)]
		commands = append(commands, command.Command{Body: command.Stage{Module: hash, Size: uint32(len(code)), Offset: uint32(offset), Chunk: chunk}})
	}
	for voter := range uint8(5) {
		commands = append(commands, command.Command{Body: command.Ready{Module: hash, Voter: voter + 1}})
	}
	activate.Module = hash
	return append(commands, command.Command{Body: activate})
}

// Each schedule fell due while a cluster of level 2 stood still in a paused migration. It is judged at that level, before any call.
func TestAScheduleThatFellDueIsJudgedBeforeAnOutdatedClusterServes(t *testing.T) {
	const past = 2
	open := (&world{rules: rules(t)}).newCall("open", args{Amount: accounts}).Command
	migrating := slices.Concat([]command.Command{open}, storedUpgrade(3, command.Activate{Replaces: 1}), []command.Command{{Body: command.Pause{}}})
	sweep := slices.Repeat([]command.Command{{Body: command.Resume{}}, {Body: command.Sweep{Records: accounts}}}, 2*accounts)
	for name, test := range map[string]struct {
		stored  []command.Command
		waits   bool   // for the migration
		version uint32 // of the first call
		alarm   string
	}{
		"the same layout":  {stored: storedUpgrade(4, command.Activate{Replaces: 2, At: past}), version: 3},
		"a further layout": {stored: storedUpgrade(5, command.Activate{Replaces: 2, At: past}), waits: true, version: 3},
		"a repair whose migration has ended": {
			stored:  append(storedUpgrade(4, command.Activate{Replaces: 2, At: past, Repair: true}), sweep...),
			version: 2, alarm: "was refused when due (nothing_to_repair)",
		},
	} {
		startOutdated(t, release.ChangingVoters, 0, func(w *world) {
			w.runFor(10 * time.Second)
			r := w.machines[1].boot.replica
			if s := r.Status(); s.State != status.Serving || r.Catalog().ScheduleAwaitsMigration() != test.waits {
				t.Fatalf("%s: with the sweep paused, it is %s, with the alarms %q", name, s.State, s.Alarms)
			}
			if test.waits {
				r.Submit(w.newCall("balance", args{}).Append(nil), func(receipt machine.Receipt, err error) {
					if err == nil {
						t.Errorf("%s: a call ran under version %d, after the set time", name, receipt.Version)
					}
				})
				w.runFor(time.Second)
			}
			w.steer(command.Resume{})
			var first *machine.Receipt
			for tries := 0; first == nil && tries < 10_000; tries++ {
				mustRefuseWhileOutdated(w)
				w.runFor(5 * time.Millisecond)
				r.Submit(w.newCall("balance", args{}).Append(nil), func(receipt machine.Receipt, err error) {
					if err == nil && first == nil {
						first = &receipt
					}
				})
			}
			s := r.Status()
			if first == nil || first.Version != test.version || s.Level != release.LowestServed || !strings.Contains(strings.Join(s.Alarms, ""), test.alarm) {
				t.Errorf("%s: the first call got %+v, at level %d, with the alarms %q", name, first, s.Level, s.Alarms)
			}
		}, slices.Concat(migrating, test.stored)...)
	}
}
