package settings

import (
	"fmt"
	"slices"
	"strings"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine/refusal"
	"example.com/rulebook/internal/release"
)

// Only an observer sees its clients' certificates, so whoever holds its key can send a call in any name.
// An operator bounds that with a list of the calls that observers may pass on. One list serves them all,
// since an observer can alter whatever the observers below it send.
//
// An empty list allows everything. From level 3 on, a list is empty only if it dates from an earlier level.

const (
	anything   = "*"
	mostRelays = 256
)

// WithRelays replaces the list. Each entry is CALLER or CALLER:METHOD, where either may be *.
func (s Settings) WithRelays(list []string) (Settings, error) {
	if err := s.setRelays(list); err != nil {
		return s, refusal.New(protocol.BadRelays, "%v; nothing was changed", err)
	}
	return s, nil
}

func (s *Settings) setRelays(list []string) error {
	if len(list) > mostRelays {
		return fmt.Errorf("the list may have at most %d entries", mostRelays)
	}
	methods := map[string][]string{}
	for _, entry := range list {
		caller, method, found := strings.Cut(entry, ":")
		if !found {
			method = anything
		}
		if caller == "" || method == "" || len(entry) > NameBytes || strings.ContainsAny(entry, ", ") {
			return fmt.Errorf("%.64q is neither CALLER nor CALLER:METHOD", entry)
		}
		methods[caller] = append(methods[caller], method)
	}
	s.Relays, s.relayed = list, methods
	if !release.ExplicitRelays.At(s.Level) && slices.Contains(methods[anything], anything) {
		s.Relays = nil
	}
	return nil
}

// MayRelay reports whether an observer may pass on a call of a method in a caller's name.
// It may pass on a ping if it may pass on any of that caller's calls.
func (s *Settings) MayRelay(caller, method []byte, isPing bool) bool {
	if len(s.Relays) == 0 {
		return true
	}
	if release.ExplicitRelays.At(s.Level) && string(caller) == protocol.NoRelays { // which is nobody's name, but an observer can claim any
		return false
	}
	covers := func(listed string) bool { return listed == anything || listed == string(method) || isPing }
	return slices.ContainsFunc(s.relayed[string(caller)], covers) || slices.ContainsFunc(s.relayed[anything], covers)
}
