package rerate

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"maps"
	"math/big"
	"slices"
	"strconv"
	"strings"

	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/table"
	"example.com/rulebook/internal/words"
)

// A refund is paid once because the rules remember names. Each name follows from the log alone, so replays need not agree on anything.
//
//  1. A refund covers each version on whose prices its amount depends: those that were replaced, and those that it leans on (leaning.go).
//  2. It has a name for each of them, which counts the key's refunds that have covered that version. The rules accept a name once.
//     So of two replays that had seen the same refunds, and that share a version, only one is paid.
//  3. A replay that has seen a refund takes it off what is owed. The rules pay the rest only after that very refund, which a restore may have undone.
//  4. A refund that replaced other versions cannot be taken off. If it covers a version that this one would, the key is in doubt.
//  5. Nor can one that may pay for calls from before this replay's span. So the refund of a part of a version names that part.
//     If it ended before this span, the two have nothing in common, and this one takes the next turn.
//  6. A replay that begins within a version has not seen all its refunds. So it tries its own on the real state, and doubts any that is declined.
//
// Every name also has the ledger's, since an import brings along what the rules remember, and numbers the versions afresh.

// RefundMethod is the method that takes a Refund.
const RefundMethod = "adjust"

// A Refund is the arguments of a call that pays what a key is owed.
type Refund struct {
	Account  string   `json:"account"`
	Amount   *big.Int `json:"amount"`
	Incident string   `json:"incident"`        // such as version-2+3@LEDGER/HASH: the versions that were replaced, and a hash of the rest; then any /FROM-LAST
	Covers   []string `json:"covers"`          // such as version-2@LEDGER, or version-2.2@LEDGER in the second refund that covers it
	After    []string `json:"after,omitempty"` // the incidents that were taken off the amount, or whose turn came first
}

const (
	namePrefix        = "version-"
	mostIncidentBytes = 128
	mostCovered       = 48 // This keeps a refund within the 128 keys that a command may use.
)

// A payment is a refund that the log has.
type payment struct {
	incident string
	turns    map[uint32]int // for each version that it covers, from 1
	takenOff bool
	earlier  bool // it is only for commands from before this replay's span
}

// ledgerOf returns a name that a cluster shares only with those restored from it.
func ledgerOf(m *machine.Machine) string {
	origin := m.Origin()
	return hex.EncodeToString(origin[:4])
}

func listOf(versions []uint32) string {
	return strings.ReplaceAll(strings.Trim(fmt.Sprint(versions), "[]"), " ", "+")
}

// parseName returns no versions unless a name is like those of a Refund. One that names no ledger was given by hand, and means this one.
func parseName(ledger, name string) (versions []uint32, turn int) {
	name, _, _ = strings.Cut(name, "/")
	list, ours := strings.CutPrefix(strings.TrimSuffix(name, "@"+ledger), namePrefix)
	if !ours || strings.Contains(list, "@") {
		return nil, 0
	}
	list, digits, _ := strings.Cut(list, ".")
	for number := range strings.SplitSeq(list, "+") {
		n, err := strconv.ParseUint(number, 10, 32)
		if err != nil {
			return nil, 0
		}
		versions = append(versions, uint32(n))
	}
	turn, _ = strconv.Atoi(digits)
	return versions, max(turn, 1)
}

// spanOf returns the indexes that an incident names. Each is 0 if its replay went to that end of the versions.
func spanOf(incident string) (from, last uint64) {
	if parts := strings.Split(incident, "/"); len(parts) == 3 {
		fmt.Sscanf(parts[2], "%d-%d", &from, &last) // A name that was given by hand may have anything here.
	}
	return from, last
}

// refundIn returns nil unless an event is a refund of this ledger.
func (k *worker) refundIn(e *event) (account string, _ *payment) {
	if e.method == nil || e.method.Name != RefundMethod {
		return "", nil
	}
	var r struct {
		Account, Incident string
		Covers            []string
	}
	text, err := e.method.Args.ToJSON(k.text[:0], e.args)
	if k.text = text; err != nil || json.Unmarshal(text, &r) != nil {
		return "", nil // These rules mean something else by that method.
	}
	replaced, _ := parseName(k.report.ledger, r.Incident)
	if replaced == nil {
		return "", nil
	}
	p := &payment{incident: r.Incident, turns: map[uint32]int{}}
	p.takenOff = !slices.ContainsFunc(replaced, func(v uint32) bool { return !slices.Contains(k.course.versions, v) })
	if from, last := spanOf(r.Incident); k.report.Partial && slices.Contains(replaced, k.course.versions[0]) && from < k.report.First {
		p.takenOff, p.earlier = false, last != 0 && last < k.report.First
	}
	for _, name := range append(r.Covers, r.Incident) {
		versions, turn := parseName(k.report.ledger, name)
		for _, v := range versions {
			p.turns[v] = max(p.turns[v], turn)
		}
	}
	return r.Account, p
}

// notePaid records a refund. If it is taken off, any other entry that it made is how the rules remember it, and is no difference.
func (k *worker) notePaid(account string, p *payment) (err error) {
	if !k.event.ok() {
		return nil
	}
	if p.takenOff {
		k.counts.Refunds++
	}
	for i := range k.slots {
		if s := &k.slots[i]; string(s.Key) == account {
			s.amend(func(h *history) { h.paid = append(slices.Clip(h.paid), p) })
			if p.takenOff {
				err = k.traceRefund(s, p.incident)
			}
		} else if p.takenOff && s.Before.Key == nil && s.would.Key == nil {
			s.would = s.After
		}
	}
	return err
}

