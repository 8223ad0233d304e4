package storage

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sort"

	"github.com/zeebo/xxh3"

	"example.com/rulebook/internal/replica/consensus"
)

// head describes the whole log. Every save ends with a new one, under the
// highest key of all, so one lookup finds it, and it vouches for every batch
// before it by index and term.
//
// Keys only rise, except when a leader overwrites the tail:
//
//	epoch, index          a batch
//	epoch, last, saves    a head
//
// So Pebble's tables do not overlap, and never need compacting.
type head struct {
	consensus.Saved
	epoch uint64 // counts resets, each of which leaves all earlier keys behind
	saves uint64 // counts saves
}

const (
	batchKeySize = 16
	headKeySize  = 24
	sumSize      = 8
)

func (h *head) batchKey(index uint64) []byte {
	key := binary.BigEndian.AppendUint64(make([]byte, 0, headKeySize), h.epoch)
	return binary.BigEndian.AppendUint64(key, index)
}

func (h *head) key() []byte { return binary.BigEndian.AppendUint64(h.batchKey(h.Last), h.saves) }

// term returns the term of a batch in the log.
func (h *head) term(index uint64) uint64 {
	after := sort.Search(len(h.Terms), func(i int) bool { return h.Terms[i].Index > index })
	if after == 0 {
		return h.Base.Term
	}
	return h.Terms[after-1].Term
}

// The next four methods never modify Terms in place: earlier heads share it.

func (h *head) reset(base consensus.Position) {
	h.epoch++
	h.Base, h.Last, h.Terms = base, base.Index, nil
}

func (h *head) truncate(last uint64) {
	h.Terms = slices.DeleteFunc(slices.Clone(h.Terms), func(p consensus.Position) bool { return p.Index > last })
	h.Last = last
}

func (h *head) extend(p consensus.Position) {
	if n := len(h.Terms); n == 0 || h.Terms[n-1].Term != p.Term {
		h.Terms = append(slices.Clip(h.Terms), p)
	}
	h.Last = p.Index
}

func (h *head) trim(base consensus.Position) {
	var terms []consensus.Position
	if first := base.Index + 1; first <= h.Last {
		terms = append(terms, consensus.Position{Term: h.term(first), Index: first})
		for _, p := range h.Terms {
			if p.Index > first {
				terms = append(terms, p)
			}
		}
	}
	h.Base, h.Terms = base, terms
}

// value encodes what the key does not already say.
func (h *head) value() []byte {
	var blank uint64
	if h.Blank {
		blank = 1
	}
	value := consensus.AppendRolls(h.History.Append(make([]byte, sumSize, 256)), h.Rolls)
	for _, n := range []uint64{h.Term, h.Vote, h.Commit, blank, h.Base.Term, h.Base.Index} {
		value = binary.AppendUvarint(value, n)
	}
	for _, p := range h.Terms {
		value = binary.AppendUvarint(binary.AppendUvarint(value, p.Term), p.Index)
	}
	seal(h.key(), value)
	return value
}

func parseHead(key, value []byte) (head, error) {
	body, ok := unseal(key, value)
	history, body, sound := consensus.ParseHistory(body)
	rolls, body, whole := consensus.ParseRolls(body)
	var n []uint64
	for ok && len(body) > 0 {
		number, size := binary.Uvarint(body)
		n, body, ok = append(n, number), body[max(size, 0):], size > 0
	}
	if !ok || !sound || !whole || len(key) != headKeySize || len(n) < 6 || len(n)%2 != 0 {
		return head{}, fmt.Errorf("the log's last record, %x, is not a sound head", key)
	}
	h := head{epoch: binary.BigEndian.Uint64(key), saves: binary.BigEndian.Uint64(key[batchKeySize:])}
	h.Saved = consensus.Saved{
		HardState: consensus.HardState{Term: n[0], Vote: n[1], Commit: n[2]},
		History:   history,
		Rolls:     rolls,
		Blank:     n[3] != 0,
		Base:      consensus.Position{Term: n[4], Index: n[5]},
		Last:      binary.BigEndian.Uint64(key[8:]),
	}
	for p := range slices.Chunk(n[6:], 2) {
		h.Terms = append(h.Terms, consensus.Position{Term: p[0], Index: p[1]})
	}
	return h, nil
}

// seal fills a value's first bytes with a checksum of its key and the rest.
// Pebble checks its files, but not what waits in its memory.
func seal(key, value []byte) {
	binary.BigEndian.PutUint64(value, xxh3.HashSeed(value[sumSize:], xxh3.Hash(key)))
}

func unseal(key, value []byte) (body []byte, ok bool) {
	if len(value) < sumSize {
		return nil, false
	}
	body = value[sumSize:]
	return body, binary.BigEndian.Uint64(value) == xxh3.HashSeed(body, xxh3.Hash(key))
}
