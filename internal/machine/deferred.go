package machine

import (
	"slices"

	"example.com/rulebook/internal/machine/table"
)

// A deferred command is one that a shadow has yet to follow. They make a list, newest first, which is never changed in place.
type deferred struct {
	encoded []byte
	earlier *deferred
	chain   table.Sum // of it and those
}

// A cue is what the proven rules need to follow a command. With no method, it only runs the timers of the key in its args.
type cue struct {
	instant
	method, by, args []byte
}

func (c *cue) encode() []byte {
	e := make(encoder, 0, 32+len(c.method)+len(c.by)+len(c.args))
	e.uint32(c.version)
	e.int64(c.time)
	for _, field := range [][]byte{c.method, c.by, c.args} {
		e.string(string(field))
	}
	return e
}

func decodeCue(encoded []byte) cue {
	d := decoder{rest: encoded}
	return cue{instant{d.uint32(), d.int64()}, d.bytes(), d.bytes(), d.bytes()}
}

func (q *deferred) with(encoded []byte, seed uint64) *deferred {
	return &deferred{encoded, q, table.Hash(encoded, seed+q.sum().Lo)}
}

func (q *deferred) sum() table.Sum {
	if q == nil {
		return table.Sum{}
	}
	return q.chain
}

func (q *deferred) oldestFirst() (all [][]byte) {
	for ; q != nil; q = q.earlier {
		all = append(all, q.encoded)
	}
	slices.Reverse(all)
	return all
}

func (s *shadow) postpone(encoded []byte, seed uint64) {
	s.deferred, s.bytes = s.deferred.with(encoded, seed), s.bytes+quotaBytes(nil, len(encoded))
}
