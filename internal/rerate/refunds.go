package rerate

import (
	"encoding/hex"
	"encoding/json"
	"fmt"
	"math/big"
	"slices"
	"strconv"
	"strings"

	"example.com/rulebook/internal/machine"
)

// A refund is paid once because the rules remember its incident, whose name follows from the log alone:
// the versions, and how many refunds for them the key has had. So replays that have seen the same refunds give the same name,
// of which the rules accept one, and a replay that has seen more has taken them off what is owed.
// The name also has the ledger's, since an import brings along what the rules remember, and numbers the versions afresh.

// RefundMethod is the method that takes a Refund.
const RefundMethod = "adjust"

// A Refund is the arguments of a call that pays what a key is owed.
type Refund struct {
	Account  string
	Amount   *big.Int
	Incident string
}

const incidentPrefix = "version-"

// ledgerOf returns a name that a cluster shares only with those restored from it.
func ledgerOf(m *machine.Machine) string {
	origin := m.Origin()
	return hex.EncodeToString(origin[:4])
}

// incident returns a name such as version-2@LEDGER, version-2+3@LEDGER, or version-2.2@LEDGER for a key's second refund.
func incident(ledger string, versions []uint32, paid uint16) string {
	name := incidentPrefix + strings.ReplaceAll(strings.Trim(fmt.Sprint(versions), "[]"), " ", "+")
	if paid > 0 {
		name += fmt.Sprint(".", paid+1)
	}
	return name + "@" + ledger
}

// versionsOf returns nil unless a name is like those of incident. One that names no ledger was given by hand, and means this one.
func versionsOf(ledger, incident string) (versions []uint32) {
	list, ours := strings.CutPrefix(strings.TrimSuffix(incident, "@"+ledger), incidentPrefix)
	if !ours || strings.Contains(list, "@") {
		return nil
	}
	list, _, _ = strings.Cut(list, ".")
	for number := range strings.SplitSeq(list, "+") {
		n, err := strconv.ParseUint(number, 10, 32)
		if err != nil {
			return nil
		}
		versions = append(versions, uint32(n))
	}
	return versions
}

// refundIn reports whether an event is a refund for these versions, and whose.
func (k *worker) refundIn(e *event) (account string, refunds bool, err error) {
	if e.method == nil || e.method.Name != RefundMethod {
		return "", false, nil
	}
	var r struct{ Account, Incident string }
	if k.text, err = e.method.Args.ToJSON(k.text[:0], e.args); err != nil || json.Unmarshal(k.text, &r) != nil {
		return "", false, nil // These rules mean something else by that method.
	}
	versions := versionsOf(k.report.ledger, r.Incident)
	others := slices.DeleteFunc(slices.Clone(versions), func(v uint32) bool { return slices.Contains(k.Versions, v) })
	if len(others) > 0 && len(others) < len(versions) && e.ok() {
		return "", false, fmt.Errorf("%q was paid for the incident %s, and only a replay of all those versions can tell what it is still owed", r.Account, r.Incident)
	}
	return r.Account, len(others) < len(versions), nil
}

// notePaid counts a refund. Any other entry that it made is how the rules remember it, and is no difference.
func (k *worker) notePaid(account string) {
	if !k.event.ok() {
		return
	}
	k.counts.Refunds++
	for i := range k.slots {
		if s := &k.slots[i]; string(s.Key) == account {
			s.paid++
		} else if s.Before.Key == nil && s.would.Key == nil {
			s.would = s.After
		}
	}
}

// Refund returns the call that pays a key its difference in a total, unless that is not positive, or is in doubt.
func (r *Report) Refund(d *Difference, total int) (_ Refund, owed bool) {
	return Refund{d.Key, &d.Totals[total], incident(r.ledger, r.versions, d.paid)}, d.Totals[total].Sign() > 0 && d.Doubt == ""
}
