package traffic

import (
	"slices"
	"strings"

	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/machine"
)

// These bound the series of the metrics. Four versions hold an upgrade that was rolled back, and its correction.
const keptVersions, mostMethods = 4, 256

// byMethod counts the answers of the latest versions. A version's place is its number, modulo keptVersions.
type byMethod [keptVersions]struct {
	version uint32
	methods []status.MethodCalls
}

func (b *byMethod) count(c *Call) {
	m := b.find(c.Version, c.Method)
	if m == nil {
		return
	}
	m.Calls++
	switch c.Outcome {
	case machine.Declined:
		m.Declined++
	case machine.Failed:
		m.Failed++
	}
}

// find returns nil for what is not kept, such as a resend's answer from an old version.
func (b *byMethod) find(version uint32, method string) *status.MethodCalls {
	v := &b[version%keptVersions]
	if version < v.version {
		return nil
	}
	if version > v.version {
		v.version, v.methods = version, nil
	}
	for i := range v.methods {
		if v.methods[i].Method == method {
			return &v.methods[i]
		}
	}
	if len(v.methods) == mostMethods {
		return nil
	}
	v.methods = append(v.methods, status.MethodCalls{Method: strings.Clone(method), Version: version})
	return &v.methods[len(v.methods)-1]
}

// Methods returns the counts of the latest versions' answers, in order of method and version.
func (m *Meter) Methods() (all []status.MethodCalls) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, v := range m.byMethod {
		all = status.AddMethodCalls(all, v.methods)
	}
	return all
}

// Declines counts the calls of one method that one version declined.
type Declines struct {
	Method  string `json:"method"`
	Version uint32 `json:"version"`
	Calls   uint64 `json:"calls"`
}

func (s *Second) addDeclines(d Declines) {
	same := func(known Declines) bool { return known.Version == d.Version && known.Method == d.Method }
	if at := slices.IndexFunc(s.Declines, same); at >= 0 {
		s.Declines[at].Calls += d.Calls
	} else if len(s.Declines) < mostCauses {
		s.Declines = append(s.Declines, d)
	}
}
