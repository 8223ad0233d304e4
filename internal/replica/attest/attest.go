// Package attest decides when a result may leave a replica.
//
// A voter attests a batch once it has saved and executed it, by announcing the
// running hash of all results so far. A result is released when a majority has
// attested, in one term, the same hash as ours at that batch or a later one.
// Any two majorities share a voter, so two replicas cannot release different
// results for one index, and no later leader can lack the batch.
package attest

import (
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
	own     []Attestation // the released batch, then each one executed since
	decided uint64        // the term in which own[0] was released
	ahead   Attestation   // the furthest that a majority attested before it was executed here
	voters  []voter
}

// voter is what one voter has attested.
type voter struct {
	waiting  []Attestation      // for batches not executed here yet
	agreed   consensus.Position // the latest with our hash
	disputed uint64             // the first index since then with another hash, or 0
}

// NewTally starts from a state that was released in the given term.
func NewTally(voters int, released Attestation, decided uint64) *Tally {
	return &Tally{own: []Attestation{released}, decided: decided, voters: make([]voter, voters)}
}

// Released returns the last batch whose results may leave, and a term by which
// it was final.
func (t *Tally) Released() (a Attestation, decided uint64) { return t.own[0], t.decided }

// Own returns our hash at a batch, unless that lies before the released one or
// has not been executed.
func (t *Tally) Own(index uint64) (Attestation, bool) {
	at := index - t.own[0].Index
	if index < t.own[0].Index || at >= uint64(len(t.own)) {
		return Attestation{}, false
	}
	return t.own[at], true
}

// Executed adds our hash for the next batch.
func (t *Tally) Executed(a Attestation) {
	t.own = append(t.own, a)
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
	v := &t.voters[from-1]
	// Keeping the oldest as well as the newest lets a replica that always lags
	// still reach one.
	v.waiting = slices.DeleteFunc(v.waiting, func(w Attestation) bool { return w.Term < a.Term || w == a })
	v.waiting = append(v.waiting[:min(len(v.waiting), maxWaiting-1)], a)
	t.compare(v)
	alike := 0
	for _, v := range t.voters {
		if slices.Contains(v.waiting, a) {
			alike++
		}
	}
	if alike >= t.Majority() && a.Index > t.ahead.Index {
		t.ahead = a
	}
}

// Ahead returns the furthest batch that a majority attested alike before it was
// executed here. It is final, and that is its hash, whatever ours will be.
func (t *Tally) Ahead() Attestation { return t.ahead }

// Confirm takes the log's word that a majority attested hash at index, by the
// given term. It reports false if our hash there is another.
func (t *Tally) Confirm(index uint64, hash Hash, decided uint64) bool {
	own, ok := t.Own(index)
	if ok && own.Hash == hash {
		t.release(index, decided)
	}
	return !ok || own.Hash == hash
}

// Disputes reports whether a voter's latest word contradicts our results.
func (t *Tally) Disputes(voter int) bool { return t.voters[voter-1].disputed != 0 }

// Dispute returns how many voters contradict a result that is not yet released,
// and an index by which they all do.
func (t *Tally) Dispute() (voters int, index uint64) {
	for _, v := range t.voters {
		if v.disputed > t.own[0].Index {
			voters, index = voters+1, max(index, v.disputed)
		}
	}
	return voters, index
}

// Majority is the number of voters whose word releases a result.
func (t *Tally) Majority() int { return len(t.voters)/2 + 1 }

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
	indexes := make([]uint64, 0, 16)
	for _, v := range t.voters {
		if v.agreed.Term == term && v.agreed.Index > t.own[0].Index {
			indexes = append(indexes, v.agreed.Index)
		}
	}
	if len(indexes) >= t.Majority() {
		slices.Sort(indexes)
		t.release(indexes[len(indexes)-t.Majority()], term)
	}
}

func (t *Tally) release(index, decided uint64) {
	if index == t.own[0].Index {
		return
	}
	t.own, t.decided = t.own[index-t.own[0].Index:], decided
	for i := range t.voters {
		if v := &t.voters[i]; v.disputed <= index {
			v.disputed = 0 // settled in our favour
		}
	}
}
