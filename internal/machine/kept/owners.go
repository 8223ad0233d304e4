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

// Share returns how much of Bytes(Long) belongs to the owner of an id.
func (s *Set) Share(id [16]byte) uint64 {
	owner := [OwnerBytes]byte(id[:])
	return s.shares[Long][owner] + s.sequences.shares[owner]
}

// ShortShare returns how much of Bytes(Short) does.
func (s *Set) ShortShare(id [16]byte) uint64 { return s.shares[Short][[OwnerBytes]byte(id[:])] }

// Margin returns how much of an owner's Share is only the margin by which its sequences are counted high.
func (s *Set) Margin(owner [OwnerBytes]byte) uint64 {
	return s.sequences.shares[owner] / sequenceBytes * (sequenceBytes - sequenceMemory)
}
