package server

import (
	"crypto/tls"
	"maps"
	"slices"
	"sync"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/cluster"
	"example.com/rulebook/internal/framed"
)

// A Go client of release 1.2.0 or earlier is partless: it cannot read the description of rules with parts. It would hang up on one,
// and try again until its calls timed out, though some of them had run. So the status names such clients, and they are turned away under such rules.

// refusedAsPartless has the only code at which such a client stops trying.
var refusedAsPartless = refuse(protocol.Revoked, "this program's Go client is of release 1.2.0 or earlier, and cannot call rules with tables, timers, jobs, events or sheets. "+
	"Build it again with a later release. Its credentials are still good")

// greetsAsGoClient reports whether a handshake is that of any release's Go client, for the framed protocol.
func greetsAsGoClient(hello *tls.ClientHelloInfo) bool {
	return hello.ServerName == cluster.AnyReplica && slices.Equal(hello.SupportedProtos, []string{framed.Protocol, "h2"})
}

// partless holds the names at the other ends of such clients' streams.
type partless struct{ sync.Map }

func (p *partless) names() []string {
	names := map[string]bool{}
	for _, name := range p.Range {
		names[name.(string)] = true
	}
	return slices.Sorted(maps.Keys(names))
}

// suitsClient reports whether a stream's client can read the active version's description. Later Go clients ask for compressed ones in their first message.
func (st *stream) suitsClient() bool {
	if !st.conn.goClient || st.deflates.Load() {
		return true
	}
	catalog := st.backend.Catalog()
	if catalog == nil || catalog.Active().Number == st.suited {
		return true
	}
	if catalog.Active().Description.MentionsParts() {
		return false
	}
	st.suited = catalog.Active().Number
	st.mu.Lock()
	defer st.mu.Unlock()
	if !st.ending {
		st.partless.Store(st, st.conn.member.Name)
	}
	return true
}
