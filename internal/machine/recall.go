package machine

import (
	"container/list"
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"example.com/rulebook/internal/machine/codec"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/machine/kept"
	"example.com/rulebook/internal/release"
)

const (
	// RecallCalls is how many answers of each sequence a machine remembers at most.
	RecallCalls = 8192
	// What an answer and a sequence take beyond the answers' own bytes.
	answerOverhead, recollectionOverhead = 64, 256
)

// recall holds the latest answers of sequences, whose calls keep no receipts. It is local, and in no digest:
// the log refuses a copy of such a call everywhere, and only what its sender is told differs. From level 5 on, snapshots carry it.
//
// That answer is safe to give once the copy is released, since the running hash then covers the first too.
// No sequence keeps over half of the room. The caller that holds most gives way first, with its sequence that has been idle longest.
type recall struct {
	room, used int // bytes
	byID       map[command.ID]*list.Element
	owners     []*recallOwner
}

type recallOwner struct {
	prefix [kept.OwnerBytes]byte // of its ids
	byUse  list.List             // of *recollection, the latest first
	bytes  int
}

// A recollection is the answers of consecutive calls. Each has its index, its other fields, and a hash of those and of the call.
type recollection struct {
	id      command.ID
	owner   *recallOwner
	last    uint64 // the number of the last call
	answers [][]byte
	bytes   int
}

// note remembers the answer to a call that has just had its turn.
func (c *recall) note(id command.ID, number, fingerprint uint64, r *Receipt) {
	if c.room == 0 {
		return
	}
	const numbers = 48 // bytes, at most
	e := codec.Encoder(binary.LittleEndian.AppendUint64(make([]byte, 0, numbers+len(r.Reason)+len(r.Detail)+len(r.Reply)), r.Index))
	e.Uint64(uint64(r.Version))
	e.Int64(r.Time)
	e.Int64(r.KeptUntil)
	e.Uint64(uint64(r.Outcome))
	e.String(r.Reason)
	e.String(r.Detail)
	e = append(e, r.Reply...)
	c.add(id, number, binary.LittleEndian.AppendUint64(e, xxh3.HashSeed(e, fingerprint+number)))
}

func (c *recall) add(id command.ID, number uint64, answer []byte) {
	element := c.byID[id]
	if element != nil && element.Value.(*recollection).last+1 != number { // it has expired, and begins again
		c.forget(element)
		element = nil
	}
	if element == nil {
		element = c.begin(id)
	}
	q := element.Value.(*recollection)
	q.owner.byUse.MoveToFront(element)
	q.last, q.answers = number, append(q.answers, answer)
	c.count(q, cap(answer)+answerOverhead)
	for len(q.answers) > RecallCalls || q.bytes-recollectionOverhead > c.room/2 {
		c.count(q, -cap(q.answers[0])-answerOverhead)
		q.answers[0], q.answers = nil, q.answers[1:]
	}
	for c.used > c.room {
		c.forget(slices.MaxFunc(c.owners, func(a, b *recallOwner) int { return a.bytes - b.bytes }).byUse.Back())
	}
}

func (c *recall) begin(id command.ID) *list.Element {
	prefix := [kept.OwnerBytes]byte(id[:])
	at := slices.IndexFunc(c.owners, func(o *recallOwner) bool { return o.prefix == prefix })
	if at < 0 {
		at, c.owners = len(c.owners), append(c.owners, &recallOwner{prefix: prefix})
	}
	q := &recollection{id: id, owner: c.owners[at]}
	c.count(q, recollectionOverhead)
	c.byID[id] = q.owner.byUse.PushFront(q)
	return c.byID[id]
}

func (c *recall) count(q *recollection, bytes int) {
	q.bytes, q.owner.bytes, c.used = q.bytes+bytes, q.owner.bytes+bytes, c.used+bytes
}

func (c *recall) forget(element *list.Element) {
	q := element.Value.(*recollection)
	q.owner.byUse.Remove(element)
	delete(c.byID, q.id)
	c.count(q, -q.bytes)
}

// all yields each caller's, beginning with the one that has been idle longest.
func (c *recall) all(yield func(*recollection) bool) {
	for _, owner := range c.owners {
		for element := owner.byUse.Back(); element != nil; element = element.Prev() {
			if !yield(element.Value.(*recollection)) {
				return
			}
		}
	}
}

// recollections returns copies of those that a snapshot carries.
func (m *Machine) recollections() (copies []recollection) {
	for q := range m.recall.all {
		if release.AnswersOutlastSnapshots.At(m.catalog.Level) && m.receipts.Sequence(q.id).Ran > 0 {
			copies = append(copies, recollection{id: q.id, last: q.last, answers: slices.Clone(q.answers)})
		}
	}
	return copies
}

func (q *recollection) encode() []byte {
	var e codec.Encoder
	e.ID(q.id)
	e.Uint64(q.last - uint64(len(q.answers)))
	for _, answer := range q.answers {
		e = appendBlock(e, answer)
	}
	return e
}

// load adds what encode wrote. Each answer is checked when it is asked for.
func (c *recall) load(b []byte) (ok bool) {
	const leastBytes = 16 // an index and a hash
	d := codec.Decoder{Rest: b}
	for id, number := d.ID(), d.Uint64(); len(d.Rest) > 0 && !d.Bad; {
		answer := d.Bytes()
		if d.Require(len(answer) >= leastBytes); !d.Bad && c.room > 0 {
			number++
			c.add(id, number, slices.Clone(answer))
		}
	}
	return !d.Bad
}

// find returns the answer to a call, or nil. Another call with that number fails the hash, and so does spoilt memory.
func (c *recall) find(id command.ID, number, fingerprint uint64) *Receipt {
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
	d := codec.Decoder{Rest: fields[8:]}
	r := &Receipt{
		Index: binary.LittleEndian.Uint64(fields), Version: d.Uint32(), Time: d.Int64(), KeptUntil: d.Int64(),
		Outcome: Outcome(d.Uint64()), Reason: d.String(), Detail: d.String(),
	}
	r.Reply = d.Rest
	return r
}

// rewind forgets the answers after an index.
func (c *recall) rewind(index uint64) {
	for q := range c.all {
		for n := len(q.answers); n > 0 && binary.LittleEndian.Uint64(q.answers[n-1]) > index; n-- {
			c.count(q, -cap(q.answers[n-1])-answerOverhead)
			q.last, q.answers = q.last-1, slices.Delete(q.answers, n-1, n)
		}
	}
}
