package kept

// LeastHash divides the numbers that claims stand for from the positions of sequences, which stay private to their owners.
const LeastHash = 1 << 32

// claims counts the sequences that stand for each hash, in all and by owner. Like shares, it is neither hashed nor written out.
type claims map[claim]int32

type claim struct {
	hash     uint64
	owner    [OwnerBytes]byte
	byAnyone bool
}

func (all claims) count(q Sequence, by int32) {
	if q.Ran < LeastHash {
		return
	}
	for _, c := range [...]claim{{hash: q.Ran, byAnyone: true}, {hash: q.Ran, owner: [OwnerBytes]byte(q.ID[:])}} {
		if all[c] += by; all[c] == 0 {
			delete(all, c)
		}
	}
}

// Contested reports whether another owner has a claim that stands for a hash.
func (s *Set) Contested(owner [OwnerBytes]byte, hash uint64) bool {
	all := s.sequences.claims
	return all[claim{hash: hash, byAnyone: true}] > all[claim{hash: hash, owner: owner}]
}