// covered returns the versions that a key's refund would cover, in rising order.
func (r *Report) covered(past history) []uint32 {
	versions := slices.Concat(r.versions, past.leansOn)
	slices.Sort(versions)
	return slices.Compact(versions)
}

// checkCover casts doubt on a key unless a refund of its difference is sure to repeat no part of another.
func (r *Report) checkCover(st *state) {
	if st.past == nil {
		return
	}
	covered := r.covered(*st.past)
	if len(covered) > mostCovered {
		st.suspect("what it is owed depends on the prices of %d versions, and a refund can name only %d", len(covered), mostCovered)
	}
	for _, p := range st.past.paid {
		if !p.takenOff && !p.earlier && slices.ContainsFunc(covered, func(v uint32) bool { return p.turns[v] > 0 }) {
			st.suspect("the refund %s may have paid for the same calls, and only a replay of the whole of its versions together with these can tell what is still owed", p.incident)
		}
	}
}

// CheckRefunds says why no refund may be written, if so.
func (r *Report) CheckRefunds() error {
	if r.Total < 0 {
		return fmt.Errorf("the rules have no total %q. Name one of %q with --total", r.wanted, r.Totals)
	}
	if r.Ongoing && !r.cut {
		return fmt.Errorf("at index %s those rules are still active, so more may be owed. Roll them back or upgrade, and replay beyond that", words.Count(r.Last))
	}
	if len(r.incident(nil)) > mostIncidentBytes {
		return fmt.Errorf("the %d versions that had those rules are too many for the name of one refund. Replay them in several lists", len(r.versions))
	}
	return nil
}

// Refund returns the call that pays a key its difference in the report's Total, unless that is not positive, or is in doubt.
func (r *Report) Refund(d *Difference) (_ Refund, owed bool) {
	if r.Total < 0 || d.Totals[r.Total].Sign() <= 0 || d.Doubt != "" {
		return Refund{}, false
	}
	refund := Refund{Account: d.Key, Amount: &d.Totals[r.Total]}
	turns := map[uint32]int{}
	for _, p := range slices.Backward(d.past.paid) { // A refund was itself paid only after those before it.
		superseded := !slices.ContainsFunc(slices.Collect(maps.Keys(p.turns)), func(v uint32) bool { return turns[v] == 0 })
		if (p.takenOff || p.earlier) && !superseded {
			refund.After = append(refund.After, p.incident)
		}
		for v, turn := range p.turns {
			turns[v] = max(turns[v], turn)
		}
	}
	for _, v := range r.covered(d.past) {
		name := fmt.Sprint(namePrefix, v)
		if turns[v] > 0 {
			name += fmt.Sprint(".", turns[v]+1)
		}
		refund.Covers = append(refund.Covers, name+"@"+r.ledger)
	}
	refund.Incident = r.incident(fmt.Append(nil, refund.Amount, refund.Covers, refund.After))
	return refund, true
}

func (r *Report) incident(rest []byte) string {
	hash := sha256.Sum256(rest)
	name := fmt.Sprintf("%s%s@%s/%x", namePrefix, listOf(r.versions), r.ledger, hash[:6])
	var from, last uint64
	if r.Partial {
		from = r.First
	}
	if r.Ongoing {
		last = r.Last
	}
	if from+last == 0 {
		return name
	}
	return fmt.Sprintf("%s/%d-%d", name, from, last)
}

// checkUnpaid returns a doubt if the real state would decline a key's refund.
func (k *worker) checkUnpaid(d *Difference) (doubt string, err error) {
	r := &k.report
	refund, owed := r.Refund(d)
	if !owed {
		return "", nil
	}
	_, refusal, err := k.tryRefund(refund, nil, r.time, func(key []byte) table.Record { return k.holdRecord(k.hold(key), k.realAt(key, r.Last)) })
	if refusal != "" {
		doubt = fmt.Sprintf("%s would not pay it (%s), and a refund from before index %d may have paid for these calls or for others", RefundMethod, refusal, r.First)
	}
	return doubt, err
}

// tryRefund runs a refund under the real rules, on copies, and returns the account's entry or the reason of a refusal.
// It returns neither if the rules have no method that takes a refund.
func (k *worker) tryRefund(refund Refund, by []byte, time int64, get func(key []byte) table.Record) (_ table.Record, refusal string, _ error) {
	method := k.course.heard.Active().Description.Find(RefundMethod)
	if method == nil {
		return table.Record{}, "", nil
	}
	refund.Covers = append([]string{}, refund.Covers...)
	text, _ := json.Marshal(refund) // It has only strings and a number.
	args, err := method.Args.FromJSON(nil, text)
	if err != nil {
		return table.Record{}, "", nil
	}
	called, err := k.settlers[real].Call(RefundMethod, by, args, time, func(key []byte) (table.Record, bool) {
		r := get(key)
		return r, r.Key != nil
	})
	if err != nil || called.Receipt.Outcome != machine.OK {
		return table.Record{}, cmp.Or(called.Receipt.Reason, called.Receipt.Outcome.String()), err
	}
	return k.changed(called.Changes, []byte(refund.Account), table.Record{}), "", nil
}
