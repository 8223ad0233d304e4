package wire

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/klauspost/compress/s2"

	"example.com/rulebook/internal/replica/attest"
	"example.com/rulebook/internal/replica/consensus"
)

// Batch is one entry of the log:
//
//	batch  = format, time, seal index, seal hash, parcel...
//	parcel = boot, number, size, (size, command)...
//	packed = format, a batch compressed with S2
//
// A parcel holds the commands that one replica sent to the leader together.
// Its boot and number tell that replica which receipts its clients wait for.
type Batch struct {
	Time     int64
	Seal     Seal
	Commands [][]byte
	Parcels  []Span
	unpacked []byte
}

// Seal is the last batch that the leader had released, and the hash there. It
// lets a replica that replays the log check itself as it goes.
type Seal struct {
	Index uint64
	Hash  attest.Hash
}

// Span locates a parcel's commands in a batch.
type Span struct {
	Boot, Number uint64
	First, End   int
}

// Parcels carries commands to the leader of one term.
type Parcels struct {
	Term uint64
	Data []byte // one parcel or several, as they will stand in a batch
}

const (
	batchFormat, packedFormat = 1, 2
	mostUnpacked              = 64 << 20
	// mostParcelBytes leaves room for the largest command, and keeps any batch within a packet.
	mostParcelBytes = 2 << 20
)

var errBadBatch = errors.New("a batch is in a format that this binary does not know")

// IsObserverBoot tells an observer's boot, which is even, from a voter's.
func IsObserverBoot(boot uint64) bool { return boot%2 == 0 }

// Alias returns what stands in the log for the boot of a learner, or of an observer, whose number is 0, from level 3 on.
// Every observer reads the log, and one that learned another's boot from it could send parcels that take the places of that
// one's own. A learner is told the voters' boots, and could call any of them its own. An alias is even if its boot is.
func Alias(boot uint64, member int) uint64 {
	hash := sha256.Sum256(append(binary.LittleEndian.AppendUint64(nil, boot), byte(member)))
	return binary.LittleEndian.Uint64(hash[:])<<1 | boot%2
}

// AppendBatchHeader begins a batch. Its parcels follow.
func AppendBatchHeader(dst []byte, time int64, s Seal) []byte {
	dst = binary.LittleEndian.AppendUint64(append(dst, batchFormat), uint64(time))
	return append(binary.AppendUvarint(dst, s.Index), s.Hash[:]...)
}

// Pack compresses a batch into dst.
func Pack(dst, batch []byte) []byte {
	dst = slices.Grow(dst[:0], 1+s2.MaxEncodedLen(len(batch)))
	dst = append(dst, packedFormat)
	return dst[:1+len(s2.Encode(dst[1:cap(dst)], batch))]
}

// AppendParcel takes commands that were each written with AppendSized.
func AppendParcel(dst []byte, boot, number uint64, commands []byte) []byte {
	dst = binary.LittleEndian.AppendUint64(slices.Grow(dst, 24+len(commands)), boot)
	return AppendSized(binary.AppendUvarint(dst, number), commands)
}

// ValidParcels reports whether b holds whole parcels, of commands that are all allowed.
func ValidParcels(b []byte, allowed func(boot uint64, command []byte) bool) bool {
	r := Reader{Rest: b}
	for len(r.Rest) > 0 {
		boot, _, commands := r.Fixed(), r.Number(), Reader{Rest: r.Sized()}
		if len(commands.Rest) == 0 || len(commands.Rest) > mostParcelBytes {
			return false
		}
		for len(commands.Rest) > 0 {
			if !allowed(boot, commands.Sized()) || commands.Failed {
				return false
			}
		}
	}
	return !r.Failed
}

// Stamp returns valid parcels with a stamp before each command. It returns nil if that takes more than
// limit bytes, or makes a parcel too large, as it could for a flood of tiny commands.
func Stamp(parcels, stamp []byte, limit int) (stamped []byte) {
	var body []byte
	for r := (Reader{Rest: parcels}); len(r.Rest) > 0; body = body[:0] {
		boot, number := r.Fixed(), r.Number()
		for commands := (Reader{Rest: r.Sized()}); len(commands.Rest) > 0; {
			command := commands.Sized()
			body = append(append(binary.AppendUvarint(body, uint64(len(stamp)+len(command))), stamp...), command...)
			if len(body) > min(mostParcelBytes, limit-len(stamped)) {
				return nil
			}
		}
		stamped = AppendParcel(stamped, boot, number, body)
	}
	return stamped
}

// Boots returns those that sent the parcels. One may come up more than once.
func (b *Batch) Boots() []uint64 {
	boots := make([]uint64, len(b.Parcels))
	for i, p := range b.Parcels {
		boots[i] = p.Boot
	}
	return slices.Compact(boots)
}

// Parse reads a batch, reusing b's memory. The commands share memory with data,
// or with the next batch that b reads. The entries that consensus adds hold no commands.
func (b *Batch) Parse(data []byte) error {
	*b = Batch{Commands: b.Commands[:0], Parcels: b.Parcels[:0], unpacked: b.unpacked}
	if len(data) == 0 || consensus.IsRoll(data) {
		return nil
	}
	if data[0] == packedFormat {
		size, err := s2.DecodedLen(data[1:])
		if err != nil || size > mostUnpacked {
			return errBadBatch
		}
		if b.unpacked, err = s2.Decode(b.unpacked[:cap(b.unpacked)], data[1:]); err != nil {
			return errBadBatch
		}
		data = b.unpacked
	}
	r := Reader{Rest: data}
	if r.Byte() != batchFormat {
		return errBadBatch
	}
	b.Time, b.Seal.Index = int64(r.Fixed()), r.Number()
	copy(b.Seal.Hash[:], r.Take(16))
	for len(r.Rest) > 0 {
		s := Span{Boot: r.Fixed(), Number: r.Number(), First: len(b.Commands)}
		commands := Reader{Rest: r.Sized()}
		for len(commands.Rest) > 0 {
			b.Commands = append(b.Commands, commands.Sized())
		}
		s.End = len(b.Commands)
		b.Parcels, r.Failed = append(b.Parcels, s), r.Failed || commands.Failed
	}
	if r.Failed {
		return errBadBatch
	}
	return nil
}
