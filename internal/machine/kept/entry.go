package kept

import (
	"encoding/binary"
	"math"

	"google.golang.org/protobuf/encoding/protowire"

	"example.com/rulebook/internal/machine/pages"
	"example.com/rulebook/internal/machine/table"
)

// Receipt is what is kept of a command's answer.
type Receipt struct {
	ID [16]byte
	// Fingerprint tells a resend from another command that reuses the id. Before level 3 its high half is zero.
	Fingerprint   uint64
	Outcome       uint8
	Index         uint64
	Version       uint32
	Time          int64
	Until         int64 // when it expires
	Reason, Reply []byte
}

// An entry is a receipt as it is stored, hashed and written out: the length of
// the rest, the id, the low half of the fingerprint and the outcome; the high half, if the
// outcome is marked wide; then as varints the index, the version, the time left until its bucket ends and the length of the reason;
// then the reason and the reply. In memory it is padded to a whole number of
// units, so its length never lies across pages, and a slot can hold its address.
const (
	unit       = pages.Unit
	fixedBytes = 16 + 4 + 1
	maxEntry   = 1 << 20
	wide       = 0x80
)

// Matches reports whether a command's whole fingerprint agrees with as much as the receipt has kept of its own.
func (r *Receipt) Matches(fingerprint uint64) bool {
	return r.Fingerprint == fingerprint || r.Fingerprint == fingerprint&math.MaxUint32
}

func appendFields(dst []byte, r *Receipt) []byte {
	dst = binary.LittleEndian.AppendUint32(append(dst, r.ID[:]...), uint32(r.Fingerprint))
	if high := uint32(r.Fingerprint >> 32); high == 0 {
		dst = append(dst, r.Outcome)
	} else {
		dst = binary.LittleEndian.AppendUint32(append(dst, r.Outcome|wide), high)
	}
	dst = binary.AppendUvarint(dst, r.Index)
	dst = binary.AppendUvarint(dst, uint64(r.Version))
	dst = binary.AppendUvarint(dst, uint64(r.Until-r.Time))
	dst = binary.AppendUvarint(dst, uint64(len(r.Reason)))
	return append(append(dst, r.Reason...), r.Reply...)
}

// An Entry is a receipt that is ready to be kept: encoded, hashed and placed.
type Entry struct {
	stored []byte
	sum    table.Sum
	until  int64
	bytes  uint32 // that it counts against its quota
	hash   uint32
	shard  uint8
	class  Class
}

// Prepare sets e to the entry for a receipt, whose Until comes from the function of that name. The entry's
// bytes go in the room that take returns. Any goroutine may call it, with a scratch of its own.
func (s *Set) Prepare(e *Entry, r *Receipt, c Class, scratch *[]byte, take func(int) []byte) {
	fields := appendFields((*scratch)[:0], r)
	*scratch = fields
	e.stored = appendStored(take(padded(protowire.SizeBytes(len(fields)))), fields)
	e.hash, e.shard = s.place(r.ID[:])
	t := tallyOf(fields, r.Until, c, s.seed)
	e.sum, e.bytes, e.until, e.class = t.sum, uint32(t.bytes), r.Until, c
}

// Bytes returns the entry as it is stored.
func (e *Entry) Bytes() []byte { return e.stored }

func appendStored(dst, fields []byte) []byte {
	start := len(dst)
	dst = append(binary.AppendUvarint(dst, uint64(len(fields))), fields...)
	size := len(dst) - start
	return append(dst, make([]byte, padded(size)-size)...)
}

func tallyOf(fields []byte, until int64, c Class, seed uint64) tally {
	return tally{table.Hash(fields, seed+uint64(until)+uint64(c)), 1, uint64(len(fields)) + indexBytes}
}

// parseFields reads what appendFields wrote: an entry without its length.
func parseFields(b []byte, end int64) (r Receipt, ok bool) {
	if len(b) < fixedBytes {
		return r, false
	}
	r = Receipt{ID: [16]byte(b), Fingerprint: uint64(binary.LittleEndian.Uint32(b[16:])), Outcome: b[20], Until: end}
	if b = b[fixedBytes:]; r.Outcome&wide != 0 {
		if len(b) < 4 {
			return r, false
		}
		r.Fingerprint, r.Outcome, b = r.Fingerprint|uint64(binary.LittleEndian.Uint32(b))<<32, r.Outcome&^wide, b[4:]
	}
	var numbers [4]uint64
	for i := range numbers {
		v, n := binary.Uvarint(b)
		if n <= 0 {
			return r, false
		}
		numbers[i], b = v, b[n:]
	}
	version, reason := numbers[1], numbers[3]
	if version > math.MaxUint32 || reason > uint64(len(b)) {
		return r, false
	}
	r.Index, r.Version, r.Time = numbers[0], uint32(version), end-int64(numbers[2])
	r.Reason, r.Reply = b[:reason], b[reason:]
	return r, true
}

func padded(n int) int { return (n + unit - 1) &^ (unit - 1) }

// read returns the fields of the entry at a, and the room that the entry takes.
func read(pool *pages.Pool, a pages.Addr, scratch *[]byte) (fields []byte, room int) {
	length, n := binary.Uvarint(pool.Peek(a))
	return pool.Read(a+pages.Addr(n), int(length), scratch), padded(n + int(length))
}

// MaxBytes is the most memory that a set can address. That is less than a pool holds, so its slots keep more of a hash
// than an index asks for, and a look-up rarely has to read the entry of another id.
const MaxBytes = 1 << 40

const (
	unitMask = MaxBytes/unit - 1
	hashMask = ^uint32(unitMask >> 32)
)

func addrOf(s pages.Slot) pages.Addr { return pages.Addr(s&unitMask) * unit }

func hashOf(s pages.Slot) uint32 { return uint32(s>>32) & hashMask }

func slotOf(hash uint32, a pages.Addr) pages.Slot {
	if a >= MaxBytes {
		panic("kept: out of memory: the receipts take over 1 TiB")
	}
	return pages.Slot(hash&hashMask)<<32 | pages.Slot(a/unit)
}
