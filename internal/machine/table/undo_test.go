package table

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

// sharing makes logs as a machine does for batches of uneven sizes, and keeps the latest as a replica does for rehearsals.
type sharing struct {
	random *rand.Rand
	undos  [8]Undo
	kept   [256]*SharedLog
	made   int
	access Access
}

func newSharing() *sharing {
	const recordBytes = 300
	return &sharing{random: rand.New(rand.NewPCG(1, 2)), access: Access{before: make([]byte, recordBytes), oldBytes: recordBytes}}
}

// next returns the place of the log that it has made and kept.
func (s *sharing) next() int {
	s.made++
	u, place := &s.undos[s.made%len(s.undos)], s.made%len(s.kept)
	u.Reset()
	if s.kept[place] != nil {
		s.kept[place].Release()
	}
	for i := range 1 + int(200*s.random.ExpFloat64()) {
		s.access.before[0], s.access.before[1] = byte(s.made), byte(i)
		u.fill(u.reserve(&s.access), &s.access)
	}
	s.kept[place] = u.Share()
	return place
}

func TestASharedLogStaysAsItWasWhileOthersUseMemoryAgain(t *testing.T) {
	s := newSharing()
	copies := make([][]byte, len(s.kept))
	for range 1000 {
		place := s.next()
		log := s.kept[place].Bytes
		if cap(log) > 4*len(log) || log[0] != byte(s.made) || log[1] != 0 {
			t.Fatalf("log %d begins with %v, and has %d bytes in %d", s.made, log[:2], len(log), cap(log))
		}
		copies[place] = bytes.Clone(log)
		if oldest := (place + 1) % len(copies); s.kept[oldest] != nil && !bytes.Equal(s.kept[oldest].Bytes, copies[oldest]) {
			t.Fatalf("after log %d, the oldest that is kept has changed", s.made)
		}
	}
}

func BenchmarkSharedLogs(b *testing.B) {
	s := newSharing()
	b.ReportAllocs()
	for b.Loop() {
		s.next()
	}
}
