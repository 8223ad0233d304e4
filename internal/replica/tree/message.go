package tree

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"time"

	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/cluster"
	"example.com/rulebook/internal/replica/consensus"
)

// Up is all that an observer can say. It has no room for a vote or an attestation.
type Up struct {
	// Parcels are on their way to the leader of Term.
	Term    uint64 `json:"-"`
	Parcels []byte `json:"-"`

	Subscription *Subscription   `json:"plea,omitempty"`
	Leave        bool            `json:"leave,omitempty"`
	Aside        json.RawMessage `json:"aside,omitempty"` // between the replicas themselves
}

// Subscription asks to be fed, or to go on being fed.
type Subscription struct {
	From   cluster.Replica
	Sent   time.Duration // by the sender's clock
	Last   uint64        // the end of its log; 0 if it has none
	Rewind bool          // it has missed what follows Last
	Room   int           // how many levels beneath it the nearest free place is; 0 if there is none
	// Compiling says that it, or one beneath it, is not yet ready for a staged module, or for one that a rollback would run.
	Compiling bool `json:",omitempty"`
	// Largest is the most commands that one client has unanswered, there or beneath it.
	Largest int `json:",omitempty"`
}

// Down is what a replica says to an observer.
type Down struct {
	// History is the one that the sender follows, and that all the rest belongs to.
	History consensus.History `json:"-"`
	// Batches are final, and follow the one at After.
	After   uint64            `json:"-"`
	Batches []consensus.Batch `json:"-"`
	Seal    Seal              `json:"-"`

	Offer *Offer          `json:"offer,omitempty"`
	Aside json.RawMessage `json:"aside,omitempty"`
}

// Seal is a voter's word that a majority attested a hash, by the term Decided.
// Observers pass it on as they got it, and never make one.
type Seal struct {
	Index, Decided uint64
	Hash           [16]byte
}

// Offer answers a Subscription.
type Offer struct {
	Echo time.Duration // the subscription's Sent
	Fed  bool          // if not, it should try Kin
	Kin  []Kin         `json:",omitempty"`
	Stock
}

// Kin is a child of the replica that speaks, with its Subscription.Room.
type Kin struct {
	cluster.Replica
	Room int
}

// Stock is what a replica has for its children.
type Stock struct {
	// Path names the voter at the root, and each observer from there to this replica.
	Path []string
	// Age is how long ago the root was last known to serve.
	Age time.Duration
	// Time is the cluster's.
	Time int64
	// Limit is how many commands each client may have unanswered.
	Limit int
	// Smallest is the voter with the least memory.
	Smallest status.Machine `json:",omitzero"`
	// DisksFull says that the voters admit no calls, for want of room. Those releases leave it out too.
	DisksFull bool `json:",omitempty"`
	// StalledBy is the root's status.Status.StalledBy.
	StalledBy []string `json:",omitempty"`
	// The log is final from Base to Last.
	Base, Last, Snapshot uint64
	// Behind says that the log ends well short of the root's.
	Behind bool `json:",omitempty"`
	// Reluctant asks children to find another parent, at their leisure.
	Reluctant bool `json:",omitempty"`
	// Vacancy is the least depth at which the site has a free place; 0 if unknown.
	Vacancy int `json:",omitempty"`
	// Guest is the observer above that is fed from another site, if there is one.
	Guest *cluster.Replica `json:",omitempty"`
}

// A message is its format, some numbers, its bulk, and then any rare parts as
// JSON, to which binaries of different ages can add.
const format = 1

// An Up may be several times what an honest one takes, and no more. Its receiver may be a voter, and
// three bytes of JSON can take a hundred in memory.
const mostUpBytes, mostUpRare = 8 << 20, 4 << 10

var errOversized = errors.New("a message larger than any that an observer has to send")

var errMalformed = errors.New("a malformed message, or one in a format that this binary does not know")

// Marshal encodes the message.
func (u *Up) Marshal() []byte {
	b := appendNumbers(make([]byte, 0, 16+len(u.Parcels)), format, u.Term, uint64(len(u.Parcels)))
	return appendRare(append(b, u.Parcels...), u, u.Subscription != nil || u.Leave || u.Aside != nil)
}

// ParseUp decodes a message, which shares memory with b.
func ParseUp(b []byte) (u Up, err error) {
	r := newReader(b)
	u.Term, u.Parcels = r.number(), r.take(r.number())
	if len(b) > mostUpBytes || len(r.rest) > mostUpRare {
		return Up{}, errOversized
	}
	err = r.finish(&u)
	return u, err
}

// Marshal encodes the message.
func (d *Down) Marshal() []byte {
	size := 64
	for _, batch := range d.Batches {
		size += 8 + len(batch.Data)
	}
	b := appendNumbers(make([]byte, 0, size), format, d.After, d.Seal.Index, d.Seal.Decided)
	b = appendNumbers(d.History.Append(append(b, d.Seal.Hash[:]...)), uint64(len(d.Batches)))
	for _, batch := range d.Batches {
		b = append(appendNumbers(b, batch.Term, uint64(len(batch.Data))), batch.Data...)
	}
	return appendRare(b, d, d.Offer != nil || d.Aside != nil)
}

// ParseDown decodes a message, which shares memory with b.
func ParseDown(b []byte) (d Down, err error) {
	r := newReader(b)
	d.After, d.Seal.Index, d.Seal.Decided = r.number(), r.number(), r.number()
	copy(d.Seal.Hash[:], r.take(16))
	var sound bool
	d.History, r.rest, sound = consensus.ParseHistory(r.rest)
	r.failed = r.failed || !sound
	for i, count := uint64(1), r.number(); i <= count && !r.failed; i++ {
		at := consensus.Position{Term: r.number(), Index: d.After + i}
		d.Batches = append(d.Batches, consensus.Batch{Position: at, Data: r.take(r.number())})
	}
	err = r.finish(&d)
	return d, err
}

func appendNumbers(dst []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		dst = binary.AppendUvarint(dst, n)
	}
	return dst
}

func appendRare(dst []byte, message any, present bool) []byte {
	if !present {
		return dst
	}
	text, _ := json.Marshal(message) // plain data cannot fail
	return append(dst, text...)
}

type reader struct {
	rest   []byte
	failed bool
}

func newReader(b []byte) *reader {
	r := &reader{rest: b}
	r.failed = r.number() != format
	return r
}

func (r *reader) number() uint64 {
	v, n := binary.Uvarint(r.rest)
	r.rest, r.failed = r.rest[max(n, 0):], r.failed || n <= 0
	return v
}

func (r *reader) take(n uint64) (b []byte) {
	if r.failed = r.failed || n > uint64(len(r.rest)); !r.failed && n > 0 {
		b, r.rest = r.rest[:n:n], r.rest[n:]
	}
	return b
}

func (r *reader) finish(message any) error {
	if r.failed || len(r.rest) > 0 && json.Unmarshal(r.rest, message) != nil {
		return errMalformed
	}
	return nil
}
