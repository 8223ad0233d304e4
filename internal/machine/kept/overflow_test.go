package kept

import "testing"

// However many uncleared receipts an id has, its latest is found, can be taken back, and is cleared in the end.
func TestAnIdMayHaveAnyNumberOfExpiredReceipts(t *testing.T) {
	const uses = 1000
	s := New(seed, 0)
	defer s.Close()
	find := func() (Receipt, bool) {
		l := Lookup{ID: idOf(1)}
		s.Look(&l)
		return s.Find(&l)
	}
	for use := range int64(uses) {
		s.SetTime(use * 1e9)
		r, u := Receipt{ID: idOf(1), Index: uint64(use), Time: s.now, Until: Until(s.now, Short)}, new(Undo)
		keepIn(s, &r, Short, u)
		commit(s)
		s.Revert(u)
		if got, found := find(); found {
			t.Fatalf("use %d was taken back, and %+v is found", use, got)
		}
		keepIn(s, &r, Short, u)
		commit(s)
		if got, found := find(); !found || got.Index != r.Index {
			t.Fatalf("use %d finds %+v, %v", use, got, found)
		}
	}
	s.SetTime(uses * 1e9)
	s.Clear(s.now, uses+1)
	commit(s)
	l := Lookup{ID: idOf(1)}
	if s.Look(&l); l.Indexed {
		t.Error("the id is still in the index")
	}
}
