package consensus

import (
	"encoding/base64"
	"encoding/binary"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// Roll is the one kind of entry that this package adds to the log. It names each voter's boot
// (rule 6), and repeats all that earlier rolls said of the voters. So the latest roll is all
// that a snapshot needs to carry (rule 17).
type Roll struct {
	Position
	Seats []Seat // one for each voter and learner, in rising order
}

// Seat is what a roll says of one voter.
type Seat struct {
	Voter   int
	Boot    uint64   // or 0, if the leader had heard of none
	Doubted Position // the last roll that doubted this voter (rule 11), or zero
	Excused bool     // rule 12
	Overdue bool     // it is excused, and a leader's patience with it has run out. No quorum depends on this
	Learner bool     // it does not vote: see change.go
}

// firstRoll stands for the rolls of a log that has had none.
func firstRoll(voters int) Roll {
	r := Roll{Seats: make([]Seat, voters)}
	for i := range r.Seats {
		r.Seats[i].Voter = i + 1
	}
	return r
}

// Voters returns those who have a seat, and vote.
func (r Roll) Voters() Set { return r.those(func(s Seat) bool { return !s.Learner }) }

func (r Roll) membership() Membership {
	return Membership{r.Voters(), r.those(func(s Seat) bool { return s.Learner })}
}

func (r Roll) excused() Set { return r.those(func(s Seat) bool { return s.Excused }) }

func (r Roll) overdue() Set { return r.those(func(s Seat) bool { return s.Overdue }) }

func (r Roll) those(wanted func(Seat) bool) (voters Set) {
	for _, s := range r.Seats {
		if wanted(s) {
			voters = voters.With(s.Voter)
		}
	}
	return voters
}

// seat returns a voter's, or zero if it has none.
func (r Roll) seat(voter int) Seat {
	if at := slices.IndexFunc(r.Seats, func(s Seat) bool { return s.Voter == voter }); at >= 0 {
		return r.Seats[at]
	}
	return Seat{}
}

// PackedRoll is a roll as it stands in the log, or is empty for a log that has had none:
//
//	roll = 0, term, index, count, seat...
//	seat = voter, flags, boot, doubted term, doubted index
//
// All but the first byte are varints.
type PackedRoll string

const excusedFlag, learnerFlag, overdueFlag = 1, 2, 4 // the last from format level 4 on

// IsRoll tells a roll from a batch of commands, whose first byte is not zero.
func IsRoll(data []byte) bool { return len(data) > 0 && data[0] == 0 }

// Pack encodes the roll.
func (r Roll) Pack() PackedRoll {
	numbers := []uint64{r.Term, r.Index, uint64(len(r.Seats))}
	for _, s := range r.Seats {
		var flags uint64
		if s.Excused {
			flags |= excusedFlag
		}
		if s.Learner {
			flags |= learnerFlag
		}
		if s.Overdue {
			flags |= overdueFlag
		}
		numbers = append(numbers, uint64(s.Voter), flags, s.Boot, s.Doubted.Term, s.Doubted.Index)
	}
	data := []byte{0}
	for _, number := range numbers {
		data = binary.AppendUvarint(data, number)
	}
	return PackedRoll(data)
}

// Unpack decodes a roll. It takes the number of voters that the cluster began with.
func (p PackedRoll) Unpack(firstVoters int) Roll {
	if p == "" {
		return firstRoll(firstVoters)
	}
	rest := []byte(p[1:])
	number := func() uint64 {
		v, size := binary.Uvarint(rest)
		rest = rest[max(size, 0):]
		return v
	}
	r := Roll{Position: Position{number(), number()}}
	for count := min(number(), MostVoters); count > 0; count-- {
		voter, flags := number(), number()
		r.Seats = append(r.Seats, Seat{
			Voter: int(voter), Excused: flags&excusedFlag != 0, Overdue: flags&overdueFlag != 0, Learner: flags&learnerFlag != 0,
			Boot: number(), Doubted: Position{number(), number()},
		})
	}
	return r
}

// MarshalText lets a roll stand in a snapshot's header, which is JSON.
func (p PackedRoll) MarshalText() ([]byte, error) {
	return base64.StdEncoding.AppendEncode(nil, []byte(p)), nil
}

// UnmarshalText undoes MarshalText.
func (p *PackedRoll) UnmarshalText(text []byte) error {
	data, err := base64.StdEncoding.AppendDecode(nil, text)
	*p = PackedRoll(data)
	return err
}

// AppendRolls appends the encoding of some rolls to b.
func AppendRolls(b []byte, rolls []PackedRoll) []byte {
	for _, roll := range rolls {
		b = append(binary.AppendUvarint(b, uint64(len(roll))), roll...)
	}
	return append(b, 0)
}

// ParseRolls takes what AppendRolls wrote off the front of b.
func ParseRolls(b []byte) (rolls []PackedRoll, rest []byte, ok bool) {
	for {
		size, n := binary.Uvarint(b)
		if n <= 0 || size > uint64(len(b)-n) {
			return nil, nil, false
		}
		if b = b[n:]; size == 0 {
			return rolls, b, true
		}
		rolls, b = append(rolls, PackedRoll(b[:size])), b[size:]
	}
}

// rolls are those that may be in force in a log: the last that is known to be committed, and all after it.
type rolls []Roll

func unpackRolls(packed []PackedRoll, firstVoters int) (r rolls) {
	if len(packed) == 0 {
		return rolls{firstRoll(firstVoters)}
	}
	for _, p := range packed {
		r = append(r, p.Unpack(firstVoters))
	}
	return r
}

func (r rolls) pack() (packed []PackedRoll) {
	for _, roll := range r {
		packed = append(packed, roll.Pack())
	}
	return packed
}

func (r rolls) latest() Roll { return r[len(r)-1] }

// through leaves out the rolls after an index, unless they are committed.
func (r rolls) through(index uint64) rolls {
	for len(r) > 1 && r.latest().Index > index {
		r = r[:len(r)-1]
	}
	return r
}

// followRolls takes entries that replace the log from the first one's index on, and the
// commit index. It reports whether the rolls have changed, and must be saved.
func (n *Node) followRolls(entries []*raftpb.Entry) (changed bool) {
	if len(entries) > 0 {
		first := entries[0].GetIndex()
		kept := n.rolls.through(first - 1)
		if changed, n.rolls = len(kept) != len(n.rolls), slices.Clip(kept); first <= n.named {
			n.named = 0
		}
	}
	for _, e := range entries {
		if !IsRoll(e.GetData()) {
			continue
		}
		roll := PackedRoll(e.GetData()).Unpack(n.cfg.Voters)
		n.rolls, changed = append(n.rolls, roll), true
		if n.named == 0 && roll.seat(n.cfg.Self).Boot == n.cfg.Boot {
			n.named = roll.Index
		}
	}
	// A roll's commit is saved at once: rule 13 needs it after a power cut, and rule 11 in the witness.
	for len(n.rolls) > 1 && n.rolls[1].Index <= n.hard.Commit {
		n.rolls, changed = n.rolls[1:], true
	}
	return changed
}
