package settings

import (
	"fmt"
	"math"
	"slices"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/api/voters"
	"example.com/rulebook/internal/machine/codec"
	"example.com/rulebook/internal/machine/refusal"
	"example.com/rulebook/internal/release"
)

// The state holds the list of voters from its first change on. Until then they are the founders, of whom genesis knows
// only the number. The state machine decides no change itself: it takes each list that follows the one that it has.

// CheckFounders says why a cluster cannot begin with so many voters, or returns nil.
func CheckFounders(founders int) error {
	if founders < 1 || founders > math.MaxUint8 {
		return fmt.Errorf("a cluster has 1 to %d voters, not %d", math.MaxUint8, founders)
	}
	return nil
}

// HighestVoter returns the highest number that any voter has had.
func (s *Settings) HighestVoter() int { return max(len(s.Voters.Members), s.Founders) }

// Counts reports whether a member's vote on a staged module counts.
func (s *Settings) Counts(voter int) bool {
	return voter > len(s.Voters.Members) || s.Voters.Members[voter-1].Stage.Votes()
}

// WithFounders returns the settings of a new cluster that is restored from this one. The old cluster's voters are forgotten.
func (s Settings) WithFounders(founders int) (Settings, error) {
	s.Founders, s.Voters, s.NeverVoted = founders, voters.List{}, voters.Set{}
	return s, CheckFounders(founders)
}

// WithVoters replaces the list of voters. It is a compare-and-swap on the count of changes.
func (s Settings) WithVoters(next voters.List) (Settings, error) {
	switch {
	case !release.VotersInState.At(s.Level):
		return s, refusal.New(protocol.WrongLevel,
			"the voters can change only from format level %d on, and the cluster is at level %d: see `rulebook level --help`",
			release.VotersInState, s.Level)
	case len(next.Orders) > 0 && !release.SignedVoters.At(s.Level):
		return s, refusal.New(protocol.WrongLevel, "signed changes of voters need format level %d", release.SignedVoters)
	case next.Changes != s.Voters.Changes+1 || len(next.Members) < s.HighestVoter():
		return s, refusal.ForNow(protocol.VotersChanged, "another change of the voters came first; try again")
	case release.SignedVoters.At(s.Level) && lacksOrder(next) && !lacksOrder(s.Voters):
		return s, refusal.ForNow(protocol.VotersChanged, "the format level was raised first, so the change must be signed; try again")
	}
	if err := s.CheckMembers(next); err != nil {
		return s, err
	}
	if release.RemovedLearnersKnown.At(s.Level) {
		s.NeverVoted = s.NeverVoted.Or(removedLearners(s.Voters, next))
	}
	s.Voters = next
	return s, nil
}

// CheckMembers refuses a list that is too long for the format level. It must not be ordered either, since older releases would halt at it.
func (s *Settings) CheckMembers(l voters.List) error {
	if len(l.Members) >= hasOrders && !release.ManyVoters.At(s.Level) {
		return refusal.New(protocol.WrongLevel, "a cluster can have %d voters in its life at format level %d, and %d from level %d on: see `rulebook level --help`",
			hasOrders-1, s.Level, voters.Most, release.ManyVoters)
	}
	return nil
}

// neverVotedWords returns those words of NeverVoted in which any member has its bit.
func (s *Settings) neverVotedWords() []uint64 { return s.NeverVoted[:1+len(s.Voters.Members)/64] }

// WithPatience stores a setting that the state machine never reads. It is in the state so that every leader goes by the same one.
func (s Settings) WithPatience(patience voters.Patience) (Settings, error) {
	if !release.PatienceInState.At(s.Level) {
		return s, refusal.New(protocol.WrongLevel,
			"the patience can be set only from format level %d on, and the cluster is at level %d: see `rulebook level --help`",
			release.PatienceInState, s.Level)
	}
	if err := patience.Check(); err != nil {
		return s, refusal.New(protocol.BadPatience, "%v; nothing was changed", err)
	}
	s.Patience = patience
	return s, nil
}

// removedLearners returns those of one list that the next removes.
func removedLearners(before, after voters.List) (set voters.Set) {
	for i, m := range before.Members {
		if m.Stage == voters.Learner && after.Members[i].Stage == voters.Removed {
			set = set.With(i + 1)
		}
	}
	return set
}

// lacksOrder reports whether a list begins a promotion or a removal for which it has no order.
func lacksOrder(l voters.List) bool {
	m, number := l.Unsettled()
	return number != 0 && !slices.ContainsFunc(l.Orders, func(o voters.Order) bool { return o.Name == m.Name && (o.Step == voters.Remove) == m.Stage.Gone() })
}

// hasOrders is a flag in the count of members, whose higher bits stand one place further up.
const hasOrders = 64

// EncodeVoters leaves out the era, which the state does not know.
func EncodeVoters(e *codec.Encoder, l voters.List) {
	e.Uint64(l.Changes)
	count := len(l.Members)/hasOrders*2*hasOrders + len(l.Members)%hasOrders
	if len(l.Orders) == 0 {
		e.Count(count)
	} else {
		e.Count(count | hasOrders)
		encodeOrders(e, l.Orders)
	}
	for _, m := range l.Members {
		for _, field := range []string{m.Name, m.Site, m.Client, m.Peer, string(m.Stage)} {
			e.String(field)
		}
	}
}

// DecodeVoters reads what EncodeVoters wrote.
func DecodeVoters(d *codec.Decoder) (l voters.List) {
	l.Changes = d.Uint64()
	count := d.Uint64()
	if count&hasOrders != 0 {
		l.Orders = decodeOrders(d)
	}
	count = count/(2*hasOrders)*hasOrders + count%hasOrders
	for d.Require(count <= voters.Most); count > 0 && !d.Bad; count-- {
		l.Members = append(l.Members, voters.Member{Name: d.String(), Site: d.String(), Client: d.String(), Peer: d.String(), Stage: voters.Stage(d.String())})
	}
	return l
}

func encodeOrders(e *codec.Encoder, orders []voters.Order) {
	e.Count(len(orders))
	for _, o := range orders {
		e.Uint64(o.Era)
		for _, field := range []string{string(o.Step), o.Name, string(o.Certificate), string(o.Signature)} {
			e.String(field)
		}
	}
}

func decodeOrders(d *codec.Decoder) (orders []voters.Order) {
	count := d.Count()
	for d.Require(count > 0 && count <= 2*voters.Most); count > 0 && !d.Bad; count-- {
		orders = append(orders, voters.Order{Era: d.Uint64(), Step: voters.Step(d.String()), Name: d.String(), Certificate: slices.Clone(d.Bytes()), Signature: slices.Clone(d.Bytes())})
	}
	return orders
}
