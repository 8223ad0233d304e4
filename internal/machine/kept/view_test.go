package kept

import (
	"bufio"
	"io"
	"testing"
)

// A view holds the receipts that it has to write, and none that come and go while it is open.
func TestAnOpenViewHoldsOnlyItsOwnReceipts(t *testing.T) {
	const seconds, perSecond, replyBytes = 100, 20, 60_000
	s := New(seed, 0)
	defer s.Close()
	ids := 0
	keep := func(deadline int64, reply []byte) {
		ids++
		keepIn(s, &Receipt{ID: idOf(ids), Time: s.now, Until: Until(deadline, Short), Reply: reply}, Short, new(Undo))
	}
	for second := range int64(seconds) { // so that the view has a bucket for every deadline
		keep(second*1e9, nil)
	}
	view := s.View()
	for second := range int64(seconds) {
		s.SetTime(second * 1e9)
		for range perSecond {
			keep(s.now, make([]byte, replyBytes))
		}
		s.Clear(s.now, 0)
		commit(s)
	}
	if most := uint64(4 * perSecond * replyBytes); s.Memory() > most {
		t.Errorf("the set takes %d bytes, and may take %d", s.Memory(), most)
	}
	if err := view.Write(bufio.NewWriter(io.Discard)); err != nil {
		t.Error(err)
	}
}

// Write cuts the view into pieces of a few receipts, so that they end both within buckets and between them.
func (v *View) Write(w io.Writer) error {
	_, err := v.Pieces(150).WriteTo(w)
	return err
}
