package kept

// OwnerBytes is how much of an id names the caller that it belongs to. The set counts what each
// owner holds of the long-lived receipts, which thus needs no room in a receipt or a snapshot.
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
	return s.shares[owner] + s.sequences.shares[owner]
}
