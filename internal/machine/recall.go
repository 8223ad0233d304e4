package machine

import (
	"container/list"
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"
)

const (
	// RecallCalls is how many answers of each sequence a machine remembers at most.
	RecallCalls = 8192
	// What an answer and a sequence take beyond the answers' own bytes.
	answerOverhead, recollectionOverhead = 64, 256
)

// recall holds the latest answers of sequences, whose calls keep no receipts. It is local, and in no digest
// or snapshot: the log refuses a copy of such a call everywhere, and only what its sender is told differs.
//
// That answer is safe to give once the copy is released, since the running hash then covers the first too.
// No sequence keeps over half of the room, and the one that has been idle longest gives way first.
type recall struct {
	room, used int // bytes
	byID       map[ID]*list.Element
	byUse      list.List // of *recollection, the latest first
}

// A recollection is the answers of consecutive calls. Each has its index, its other fields, and a hash of those and of the call.
type recollection struct {
	id      ID
	last    uint64 // the number of the last call
	answers [][]byte
	bytes   int
}

// note remembers the answer to a call that has just had its turn.
func (c *recall) note(id ID, number, fingerprint uint64, r *Receipt) {
	if c.room == 0 {
		return
	}
	element := c.byID[id]
	if element != nil && element.Value.(*recollection).last+1 != number { // it has expired, and begins again
		c.forget(element)
		element = nil
	}
	if element == nil {
		element = c.byUse.PushFront(&recollection{id: id})
		c.byID[id], c.used = element, c.used+recollectionOverhead
	}
	c.byUse.MoveToFront(element)

	const numbers = 48 // bytes, at most
	e := encoder(binary.LittleEndian.AppendUint64(make([]byte, 0, numbers+len(r.Reason)+len(r.Detail)+len(r.Reply)), r.Index))
	e.uint64(uint64(r.Version))
	e.int64(r.Time)
	e.int64(r.KeptUntil)
	e.uint64(uint64(r.Outcome))
	e.string(r.Reason)
	e.string(r.Detail)
	e = append(e, r.Reply...)
	answer := binary.LittleEndian.AppendUint64(e, xxh3.HashSeed(e, fingerprint+number))

	q := element.Value.(*recollection)
	q.last, q.answers = number, append(q.answers, answer)
	c.count(q, cap(answer)+answerOverhead)
	for len(q.answers) > RecallCalls || q.bytes > c.room/2 {
		c.count(q, -cap(q.answers[0])-answerOverhead)
		q.answers[0], q.answers = nil, q.answers[1:]
	}
	for c.used > c.room {
		c.forget(c.byUse.Back())
	}
}

func (c *recall) count(q *recollection, bytes int) { q.bytes, c.used = q.bytes+bytes, c.used+bytes }

func (c *recall) forget(element *list.Element) {
	q := c.byUse.Remove(element).(*recollection)
	delete(c.byID, q.id)
	c.used -= q.bytes + recollectionOverhead
}

// find returns the answer to a call, or nil. Another call with that number fails the hash, and so does spoilt memory.
func (c *recall) find(id ID, number, fingerprint uint64) *Receipt {
	element := c.byID[id]
	if element == nil {
		return nil
	}
	q := element.Value.(*recollection)
	if number > q.last || q.last-number >= uint64(len(q.answers)) {
		return nil
	}
	answer := q.answers[len(q.answers)-1-int(q.last-number)]
	fields, hash := answer[:len(answer)-8], answer[len(answer)-8:]
	if xxh3.HashSeed(fields, fingerprint+number) != binary.LittleEndian.Uint64(hash) {
		return nil
	}
	d := decoder{rest: fields[8:]}
	r := &Receipt{
		Index: binary.LittleEndian.Uint64(fields), Version: d.uint32(), Time: d.int64(), KeptUntil: d.int64(),
		Outcome: Outcome(d.uint64()), Reason: d.string(), Detail: d.string(),
	}
	r.Reply = d.rest
	return r
}

// rewind forgets the answers after an index.
func (c *recall) rewind(index uint64) {
	for element := c.byUse.Front(); element != nil; element = element.Next() {
		q := element.Value.(*recollection)
		for n := len(q.answers); n > 0 && binary.LittleEndian.Uint64(q.answers[n-1]) > index; n-- {
			c.count(q, -cap(q.answers[n-1])-answerOverhead)
			q.last, q.answers = q.last-1, slices.Delete(q.answers, n-1, n)
		}
	}
}
