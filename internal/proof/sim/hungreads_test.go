package sim

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/replica"
	"example.com/rulebook/internal/replica/consensus"
)

// withLogsOnDisk runs three voters that keep all of their logs, and none of that in memory.
func withLogsOnDisk(t *testing.T, script func(s *story)) {
	t.Parallel()
	s := &story{world: newWorld(rules(t), rand.New(rand.NewPCG(1, 0)), 3, tracer())}
	s.weather, s.censor = fairWeather, s.passes
	if err := s.play(replica.Sizes{LogKept: 1 << 30, LogMost: 1 << 30, SnapshotEvery: year, Shortcut: year}, func() {
		s.call("open", args{Amount: accounts}, func() {})
		s.settle("at the start")
		script(s)
	}); err != nil {
		t.Fatal(err)
	}
}

func TestALeaderWhoseReadsHangGoesOnVotingAndHandsOver(t *testing.T) {
	withLogsOnDisk(t, func(s *story) {
		s.do("stop r3")
		s.do("pay 50")
		s.machines[1].readsHang = true
		s.do("start r3")
		s.do(`until r1 says within 3s "a read of its log hangs"`)
		s.do(`until r3 says within 5s "serving"`)
		s.do("wait 10s")
		s.do("stop r3")
		s.do("send via r1")
		s.do("outcome answered")
	})
}

// r1 cannot replay its log, nor send r3 what that lacks. So no voter serves to which it could hand over.
func TestALeaderWhoseReadsHangHandsOverThoughNobodyServes(t *testing.T) {
	withLogsOnDisk(t, func(s *story) {
		s.do("stop r3")
		s.do("pay 50")
		s.do("stop r1 r2")
		s.machines[1].readsHang = true
		s.do("start r1 r3")
		s.do("wait 1s")
		s.do("start r2")
		if s.do("wait 500ms"); s.lastLeader != 1 {
			t.Fatalf("r%d leads", s.lastLeader)
		}
		s.do(`until r2 r3 say within 10s "serving"`)
	})
}

// The log of r1 is the longest, but ends in batches that only the disk of r2 could replace.
func TestALeaderWhoseReadsHangPassesOverAVoterWithAStaleEnd(t *testing.T) {
	withLogsOnDisk(t, func(s *story) {
		s.do("part r1")
		for range 30 {
			s.do("send via r1")
			s.do("wait 5ms")
		}
		s.do("stop r1")
		s.do("heal")
		s.do("pay 2")
		s.do("stop r2 r3")
		s.machines[2].readsHang = true
		s.do("start r1 r2")
		s.do("wait 1s")
		s.do("start r3")
		if s.do("wait 500ms"); s.lastLeader != 2 || s.machines[1].disk.last() < s.machines[2].disk.last() {
			t.Fatalf("r%d leads, and r1 has %d batches", s.lastLeader, s.machines[1].disk.last())
		}
		s.do(`until r1 r3 say within 10s "serving"`)
	})
}

func TestALeaderWhoseReadsAreSlowHandsOver(t *testing.T) {
	withLogsOnDisk(t, func(s *story) {
		s.do("pay 10")
		h := s.machines[s.lastLeader]
		h.readsIn = 500 * time.Millisecond
		whole := must(h.boot.replica.ReadLog(0, consensus.Position{}))
		for range 6 {
			must(s.readUnread(h, must(h.boot.replica.ReadLog(whole.Base+1, whole.Last)).Unread))
		}
		s.do("until " + h.who.Name + ` says within 0s "reads of its log are slow"`)
		if s.do("wait 1s"); s.lastLeader == h.voter {
			t.Error("it still leads")
		}
		if s.do("wait 10s"); len(h.boot.replica.Status().Alarms) > 0 {
			t.Errorf("its alarms stay: %v", h.boot.replica.Status().Alarms)
		}
	})
}

func TestAnObserverLeavesAParentWhoseReadsHang(t *testing.T) {
	withLogsOnDisk(t, func(s *story) {
		s.addObservers(2, "A")
		s.settleObservers()
		o := s.observers[1]
		parent := s.byName[o.boot.replica.Status().FedBy[0]]
		o.stop()
		s.do("pay 50")
		parent.readsHang = true
		o.start()
		if !s.runUntil(10*time.Second, func() bool { return o.boot.replica.Status().State == status.Serving }) {
			t.Errorf("the observer says: %s", o.boot.replica.Status().Reason)
		}
		s.do("until " + parent.who.Name + ` says within 0s "a read of its log hangs"`)
	})
}

func TestReadersDoNotPileUpBehindAReadThatHangs(t *testing.T) {
	withLogsOnDisk(t, func(s *story) {
		s.do("pay 10")
		h := s.machines[2]
		h.readsHang = true
		whole := must(h.boot.replica.ReadLog(0, consensus.Position{}))
		unread := must(h.boot.replica.ReadLog(whole.Base+1, whole.Last)).Unread
		for _, within := range []time.Duration{replica.LongestRead + time.Second, 0} {
			began := s.now
			if _, err := s.readUnread(h, unread); !errors.Is(err, replica.ErrReadHangs) || s.now-began > within {
				t.Errorf("after %v, the reader got %v", s.now-began, err)
			}
			s.runFor(time.Second)
		}
		s.do("send via r2")
		s.do("outcome answered")
	})
}

// A replica releases batches that only others have saved.
func TestAnArchiverReadsOldBatchesFromAReplicaWhoseDiskIsBehind(t *testing.T) {
	withLogsOnDisk(t, func(s *story) {
		h := s.machines[2]
		after := must(h.boot.replica.ReadLog(0, consensus.Position{})).Last
		s.do("pay 10")
		s.do("stall-disk r2 5s")
		s.do("pay 3")
		s.do("wait 200ms")
		part := h.boot.replica.ReadReleased(after)
		if part.Released <= h.disk.last() {
			t.Fatal("its disk is not behind")
		}
		if batches, err := s.readUnread(h, part.Unread); err != nil || batches[0].Index != after.Index+1 {
			t.Errorf("it read %d batches: %v", len(batches), err)
		}
	})
}
