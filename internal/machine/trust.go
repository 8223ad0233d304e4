package machine

import (
	"fmt"
	"slices"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/release"
)

// A trusted caller is one whose calls alone may decide a probation. The state lists their stems, in order,
// so the trust passes from shop to shop+2, and revoking one of those takes none from the other.

const mostTrusted = 64

// trusts also trusts a call with no name, which no client can send.
func (u *upgrades) trusts(stem []byte) bool {
	for _, name := range u.trusted {
		if name == string(stem) {
			return true
		}
	}
	return len(stem) == 0
}

// addTrusted changes nothing if the name is trusted already.
func (u *upgrades) addTrusted(name string) error {
	switch stem := u.stemOf([]byte(name)); {
	case name == "" || len(name) > byBytes:
		return fmt.Errorf("%.64q is no caller's name", name)
	case u.trusts(stem):
	case len(u.trusted) == mostTrusted:
		return fmt.Errorf("at most %d callers can be trusted; withdraw the trust in another first", mostTrusted)
	default:
		u.trusted = append(slices.Clone(u.trusted), string(stem))
		slices.Sort(u.trusted)
	}
	return nil
}

// setTrust carries out Trust and Distrust. Either holds for the calls that follow it.
func (m *Machine) setTrust(name string, trusted bool) {
	u := *m.upgrades
	if !release.ProbationJudgesCallers.At(u.level) {
		m.refuse(protocol.WrongLevel, "%s", NoTrustYet(u.level))
		return
	}
	if trusted {
		if err := m.TrustCaller(name); err != nil {
			m.refuse(protocol.BadArguments, "%v", err)
		}
	} else if at := slices.Index(u.trusted, string(u.stemOf([]byte(name)))); at >= 0 {
		u.trusted = slices.Delete(slices.Clone(u.trusted), at, at+1)
		m.publish(u)
	}
}

// TrustCaller changes nothing below level 6, or if the name is trusted already. A restore calls it too, and then it takes no index.
func (m *Machine) TrustCaller(name string) error {
	u := *m.upgrades
	if !release.ProbationJudgesCallers.At(u.level) {
		return nil
	}
	if err := u.addTrusted(name); err != nil || len(u.trusted) == len(m.upgrades.trusted) {
		return err
	}
	m.counts.Trust(hashCaller(u.stemOf([]byte(name)), m.seed))
	m.publish(u)
	return nil
}

// NoTrustYet says why a cluster at a lower level can trust no caller.
func NoTrustYet(level int) string {
	return fmt.Sprintf("callers can be trusted only from format level %d on, and the cluster is at level %d: see `rulebook level --help`",
		release.ProbationJudgesCallers, level)
}
