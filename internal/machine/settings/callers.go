package settings

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine/codec"
	"example.com/rulebook/internal/machine/refusal"
	"example.com/rulebook/internal/release"
)

// StemOf returns the part of a caller's name that its successors share: shop, for both shop and shop+2.
// Ids and trust belong to the stem. So a revoked name's receipts must stay, and a successor may go on making more.
func (s *Settings) StemOf(name []byte) []byte {
	if mark := bytes.IndexByte(name, protocol.SuccessorMark); mark > 0 && release.SuccessorsShareIDs.At(s.Level) {
		return name[:mark]
	}
	return name
}

// Revocation says that a name is no longer accepted. It is permanent.
type Revocation struct {
	Name  string
	Index uint64 // later commands in that name are refused
	Time  int64
	By    string
}

// WithRevocation changes nothing if the name is revoked already.
//
// Revocations cannot lock out every operator. The sender is not revoked, or its command would have been refused,
// and it may not revoke itself. So the last operator to revoke a name is always left.
func (s Settings) WithRevocation(r Revocation) (Settings, error) {
	if r.Name == r.By || r.Name == "" {
		return s, refusal.New(protocol.CannotRevoke,
			"an operator cannot revoke its own credentials, since no operator might be left; use another operator's")
	}
	byName := map[string]Revocation{r.Name: r}
	maps.Copy(byName, s.Revoked)
	s.setRevoked(byName)
	return s, nil
}

func (s *Settings) setRevoked(byName map[string]Revocation) {
	s.Revoked = byName
	s.revokedSum = sumOf(len(byName), s.encodeRevoked)
}

func (s *Settings) encodeRevoked(e *codec.Encoder) {
	e.Count(len(s.Revoked))
	for _, name := range slices.Sorted(maps.Keys(s.Revoked)) {
		r := s.Revoked[name]
		e.String(name)
		e.Uint64(r.Index)
		e.Int64(r.Time)
		e.String(r.By)
	}
}

func (s *Settings) decodeRevoked(d *codec.Decoder) {
	byName := map[string]Revocation{}
	for range d.Count() {
		r := Revocation{Name: d.String(), Index: d.Uint64(), Time: d.Int64(), By: d.String()}
		byName[r.Name] = r
	}
	s.setRevoked(byName)
}

// MostTrusted is how many callers can be trusted at once.
const MostTrusted = 64

// Trusts reports whether the calls of one stem may decide a probation alone. So may calls with no name, which no client can send.
func (s *Settings) Trusts(stem []byte) bool {
	for _, name := range s.Trusted {
		if name == string(stem) {
			return true
		}
	}
	return len(stem) == 0
}

// WithTrust trusts a name's stem, or withdraws that trust. So trust passes from shop to shop+2, and to revoke either takes none from the other.
func (s Settings) WithTrust(name string, trusted bool) (Settings, error) {
	if !release.ProbationJudgesCallers.At(s.Level) {
		return s, refusal.New(protocol.WrongLevel, "%s", NoTrustYet(s.Level))
	}
	if trusted {
		if err := s.addTrusted(name); err != nil {
			return s, refusal.New(protocol.BadArguments, "%v", err)
		}
	} else if at := slices.Index(s.Trusted, string(s.StemOf([]byte(name)))); at >= 0 {
		s.Trusted = slices.Delete(slices.Clone(s.Trusted), at, at+1)
	}
	return s, nil
}

// addTrusted changes nothing if the name is trusted already.
func (s *Settings) addTrusted(name string) error {
	switch stem := s.StemOf([]byte(name)); {
	case name == "" || len(name) > NameBytes:
		return fmt.Errorf("%.64q is no caller's name", name)
	case s.Trusts(stem):
	case len(s.Trusted) == MostTrusted:
		return fmt.Errorf("at most %d callers can be trusted; withdraw the trust in another first", MostTrusted)
	default:
		s.Trusted = append(slices.Clone(s.Trusted), string(stem))
		slices.Sort(s.Trusted)
	}
	return nil
}

// NoTrustYet says why a cluster at a lower level can trust no caller.
func NoTrustYet(level int) string {
	return fmt.Sprintf("callers can be trusted only from format level %d on, and the cluster is at level %d: see `rulebook level --help`",
		release.ProbationJudgesCallers, level)
}
