package consensus

import "testing"

func TestAnObserverEndsItsDoubtWithItsFirstSave(t *testing.T) {
	f := NewFollower(Config{Saved: Saved{Doubt: &Doubt{Damaged: true}}})
	for i, want := range []bool{true, false} {
		f.SetSnapshot(SnapshotMeta{Position: Position{Term: 1, Index: uint64(i + 1)}})
		if got := f.writes[i].Proven; got != want {
			t.Errorf("write %d ends the doubt: %v, want %v", i, got, want)
		}
	}
}
