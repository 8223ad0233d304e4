// Package settings holds what operators, and the leader, have decided about a ledger: its format level, its limits and quotas,
// its voters, which names are revoked or trusted, what observers may pass on, and where its log and feed are copied to.
// It knows nothing of versions, records or calls.
//
// Settings are replicated state. They are a value, and no method writes to memory that copies share: each With method returns
// changed settings, or a refusal. So workers read them without locks, and a snapshot or an undo log needs only to keep a copy.
// The digest and a snapshot use the same encodings, so neither can leave out what the other holds.
package settings

import (
	"errors"
	"fmt"
	"slices"
	"strconv"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/api/voters"
	"example.com/rulebook/internal/machine/codec"
	"example.com/rulebook/internal/machine/refusal"
	"example.com/rulebook/internal/machine/table"
	"example.com/rulebook/internal/release"
)

// NameBytes is the length of the longest name of a caller that the state keeps.
const NameBytes = 256

// Settings are those of one ledger, at one index. Their slices and maps must not be changed.
type Settings struct {
	// Level is the format level. It is part of the state, so that a log replays under the level of each index.
	Level   int
	Limits  Limits
	Ceiling Ceiling

	Founders   int             // how many voters the cluster began with
	Voters     voters.List     // empty until they first change
	NeverVoted voters.Set      // the members that were removed as learners, from level 4 on
	Patience   voters.Patience // zero until an operator sets it

	Revoked map[string]Revocation // by name
	Trusted []string              // the stems of the callers that may decide a probation alone, in order
	Relays  []string              // the calls that observers may pass on; empty if they may pass on any

	relayed map[string][]string // the methods in Relays, by caller
	outlets []Outlet            // oldest first
	// These two lists can be long, so each is hashed only when it changes.
	revokedSum, outletsSum table.Sum
}

// New returns the settings of a new cluster. Below level 6 it trusts no caller.
func New(level, founders int, limits Limits, relays, trusted []string) (Settings, error) {
	if err := release.Check(level); err != nil {
		return Settings{}, fmt.Errorf("the cluster would be at %w", err)
	}
	if err := errors.Join(CheckFounders(founders), limits.completeAt(level)); err != nil {
		return Settings{}, err
	}
	s := Settings{Level: level, Founders: founders, Limits: limits}
	if err := s.setRelays(relays); err != nil || !release.ProbationJudgesCallers.At(level) {
		return s, err
	}
	for _, name := range trusted {
		if err := s.addTrusted(name); err != nil {
			return s, err
		}
	}
	return s, nil
}

// WithLevel raises the format level, by the command at a moment. A newer binary may know a level that this one does not,
// so that is no refusal. It is an error, which halts this host.
func (s Settings) WithLevel(level int, at protocol.Moment) (Settings, error) {
	if level < s.Level {
		return s, refusal.New(protocol.WrongLevel, "the cluster is at format level %d, and a level is never lowered", s.Level)
	}
	if err := release.Check(level); err != nil {
		return s, fmt.Errorf("it raises the cluster to %w", err)
	}
	if len(s.Relays) == 0 && release.RaiseClosesRelays.At(level) {
		s.Relays, s.relayed = []string{protocol.NoRelays}, nil
	}
	if release.Outlets.At(level) && !release.Outlets.At(s.Level) {
		s.setOutlets([]Outlet{{Kind: Topic, Place: protocol.EarlierTopics, Note: strconv.FormatInt(at.Time, 10), Time: at.Time}})
	}
	if release.SignedArchives.At(level) && !release.SignedArchives.At(s.Level) {
		s.setOutlets(append(slices.Clip(s.outlets), Outlet{Kind: signedFrom, Note: fmt.Sprint(at.Index, at.Version), Time: at.Time}))
	}
	s.Level = level
	return s, nil
}

// Encode writes all but the founders and the lists that EncodeLists writes.
func (s *Settings) Encode(e *codec.Encoder) {
	if release.VotersInState.At(s.Level) {
		e.Count(s.Level)
		EncodeVoters(e, s.Voters)
	}
	if release.PatienceInState.At(s.Level) {
		e.Int64(int64(s.Patience))
	}
	if release.RemovedLearnersKnown.At(s.Level) {
		for _, word := range s.neverVotedWords() {
			e.Uint64(word)
		}
	}
	if release.DiskCeiling.At(s.Level) {
		s.Ceiling.Encode(e)
	}
	for _, f := range s.Limits.each(s.Level) {
		e.Int64(*f.value)
	}
	e.Strings(s.Relays)
	if release.ProbationJudgesCallers.At(s.Level) {
		e.Strings(s.Trusted)
	}
}

// Decode returns the settings with what Encode wrote. They must have their level already.
func Decode(d *codec.Decoder, s Settings) Settings {
	if release.VotersInState.At(s.Level) {
		d.Require(d.Uint64() == uint64(s.Level))
		s.Voters = DecodeVoters(d)
	}
	if release.PatienceInState.At(s.Level) {
		s.Patience = voters.Patience(d.Int64())
	}
	if release.RemovedLearnersKnown.At(s.Level) {
		for i := range s.neverVotedWords() {
			s.NeverVoted[i] = d.Uint64()
		}
	}
	if release.DiskCeiling.At(s.Level) {
		s.Ceiling = DecodeCeiling(d)
	}
	for _, f := range s.Limits.each(s.Level) {
		*f.value = d.Int64()
	}
	d.Require(s.Limits.completeAt(s.Level) == nil)
	d.Require(s.setRelays(d.Strings()) == nil)
	if release.ProbationJudgesCallers.At(s.Level) {
		s.Trusted = d.Strings()
	}
	return s
}

// EncodeLists writes the revocations and the outlets, for a snapshot. The digest takes ListsSum in their place.
func (s *Settings) EncodeLists(e *codec.Encoder) {
	s.encodeRevoked(e)
	if release.Outlets.At(s.Level) {
		s.encodeOutlets(e)
	}
}

// ListsSum returns a hash of what EncodeLists writes.
func (s *Settings) ListsSum() table.Sum { return s.revokedSum.Plus(s.outletsSum) }

// DecodeLists returns the settings with what EncodeLists wrote. They must have their level already.
func DecodeLists(d *codec.Decoder, s Settings) Settings {
	s.decodeRevoked(d)
	if release.Outlets.At(s.Level) {
		s.decodeOutlets(d)
	}
	return s
}

// sumOf hashes a list of some length. That of an empty list is zero.
func sumOf(length int, encode func(*codec.Encoder)) table.Sum {
	if length == 0 {
		return table.Sum{}
	}
	var e codec.Encoder
	encode(&e)
	return table.Hash(e, 0)
}
