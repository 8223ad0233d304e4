package kept

import "testing"

func TestAClaimContestsOthersOnlyWhileItIsKept(t *testing.T) {
	const hash = LeastHash
	s := New(1, day)
	defer s.Close()
	want := func(first, second bool) {
		t.Helper()
		if a, b := s.Contested([OwnerBytes]byte{1}, hash), s.Contested([OwnerBytes]byte{2}, hash); a != first || b != second {
			t.Fatalf("it is contested for the first owner: %v, and for the second: %v", a, b)
		}
	}
	var kept, undone Undo
	claim := Sequence{ID: [16]byte{1}, Ran: hash, Until: SequenceUntil(day)}
	s.KeepSequence(claim, &kept)
	s.KeepSequence(claim, &kept)
	want(false, true)
	s.KeepSequence(Sequence{ID: [16]byte{2}, Ran: hash, Until: claim.Until}, &undone)
	want(true, true)
	s.Revert(&undone)
	want(false, true)
	s.SetTime(claim.Until)
	want(false, false)
	s.SetTime(day)
	want(false, true)
}
