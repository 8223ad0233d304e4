package rerate

import (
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
	"example.com/rulebook/internal/words"
)

// A refund is paid once because the rules remember names. Each name follows from the log alone, so replays need not agree on anything.
//
//  1. A refund covers each version on whose prices its amount depends: those that were replaced, and those that it leans on (leaning.go).
//  2. It has a name for each of them, which counts the key's refunds that have covered that version. The rules accept a name once.
//     So of two replays that had seen the same refunds, and that share a version, only one is paid.
//  3. A replay that has seen a refund takes it off what is owed. The rules pay the rest only after that very refund, which a restore may have undone.
//  4. A refund that replaced other versions cannot be taken off. If it covers a version that this one would, the key is in doubt.
//
// Every name also has the ledger's, since an import brings along what the rules remember, and numbers the versions afresh.

// RefundMethod is the method that takes a Refund.
const RefundMethod = "adjust"

// A Refund is the arguments of a call that pays what a key is owed.
type Refund struct {
	Account  string   `json:"account"`
	Amount   *big.Int `json:"amount"`
	Incident string   `json:"incident"`        // such as version-2+3@LEDGER/HASH: the versions that were replaced, and a hash of the rest
	Covers   []string `json:"covers"`          // such as version-2@LEDGER, or version-2.2@LEDGER in the second refund that covers it
	After    []string `json:"after,omitempty"` // the incidents that were taken off the amount
}

const (
	namePrefix = "version-"
	// These keep a refund's incident within 128 bytes, and its call within the 128 keys that a command may use.
	mostListBytes, mostCovered = 80, 48
)

// A payment is a refund that the log has.
type payment struct {
	incident string
	turns    map[uint32]int // for each version that it covers, from 1
	takenOff bool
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
	for _, name := range append(r.Covers, r.Incident) {
		versions, turn := parseName(k.report.ledger, name)
		for _, v := range versions {
			p.turns[v] = max(p.turns[v], turn)
		}
	}
	return r.Account, p
}

// notePaid records a refund. If it is taken off, any other entry that it made is how the rules remember it, and is no difference.
func (k *worker) notePaid(account string, p *payment) {
	if !k.event.ok() {
		return
	}
	if p.takenOff {
		k.counts.Refunds++
	}
	for i := range k.slots {
		if s := &k.slots[i]; string(s.Key) == account {
			past := s.pastOrNone()
			s.past = &history{past.leansOn, append(slices.Clip(past.paid), p)}
		} else if p.takenOff && s.Before.Key == nil && s.would.Key == nil {
			s.would = s.After
		}
	}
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
		if !p.takenOff && slices.ContainsFunc(covered, func(v uint32) bool { return p.turns[v] > 0 }) {
			st.suspect("the refund %s may have paid for the same calls, and only a replay of its versions together with these can tell what is still owed", p.incident)
		}
	}
}

// CheckRefunds says why no refund may be written, if so.
func (r *Report) CheckRefunds() error {
	if r.Ongoing {
		return fmt.Errorf("at index %s those rules are still active, so more may be owed. Roll them back or upgrade, and replay beyond that", words.Count(r.Last))
	}
	if len(listOf(r.versions)) > mostListBytes {
		return fmt.Errorf("the %d versions that had those rules are too many for the name of one refund. Replay them in several lists", len(r.versions))
	}
	return nil
}

// Refund returns the call that pays a key its difference in a total, unless that is not positive, or is in doubt.
func (r *Report) Refund(d *Difference, total int) (_ Refund, owed bool) {
	refund := Refund{Account: d.Key, Amount: &d.Totals[total]}
	if refund.Amount.Sign() <= 0 || d.Doubt != "" {
		return refund, false
	}
	turns := map[uint32]int{}
	for _, p := range slices.Backward(d.past.paid) { // A refund was itself paid only after those before it.
		superseded := !slices.ContainsFunc(slices.Collect(maps.Keys(p.turns)), func(v uint32) bool { return turns[v] == 0 })
		if p.takenOff && !superseded {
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
	hash := sha256.Sum256(fmt.Append(nil, refund.Amount, refund.Covers, refund.After))
	refund.Incident = fmt.Sprintf("%s%s@%s/%x", namePrefix, listOf(r.versions), r.ledger, hash[:6])
	return refund, true
}
