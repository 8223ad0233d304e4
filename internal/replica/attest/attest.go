// Package attest decides when a result may leave a replica.
//
// A voter attests a batch once it has saved and executed it, by announcing the
// running hash of all results so far. A result is released when a majority has
// attested, in one term, the same hash as ours at that batch or a later one.
// Any two majorities share a voter, so two replicas cannot release different
// results for one index, and no later leader can lack the batch.
//
// The voters are those of the attested batch. A batch that changes them needs a
// majority of the former and of the new, unless the log says that it is committed.
package attest

import (
	"iter"
	"slices"

	"example.com/rulebook/internal/replica/consensus"
)

// Hash is the running hash of results and writes.
type Hash = [16]byte

// Attestation says what the running hash is after one batch.
type Attestation struct {
	consensus.Position
	Hash Hash
}

// maxWaiting bounds the attestations kept for each voter that is ahead of us.
const maxWaiting = 64

// Tally compares one replica's hashes with the voters'.
type Tally struct {
	own        []executed  // the released batch, then each one executed since
	decided    uint64      // the term in which own[0] was released
	ahead      Attestation // the furthest that a majority attested before it was executed here
	aheadAmong consensus.Set
	voters     []voter // by number, from 1, as far as any has been heard
}

// executed is our hash after a batch, and who votes from that batch on.
type executed struct {
	Attestation
	voters consensus.Set
}

// voter is what one voter has attested.
type voter struct {
	waiting  []Attestation      // for batches not executed here yet
	agreed   consensus.Position // the latest with our hash
	disputed uint64             // the first index since then with another hash, or 0
}

// NewTally starts from a state that was released in the given term.
func NewTally(voters consensus.Set, released Attestation, decided uint64) *Tally {
	return &Tally{own: []executed{{released, voters}}, decided: decided}
}

// Released returns the last batch whose results may leave, and a term by which
// it was final.
func (t *Tally) Released() (a Attestation, decided uint64) { return t.own[0].Attestation, t.decided }

// Own returns our hash at a batch, unless that lies before the released one or
// has not been executed.
func (t *Tally) Own(index uint64) (Attestation, bool) {
	at := index - t.own[0].Index
	if index < t.own[0].Index || at >= uint64(len(t.own)) {
		return Attestation{}, false
	}
	return t.own[at].Attestation, true
}

// Executed adds our hash for the next batch, and says who votes from there on.
func (t *Tally) Executed(a Attestation, voters consensus.Set) {
	t.own = append(t.own, executed{a, voters})
	for i := range t.voters {
		t.compare(&t.voters[i])
	}
}

// Rewind forgets the batches after index, which a new leader has replaced.
func (t *Tally) Rewind(index uint64) {
	t.own = t.own[:index-t.own[0].Index+1]
	for i := range t.voters {
		v := &t.voters[i]
		if v.agreed.Index > index {
			v.agreed = consensus.Position{}
		}
		if v.disputed > index {
			v.disputed = 0
		}
	}
}

// Hear takes an attestation from a voter, numbered from 1, which may be us.
func (t *Tally) Hear(from int, a Attestation) {
	for len(t.voters) < from {
		t.voters = append(t.voters, voter{})
	}
	v := &t.voters[from-1]
	// Keeping the oldest as well as the newest lets a replica that always lags
	// still reach one.
	v.waiting = slices.DeleteFunc(v.waiting, func(w Attestation) bool { return w.Term < a.Term || w == a })
	v.waiting = append(v.waiting[:min(len(v.waiting), maxWaiting-1)], a)
	t.compare(v)
	alike, voters := 0, t.own[len(t.own)-1].voters
	for v := range t.among(voters) {
		if slices.Contains(v.waiting, a) {
			alike++
		}
	}
	if alike >= voters.Majority() && a.Index > t.ahead.Index {
		t.ahead, t.aheadAmong = a, voters
	}
}

// Void lets nothing that has been heard so far count towards a release. Disputes stand.
func (t *Tally) Void() {
	t.ahead, t.aheadAmong = Attestation{}, consensus.Set{}
	for i := range t.voters {
		t.voters[i] = voter{disputed: t.voters[i].disputed}
	}
}

// Ahead returns the furthest batch that a majority of some voters attested alike before it was
// executed here. Unless the voters have changed by then, it is final, and that is its hash, whatever ours will be.
func (t *Tally) Ahead() (_ Attestation, among consensus.Set) { return t.ahead, t.aheadAmong }

