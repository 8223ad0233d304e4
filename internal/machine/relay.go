package machine

import (
	"fmt"
	"slices"
	"strings"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/release"
)

// Only an observer sees its clients' certificates, so whoever holds its key can send a call in any name.
// An operator bounds that with a list of the calls that observers may pass on. One list serves them all,
// since an observer can alter whatever the observers below it send.

const (
	anything   = "*"
	mostRelays = 256
)

// relays is that list. It is immutable, like the upgrades that hold it. An empty one allows everything.
// From level 3 on, a list is empty only if it is from an earlier level, and no operator has set it since.
type relays struct {
	list    []string            // each is CALLER or CALLER:METHOD, where either may be anything
	methods map[string][]string // by caller
}

func newRelays(list []string, level int) (relays, error) {
	if len(list) > mostRelays {
		return relays{}, fmt.Errorf("the list may have at most %d entries", mostRelays)
	}
	r := relays{methods: map[string][]string{}}
	for _, entry := range list {
		caller, method, found := strings.Cut(entry, ":")
		if !found {
			method = anything
		}
		if caller == "" || method == "" || len(entry) > byBytes || strings.ContainsAny(entry, ", ") {
			return relays{}, fmt.Errorf("%.64q is neither CALLER nor CALLER:METHOD", entry)
		}
		r.methods[caller] = append(r.methods[caller], method)
	}
	if release.ExplicitRelays.At(level) || !slices.Contains(r.methods[anything], anything) {
		r.list = list
	}
	return r, nil
}

// allow reports whether an observer may pass on a call or a ping. A ping with no id leaves no trace.
func (r *relays) allow(e *envelope, level int) bool {
	if len(r.list) == 0 || e.Kind == Ping && e.ID == (ID{}) {
		return true
	}
	if release.ExplicitRelays.At(level) && string(e.by) == protocol.NoRelays { // which is nobody's name, but an observer can claim any
		return false
	}
	covers := func(method string) bool { return method == anything || method == string(e.method) || e.Kind == Ping }
	return slices.ContainsFunc(r.methods[string(e.by)], covers) || slices.ContainsFunc(r.methods[anything], covers)
}

func (m *Machine) setRelays(list []string) {
	u := *m.upgrades
	var err error
	if u.relays, err = newRelays(list, u.level); err != nil {
		m.refuse(protocol.BadRelays, "%v; nothing was changed", err)
		return
	}
	m.publish(u)
}

// refuseUnlisted answers a command that came through an observer which may not pass it on, and reports
// whether it was one. Its sender may be innocent, and can go to a voter.
func (u *upgrades) refuseUnlisted(d *draft) bool {
	unlisted := len(d.stamps) > 0 && !u.relays.allow(&d.envelope, u.level)
	if unlisted {
		d.receipt.refuseForNow(protocol.NotRelayed, "observers may not pass on this %v for %.64q; send it to a voter, or have an operator run `rulebook relays`", d.Kind, d.by)
	}
	return unlisted
}

func (e *encoder) strings(list []string) {
	e.count(len(list))
	for _, s := range list {
		e.string(s)
	}
}

func (d *decoder) strings() (list []string) {
	for n := d.count(); n > 0 && !d.bad; n-- {
		list = append(list, d.string())
	}
	return list
}
