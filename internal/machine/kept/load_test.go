package kept

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"maps"
	"testing"
)

// manyRounds returns a view's bytes, with enough receipts for several rounds of a load, and what they add up to.
func manyRounds() (view []byte, receipts []Receipt, sum tally, short shares) {
	short = shares{}
	for i, count := range []int{1, 30_000, 2, 30_000} {
		class := Class(i / 2)
		b := bucket{class: class}
		b.chain.Label = int64(1+i) * grain[class]
		view = binary.AppendUvarint(append(binary.AppendUvarint(view, uint64(count)), byte(class)), uint64(b.end()))
		for range count {
			n := len(receipts)
			r := Receipt{ID: [16]byte{byte(n % 3)}, Index: uint64(n), Until: b.end(), Reply: bytes.Repeat([]byte{byte(n)}, n%400)}
			binary.LittleEndian.PutUint64(r.ID[8:], uint64(n))
			fields := appendFields(nil, &r)
			view, receipts = append(binary.AppendUvarint(view, uint64(len(fields))), fields...), append(receipts, r)
			t := b.tallyOf(fields, seed)
			sum.add(t)
			if class == Short {
				short.add(fields, t.bytes)
			}
		}
	}
	return append(view, 0, 0), receipts, sum, short
}

func TestALoadOfManyRoundsFindsEveryReceipt(t *testing.T) {
	view, receipts, sum, short := manyRounds()
	s := New(seed, 0)
	defer s.Close()
	if err := s.Load(bufio.NewReader(bytes.NewReader(view)), sideBySide); err != nil {
		t.Fatal(err)
	}
	if s.Sum() != sum.sum || s.Len() != sum.count || s.Bytes(Short)+s.Bytes(Long) != sum.bytes || !maps.Equal(s.shares[Short], short) {
		t.Errorf("it holds %v with the shares %v, want %v and %v", s.live, s.shares[Short], sum, short)
	}
	for _, want := range receipts {
		l := Lookup{ID: want.ID}
		s.Look(&l)
		if got, found := s.Find(&l); !found || got.Index != want.Index || got.Until != want.Until || !bytes.Equal(got.Reply, want.Reply) {
			t.Fatalf("it finds %+v, %v, want %+v", got, found, want)
		}
	}
	var again bytes.Buffer
	if _, err := s.View().Pieces(100 << 10).WriteTo(&again); err != nil || !bytes.Equal(again.Bytes(), view) {
		t.Errorf("written again, it has %d other bytes of %d: %v", again.Len(), len(view), err)
	}
}

func TestASkimAddsUpReceiptsAndKeepsNone(t *testing.T) {
	view, _, sum, _ := manyRounds()
	s := New(seed, 0)
	defer s.Close()
	empty := s.Memory()
	if err := s.Skim(bufio.NewReader(bytes.NewReader(view)), sideBySide); err != nil || s.Sum() != sum.sum || s.Memory() != empty {
		t.Errorf("it has the sum %v in %d bytes, want %v in %d: %v", s.Sum(), s.Memory(), sum.sum, empty, err)
	}
}
