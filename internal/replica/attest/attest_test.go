package attest

import (
	"testing"

	"example.com/rulebook/internal/replica/consensus"
)

func at(term, index uint64, hash byte) Attestation {
	return Attestation{consensus.Position{Term: term, Index: index}, Hash{hash}}
}

var three, four, five = consensus.SetOf(1, 2, 3), consensus.SetOf(1, 2, 3, 4), consensus.SetOf(1, 2, 3, 4, 5)

// fiveVoters has released batch 1, and executed 2 and 3 of term 1, and 4 of term 3.
func fiveVoters() *Tally {
	t := NewTally(five, at(1, 1, 1), 1)
	t.Executed(at(1, 2, 2), five)
	t.Executed(at(1, 3, 3), five)
	t.Executed(at(3, 4, 4), five)
	return t
}

func released(t *Tally) uint64 {
	a, _ := t.Released()
	return a.Index
}

func ahead(t *Tally) Attestation {
	a, _ := t.Ahead()
	return a
}

func TestWhatAttestationsRelease(t *testing.T) {
	for _, c := range []struct {
		name               string
		heard              []Attestation // from voters 1, 2...
		released, disputes int
	}{
		{"a majority", []Attestation{at(1, 2, 2), at(1, 2, 2), at(1, 2, 2)}, 2, 0},
		{"a minority", []Attestation{at(1, 3, 3), at(1, 3, 3)}, 1, 0},
		{"later batches count for earlier ones", []Attestation{at(1, 3, 3), at(1, 2, 2), at(1, 3, 3)}, 2, 0},
		{"terms do not add up", []Attestation{at(1, 3, 3), at(1, 3, 3), at(3, 4, 4)}, 1, 0},
		{"another hash disputes", []Attestation{at(1, 2, 2), at(1, 2, 9), at(1, 2, 2)}, 1, 1},
		{"another term's batch disputes nothing", []Attestation{at(2, 3, 9), at(2, 3, 9), at(2, 3, 9)}, 1, 0},
		{"a release settles a dispute", []Attestation{at(1, 2, 9), at(1, 2, 2), at(1, 2, 2), at(1, 2, 2)}, 2, 0},
		{"a dispute that comes late is settled too", []Attestation{at(1, 2, 2), at(1, 2, 2), at(1, 2, 2), at(1, 2, 9)}, 2, 0},
	} {
		tally := fiveVoters()
		for i, a := range c.heard {
			tally.Hear(i+1, a)
		}
		if disputes, _ := tally.Dispute(); released(tally) != uint64(c.released) || disputes != c.disputes {
			t.Errorf("%s: released %d with %d disputes, want %d with %d", c.name, released(tally), disputes, c.released, c.disputes)
		}
	}
}

func TestASettledDisputeDoesNotHideTheNext(t *testing.T) {
	tally := fiveVoters()
	tally.Hear(1, at(1, 1, 9))
	tally.Hear(1, at(1, 3, 9))
	if voters, index := tally.Dispute(); voters != 1 || index != 3 {
		t.Errorf("%d voters dispute batch %d, want 1 and 3", voters, index)
	}
}

func TestAReplicaThatAlwaysLagsStillReleases(t *testing.T) {
	const lag = 3 * maxWaiting
	tally := NewTally(three, at(1, 1, 0), 1)
	for index := uint64(2); index < 10*lag; index++ {
		tally.Hear(1, at(1, index, 0))
		tally.Hear(2, at(1, index, 0))
		if index > lag+1 {
			tally.Executed(at(1, index-lag, 0), three)
		}
	}
	if got := released(tally); got < 7*lag {
		t.Errorf("released only %d of the %d executed", got, 9*lag)
	}
}

func TestARewindForgetsAgreement(t *testing.T) {
	tally := fiveVoters()
	tally.Hear(1, at(1, 3, 3))
	tally.Hear(2, at(1, 3, 3))
	tally.Rewind(1)
	tally.Executed(at(1, 2, 7), five)
	if tally.Hear(3, at(1, 2, 7)); released(tally) != 1 {
		t.Error("agreement with a replaced batch released its successor")
	}
}

func TestASealReleasesOnlyOurOwnHash(t *testing.T) {
	tally := fiveVoters()
	if tally.Confirm(3, Hash{9}, 3) || released(tally) != 1 {
		t.Error("a seal with another hash was accepted")
	}
	if !tally.Confirm(3, Hash{3}, 3) || released(tally) != 3 {
		t.Error("a seal with our hash released nothing")
	}
}

func TestAMajorityCanBeAheadOfUs(t *testing.T) {
	tally := fiveVoters()
	for voter, a := range []Attestation{at(3, 6, 6), at(3, 6, 6), at(3, 6, 9), at(4, 6, 6)} {
		tally.Hear(voter+1, a)
	}
	if tally.Hear(1, at(3, 6, 6)); ahead(tally).Index != 0 {
		t.Errorf("two voters alike made %v final", ahead(tally))
	}
	if tally.Hear(5, at(3, 6, 6)); ahead(tally) != at(3, 6, 6) || released(tally) != 1 {
		t.Errorf("a majority is at %v, and batch %d is released here", ahead(tally), released(tally))
	}
}

// Batch 3 changes the voters, and batch 4 follows it. Each of the listed voters attests batch 4.
func TestAChangeOfVotersNeedsBothMajorities(t *testing.T) {
	for _, c := range []struct {
		name          string
		before, after consensus.Set
		heard         []int
		released      uint64
	}{
		{"only the former, in adding", three, four, []int{1, 2}, 2},
		{"the newcomer does not count before", three, four, []int{1, 4}, 1},
		{"both, in adding", three, four, []int{1, 2, 4}, 4},
		{"only the new, in removing", four, three, []int{1, 2}, 1},
		{"both, in removing", four, three, []int{1, 2, 4}, 4},
		{"a learner never counts", three, three, []int{1, 4, 5}, 1},
	} {
		tally := NewTally(c.before, at(1, 1, 1), 1)
		tally.Executed(at(1, 2, 2), c.before)
		tally.Executed(at(1, 3, 3), c.after)
		tally.Executed(at(1, 4, 4), c.after)
		for _, voter := range c.heard {
			tally.Hear(voter, at(1, 4, 4))
		}
		if released(tally) != c.released {
			t.Errorf("%s: released %d, want %d", c.name, released(tally), c.released)
		}
	}
}

func TestNothingIsDecidedBeforeWhatItFollows(t *testing.T) {
	tally := NewTally(three, at(3, 1, 1), 5)
	tally.Executed(at(3, 2, 2), three)
	tally.Hear(1, at(3, 2, 2))
	tally.Hear(2, at(3, 2, 2))
	if a, decided := tally.Released(); a.Index != 2 || decided != 5 {
		t.Errorf("batch %d was released by term %d, want 2 and 5", a.Index, decided)
	}
}
