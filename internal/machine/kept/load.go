package kept

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"slices"

	"example.com/rulebook/internal/machine/pages"
	"example.com/rulebook/internal/machine/table"
)

// A load is read in rounds of so many lots, each of which is about so many bytes of one bucket.
const roundLots, lotBytes = 48, 64 << 10

var errMalformed = errors.New("a kept receipt is malformed")

// Load fills an empty set from a view's pieces, and reads no further. The
// caller should then compare the set's Sum with the one that it expects.
func (s *Set) Load(r *bufio.Reader, spread table.Spread) error {
	return (&loader{Set: s, from: r, keeps: true}).load(spread)
}

// Skim is Load for a set of which only the sums and counts are wanted. It keeps no receipt.
func (s *Set) Skim(r *bufio.Reader, spread table.Spread) error {
	return (&loader{Set: s, from: r}).load(spread)
}

// A loader reads entries, and copies them to their buckets. It leaves all else to other goroutines.
type loader struct {
	*Set
	from  *bufio.Reader
	keeps bool
	into  *bucket
	left  uint64 // entries of that bucket
	ended bool
	err   error
}

// A lot is some consecutive entries of one bucket.
type lot struct {
	bucket *bucket
	stored []byte     // padded, as in its chain
	start  pages.Addr // there, or 0 if they are not kept

	// These are known once it has been examined.
	tally
	shares    shares
	slots     [Shards][]pages.Slot
	malformed bool
}

// load keeps three rounds in hand. While one is read, the one before is examined, and the one before that enters the index.
func (l *loader) load(spread table.Spread) error {
	var reading, examining, indexing []lot
	for !l.ended || len(examining)+len(indexing) > 0 {
		spread(1+Shards+len(examining), func(part int) {
			switch {
			case part == 0:
				reading = l.readRound(reading[:0])
			case part <= Shards:
				l.index(part-1, indexing)
			default:
				l.examine(&examining[part-1-Shards])
			}
		})
		if l.err != nil {
			return l.err
		}
		if err := l.count(examining); err != nil {
			return err
		}
		reading, examining, indexing = indexing, reading, examining
	}
	return l.loadSequences(l.from)
}

func (l *loader) readRound(round []lot) []lot {
	for l.err == nil && !l.ended && len(round) < roundLots {
		if l.left == 0 {
			l.err = l.readBucket()
			continue
		}
		round = slices.Grow(round, 1)[:len(round)+1]
		l.err = l.readLot(&round[len(round)-1])
	}
	return round
}

// readBucket reads what comes before a bucket's entries.
func (l *loader) readBucket() (err error) {
	if l.left, err = binary.ReadUvarint(l.from); err != nil {
		return err
	}
	if l.left == 0 {
		l.ended = true
		return nil
	}
	class, err := l.from.ReadByte()
	if err != nil {
		return err
	}
	end, err := binary.ReadUvarint(l.from)
	if err != nil {
		return err
	}
	if Class(class) > Long || int64(end) <= l.now || int64(end)%grain[class] != 0 {
		return errMalformed
	}
	l.into = l.bucket(int64(end), Class(class))
	return nil
}

func (l *loader) readLot(p *lot) error {
	stored, left := p.stored[:0], l.left
	for ; left > 0 && len(stored) < lotBytes; left-- {
		length, err := binary.ReadUvarint(l.from)
		if err != nil {
			return err
		}
		if length > maxEntry {
			return errMalformed
		}
		stored = binary.AppendUvarint(stored, length)
		start, end := len(stored), len(stored)+int(length)
		stored = slices.Grow(stored, padded(end)-start)[:padded(end)] // Nothing reads the padding.
		if _, err := io.ReadFull(l.from, stored[start:end]); err != nil {
			return err
		}
	}
	p.bucket, p.stored, l.left = l.into, stored, left
	if l.keeps {
		p.start = l.pool.Append(&l.into.chain, stored)
	}
	return nil
}

func (s *Set) examine(p *lot) {
	p.tally, p.shares = tally{}, shares{}
	for shard := range p.slots {
		p.slots[shard] = p.slots[shard][:0]
	}
	at, room := p.start, 0
	for rest := p.stored; len(rest) > 0; rest = rest[room:] {
		length, n := binary.Uvarint(rest)
		fields := rest[n:][:length]
		if _, ok := parseFields(fields, p.bucket.end()); !ok {
			p.malformed = true
			return
		}
		t := p.bucket.tallyOf(fields, s.seed)
		p.add(t)
		p.shares.add(fields, t.bytes)
		if at != 0 {
			at = s.pool.Skip(at, room)
			hash, shard := s.place(fields)
			p.slots[shard] = append(p.slots[shard], slotOf(hash, at))
		}
		room = padded(n + len(fields))
	}
}

func (s *Set) count(examined []lot) error {
	for i := range examined {
		p := &examined[i]
		if p.malformed {
			return errMalformed
		}
		b := p.bucket
		b.add(p.tally)
		s.live[b.class].add(p.tally)
		for owner, bytes := range p.shares {
			b.shares.add(owner[:], bytes)
			s.shares[b.class].add(owner[:], bytes)
		}
	}
	return nil
}

func (s *Set) index(shard int, examined []lot) {
	sh := &s.shards[shard]
	for i := range examined {
		sh.added = append(sh.added, examined[i].slots[shard]...)
	}
	s.CommitShard(shard)
}
