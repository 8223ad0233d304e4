package level5

import (
	"slices"

	"example.com/rulebook/internal/machine/codec"
	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/machine/settings"
	"example.com/rulebook/internal/machine/table"
)

// A cue is what the proven rules need to follow a command. With no method, it only runs the timers of the key in its args.
type cue struct {
	lifecycle.Instant
	method, by, args []byte

	// A question is a call that they have failed on the state's rows. They only try it, and store nothing.
	question bool
	rows     []byte // of a question: see rowsMet
}

func (c *cue) encode() []byte {
	e := make(codec.Encoder, 0, 32+len(c.method)+len(c.by)+len(c.args)+len(c.rows))
	e.Uint32(c.Version)
	e.Int64(c.Time)
	for _, field := range [][]byte{c.method, c.by, c.args} {
		e.String(string(field))
	}
	e.Flag(c.question)
	return append(e, c.rows...)
}

func decodeCue(encoded []byte) cue {
	d := codec.Decoder{Rest: encoded}
	return cue{lifecycle.Instant{Version: d.Uint32(), Time: d.Int64()}, d.Bytes(), d.Bytes(), d.Bytes(), d.Flag(), d.All()}
}

// deferred is a queue of the cues that a shadow has yet to follow. Copies share its memory, which is never changed in place.
type deferred struct {
	older       [][]byte
	newer       *cueList
	first, next uint64 // numbers of cues, which put their order in the sum
	sum         table.Sum
}

// A cueList has the newest first.
type cueList struct {
	encoded []byte
	earlier *cueList
}

func (q *deferred) empty() bool { return q.first == q.next }

func (q *deferred) push(encoded []byte, seed uint64) {
	q.newer, q.sum = &cueList{encoded, q.newer}, q.sum.Plus(table.Hash(encoded, seed+q.next))
	q.next++
}

// pop needs the queue not to be empty.
func (q *deferred) pop(seed uint64) []byte {
	if len(q.older) == 0 {
		q.older, q.newer = q.oldestFirst(), nil
	}
	encoded := q.older[0]
	q.older, q.sum = q.older[1:], q.sum.Minus(table.Hash(encoded, seed+q.first))
	if q.first++; q.empty() {
		*q = deferred{}
	}
	return encoded
}

func (q *deferred) oldestFirst() [][]byte {
	all := append(make([][]byte, 0, q.next-q.first), q.older...)
	for l := q.newer; l != nil; l = l.earlier {
		all = append(all, l.encoded)
	}
	slices.Reverse(all[len(q.older):])
	return all
}

func (s *Shadow) postpone(encoded []byte, seed uint64) {
	s.deferred.push(encoded, seed)
	s.Bytes += settings.QuotaBytes(nil, len(encoded))
}