// Confirm takes the log's word that a majority attested hash at index, by the
// given term. It reports false if our hash there is another.
func (t *Tally) Confirm(index uint64, hash Hash, decided uint64) bool {
	own, ok := t.Own(index)
	if ok && own.Hash == hash {
		t.release(index, decided)
	}
	return !ok || own.Hash == hash
}

// Committed takes the log's word that an executed batch was committed by the given term. Those who voted before
// it are then no longer needed, and may be gone before their attestations have arrived.
func (t *Tally) Committed(index, decided uint64) {
	final := t.own[:max(index, t.own[0].Index)-t.own[0].Index+1]
	voters := final[len(final)-1].voters
	if !slices.ContainsFunc(final, func(e executed) bool { return e.voters != voters }) {
		return
	}
	for i := range final {
		final[i].voters = voters
	}
	t.decided = max(t.decided, decided)
	for v := range t.among(voters) {
		t.count(v.agreed.Term)
	}
}

// Disputes reports whether a voter's latest word contradicts our results.
func (t *Tally) Disputes(voter int) bool {
	return voter <= len(t.voters) && t.voters[voter-1].disputed != 0
}

// Dispute returns how many voters contradict a result that is not yet released,
// and an index by which they all do.
func (t *Tally) Dispute() (voters int, index uint64) {
	for v := range t.among(t.own[0].voters) {
		if v.disputed > t.own[0].Index {
			voters, index = voters+1, max(index, v.disputed)
		}
	}
	return voters, index
}

// Majority is the number of voters whose word releases a result.
func (t *Tally) Majority() int { return t.own[0].voters.Majority() }

// among yields what some voters have attested.
func (t *Tally) among(voters consensus.Set) iter.Seq[*voter] {
	return func(yield func(*voter) bool) {
		for i := range t.voters {
			if voters.Has(i+1) && !yield(&t.voters[i]) {
				return
			}
		}
	}
}

func (t *Tally) compare(v *voter) {
	before := v.agreed
	v.waiting = slices.DeleteFunc(v.waiting, func(a Attestation) bool {
		own, ok := t.Own(a.Index)
		switch {
		case !ok || own.Term != a.Term:
			return a.Index < t.own[0].Index
		case own.Hash != a.Hash:
			if v.disputed <= t.own[0].Index {
				v.disputed = a.Index
			}
		case a.Index >= v.agreed.Index:
			v.agreed, v.disputed = a.Position, 0
		}
		return true
	})
	if v.agreed != before {
		t.count(v.agreed.Term)
	}
}

// count releases as far as a majority has agreed in one term. Agreement from
// different terms does not add up: a batch that a majority saved, but not in
// one term, can still be replaced.
func (t *Tally) count(term uint64) {
	for {
		voters := t.own[0].voters
		agreed := t.own[:t.reach(voters, term)-t.own[0].Index+1]
		at := slices.IndexFunc(agreed, func(e executed) bool { return e.voters != voters })
		if at < 0 {
			t.release(agreed[len(agreed)-1].Index, term)
			return
		}
		change := agreed[at]
		if t.reach(change.voters, term) < change.Index {
			t.release(change.Index-1, term)
			return
		}
		t.release(change.Index, term)
	}
}

// reach returns how far a majority of some voters has agreed in one term, or else the released index.
func (t *Tally) reach(voters consensus.Set, term uint64) uint64 {
	indexes := make([]uint64, 0, 16)
	for v := range t.among(voters) {
		if v.agreed.Term == term && v.agreed.Index > t.own[0].Index {
			indexes = append(indexes, v.agreed.Index)
		}
	}
	if len(indexes) < voters.Majority() {
		return t.own[0].Index
	}
	slices.Sort(indexes)
	return indexes[len(indexes)-voters.Majority()]
}

func (t *Tally) release(index, decided uint64) {
	if index == t.own[0].Index {
		return
	}
	// Who votes on this batch may follow from a change that was decided only in a later term.
	t.own, t.decided = t.own[index-t.own[0].Index:], max(t.decided, decided)
	for i := range t.voters {
		if v := &t.voters[i]; v.disputed <= index {
			v.disputed = 0 // settled in our favour
		}
	}
}
