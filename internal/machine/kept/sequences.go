package kept

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"example.com/rulebook/internal/machine/table"
)

// Sequence is how far a series of numbered calls has got. It stands in for their
// receipts, so that millions of calls take the room of one.
type Sequence struct {
	ID                    [16]byte
	Ran, Declined, Failed uint64
	Skipped               uint64 // which Ran counts too
	Until                 int64  // when it expires, which is at midnight
}

const (
	day = int64(24 * time.Hour)
	// SequenceLife is how long a sequence is kept after its latest call.
	SequenceLife = 30 * day
	// sequenceBytes is what one counts against the quota of long receipts. It errs high, which keeps
	// them few enough to go through all of them once a day, and to copy them for a snapshot.
	sequenceBytes = 4 << 10
	// sequenceMemory is what one takes, with its copy in a view.
	sequenceMemory = 256
)

// hasSkipped is set in a sequence's time, which is even, if that count follows. It came with level 3.
const hasSkipped = 1

func (q *Sequence) append(b []byte) []byte {
	b = append(b, q.ID[:]...)
	for _, n := range [...]uint64{q.Ran, q.Declined, q.Failed} {
		b = binary.LittleEndian.AppendUint64(b, n)
	}
	if q.Skipped == 0 {
		return binary.LittleEndian.AppendUint64(b, uint64(q.Until))
	}
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(b, uint64(q.Until|hasSkipped)), q.Skipped)
}

func (q *Sequence) read(r *bufio.Reader) (err error) {
	for _, field := range [...]any{&q.ID, &q.Ran, &q.Declined, &q.Failed, &q.Until} {
		if err = binary.Read(r, binary.LittleEndian, field); err != nil {
			return err
		}
	}
	if q.Until&hasSkipped != 0 {
		q.Until &^= hasSkipped
		err = binary.Read(r, binary.LittleEndian, &q.Skipped)
	}
	return err
}

func (q *Sequence) tally(seed uint64) tally {
	var b [56]byte
	return tally{table.Hash(q.append(b[:0]), seed), 1, sequenceBytes}
}

// sequences is the part of a Set that holds them.
type sequences struct {
	byID    map[[16]byte]Sequence // expired ones too, until they are cleared
	live    tally
	shares  shares // of the live ones
	claims  claims // of the live ones
	cleared int64  // the day on which that was last done
}

// Sequence returns the one with an id. One that has not begun, or has expired, has run nothing.
func (s *Set) Sequence(id [16]byte) Sequence {
	if q := s.sequences.byID[id]; q.Until > s.now {
		return q
	}
	return Sequence{ID: id}
}

// SequenceUntil returns when a sequence expires, given the time of its latest call.
func SequenceUntil(now int64) int64 { return ((now+SequenceLife)/day + 1) * day }

// KeepSequence replaces a sequence, whose Until comes from SequenceUntil. It notes in u how to take that back.
func (s *Set) KeepSequence(q Sequence, u *Undo) {
	before := s.sequences.byID[q.ID]
	before.ID = q.ID
	u.sequences = append(u.sequences, before)
	s.putSequence(q)
}

func (s *Set) putSequence(q Sequence) {
	if old := s.sequences.byID[q.ID]; old.Until > s.now {
		s.sequences.live.subtract(old.tally(s.seed))
		s.sequences.shares.subtract(q.ID[:], sequenceBytes)
		s.sequences.claims.count(old, -1)
	}
	if s.sequences.byID[q.ID] = q; q.Until > s.now {
		s.countSequence(q)
	} else if q.Until == 0 {
		delete(s.sequences.byID, q.ID)
	}
}

func (s *Set) countSequence(q Sequence) {
	s.sequences.live.add(q.tally(s.seed))
	s.sequences.shares.add(q.ID[:], sequenceBytes)
	s.sequences.claims.count(q, 1)
}

// recountSequences is needed whenever the time moves to another day, forward or back.
func (s *Set) recountSequences() {
	s.sequences.live, s.sequences.shares, s.sequences.claims = tally{}, shares{}, claims{}
	for _, q := range s.sequences.byID {
		if q.Until > s.now {
			s.countSequence(q)
		}
	}
}

func (s *Set) clearSequences(settled int64) {
	if today := settled / day; today > s.sequences.cleared {
		s.sequences.cleared = today
		maps.DeleteFunc(s.sequences.byID, func(_ [16]byte, q Sequence) bool { return q.Until <= settled })
	}
}

// appendSequences appends their count, and then each in order of id.
func (v *View) appendSequences(dst []byte) ([]byte, error) {
	live := slices.DeleteFunc(v.sequences, func(q Sequence) bool { return q.Until <= v.now })
	slices.SortFunc(live, func(a, b Sequence) int { return bytes.Compare(a.ID[:], b.ID[:]) })
	out, seen := binary.AppendUvarint(dst, uint64(len(live))), tally{}
	for _, q := range live {
		seen.add(q.tally(v.seed))
		out = q.append(out)
	}
	if seen != v.liveSequences {
		return nil, ErrDamaged
	}
	return out, nil
}

func (s *Set) loadSequences(r *bufio.Reader) error {
	count, err := binary.ReadUvarint(r)
	for ; err == nil && count > 0; count-- {
		var q Sequence
		if err = q.read(r); err != nil {
			break
		}
		if q.Until <= s.now || q.Until%day != 0 {
			return errMalformed
		}
		s.putSequence(q)
	}
	return err
}
