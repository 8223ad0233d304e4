package kept

// OwnerBytes is how much of an id names the caller that it belongs to. The set counts what each
// owner holds of each class, which thus needs no room in a receipt or a snapshot.
const OwnerBytes = 4

// shares are bytes by owner. They follow from the receipts, and are neither hashed nor written out.
type shares map[[OwnerBytes]byte]uint64

func (s shares) add(id []byte, bytes uint64) { s[[OwnerBytes]byte(id)] += bytes }

func (s shares) subtract(id []byte, bytes uint64) {
	owner := [OwnerBytes]byte(id)
	if s[owner] -= bytes; s[owner] == 0 {
		delete(s, owner)
	}
}

// A streak is a bucket's latest receipts, if one owner has them all and the shares have yet to count them.
// Receipts come that way, and it saves two searches of a map for each.
type streak struct {
	owner [OwnerBytes]byte
	bytes uint64
}

func (s *Set) addShare(b *bucket, owner [OwnerBytes]byte, bytes uint64) {
	if b.streak.bytes == 0 {
		s.streaks = append(s.streaks, b)
	} else if b.streak.owner != owner {
		s.endStreak(b)
	}
	b.streak.owner = owner
	b.streak.bytes += bytes
}

func (s *Set) endStreak(b *bucket) {
	b.shares.add(b.streak.owner[:], b.streak.bytes)
	s.shares[b.class].add(b.streak.owner[:], b.streak.bytes)
	b.streak = streak{}
}

// endStreaks must come before the shares are read.
func (s *Set) endStreaks() {
	for _, b := range s.streaks {
		s.endStreak(b)
	}
	s.streaks = s.streaks[:0]
}

// Share returns how much of Bytes(Long) belongs to the owner of an id.
func (s *Set) Share(id [16]byte) uint64 {
	s.endStreaks()
	owner := [OwnerBytes]byte(id[:])
	return s.shares[Long][owner] + s.sequences.shares[owner]
}

// mostOwners is far more callers than a cluster has. Only forged names could make a search of them slow.
const mostOwners = 1024

// LargestShortShare returns that of any owner, or 0 if there are too many.
func (s *Set) LargestShortShare() (most uint64) {
	if s.endStreaks(); len(s.shares[Short]) <= mostOwners {
		for _, share := range s.shares[Short] {
			most = max(most, share)
		}
	}
	return most
}

// Owners yields an id of each owner that has a Share, perhaps twice, and in no order. It yields none if there are too many.
func (s *Set) Owners(yield func(id [16]byte) bool) {
	if s.endStreaks(); len(s.shares[Long])+len(s.sequences.shares) > mostOwners {
		return
	}
	for _, owners := range [...]shares{s.shares[Long], s.sequences.shares} {
		for owner := range owners {
			var id [16]byte
			if copy(id[:], owner[:]); !yield(id) {
				return
			}
		}
	}
}

// ShortShare returns how much of Bytes(Short) does.
func (s *Set) ShortShare(id [16]byte) uint64 {
	s.endStreaks()
	return s.shares[Short][[OwnerBytes]byte(id[:])]
}

// Margin returns how much of an owner's Share is only the margin by which its sequences are counted high.
func (s *Set) Margin(owner [OwnerBytes]byte) uint64 {
	return s.sequences.shares[owner] / sequenceBytes * (sequenceBytes - sequenceMemory)
}
