package govern

import "testing"

func TestOneWideCallHardlyCountsAndARunOfThemSoonDoes(t *testing.T) {
	w := Width{Room: UsualUndo}
	small := func() {
		for range 50 {
			w.Note(Load{Commands: 120, Replaced: 120 * 300})
		}
	}
	if small(); w.InParcel() < 50_000 {
		t.Errorf("only %d small calls may travel together", w.InParcel())
	}
	if w.Note(Load{Commands: 1, Replaced: 4 << 20}); w.Fit(0) < 10_000 {
		t.Errorf("after one wide call, only %d fit", w.Fit(0))
	}
	const wide = 400_000
	for range 5 {
		w.Note(Load{Commands: 160, Replaced: 160 * wide})
	}
	if batch := w.InBatch() + w.InParcel(); batch*wide > UsualUndo/2 {
		t.Errorf("a batch may take %d wide calls, which is over its allowance", batch)
	}
	if w.Fit(UsualUndo-1) != 1 || w.Fit(UsualUndo) != 0 {
		t.Errorf("%d calls fit in the last byte, and %d after it", w.Fit(UsualUndo-1), w.Fit(UsualUndo))
	}
	if small(); w.Fit(0) < 100_000 {
		t.Errorf("once they have ended, only %d small ones fit", w.Fit(0))
	}
}
