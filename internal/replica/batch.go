package replica

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/klauspost/compress/s2"

	"example.com/rulebook/internal/replica/attest"
)

// A batch is one entry of the log:
//
//	batch  = format, time, seal index, seal hash, parcel...
//	parcel = boot, number, size, (size, command)...
//	packed = format, a batch compressed with S2
//
// A parcel holds the commands that one replica sent to the leader together.
// Its boot and number tell that replica which receipts its clients wait for.
type batch struct {
	time     int64
	seal     seal
	commands [][]byte
	parcels  []span
	unpacked []byte
}

// seal is the last batch that the leader had released, and the hash there. It
// lets a replica that replays the log check itself as it goes.
type seal struct {
	index uint64
	hash  attest.Hash
}

// span locates a parcel's commands in a batch.
type span struct {
	boot, number uint64
	first, end   int
}

const (
	batchFormat, packedFormat = 1, 2
	mostUnpacked              = 64 << 20
	// mostParcelBytes leaves room for the largest command, and keeps any batch within a packet.
	mostParcelBytes = 2 << 20
)

var errBadBatch = errors.New("a batch is in a format that this binary does not know")

func appendBatchHeader(dst []byte, time int64, s seal) []byte {
	dst = binary.LittleEndian.AppendUint64(append(dst, batchFormat), uint64(time))
	return append(binary.AppendUvarint(dst, s.index), s.hash[:]...)
}

// pack compresses a batch into dst.
func pack(dst, batch []byte) []byte {
	dst = slices.Grow(dst[:0], 1+s2.MaxEncodedLen(len(batch)))
	dst = append(dst, packedFormat)
	return dst[:1+len(s2.Encode(dst[1:cap(dst)], batch))]
}

func appendParcel(dst []byte, boot, number uint64, commands []byte) []byte {
	dst = binary.LittleEndian.AppendUint64(slices.Grow(dst, 24+len(commands)), boot)
	return appendSized(binary.AppendUvarint(dst, number), commands)
}

// validParcels reports whether b holds whole parcels, of commands that are all allowed.
func validParcels(b []byte, allowed func(boot uint64, command []byte) bool) bool {
	r := reader{rest: b}
	for len(r.rest) > 0 {
		boot, _, commands := r.fixed(), r.number(), reader{rest: r.sized()}
		if len(commands.rest) == 0 || len(commands.rest) > mostParcelBytes {
			return false
		}
		for len(commands.rest) > 0 {
			if !allowed(boot, commands.sized()) || commands.failed {
				return false
			}
		}
	}
	return !r.failed
}

func anyCommand(uint64, []byte) bool { return true }

// parse reads a batch, reusing b's memory. The commands share memory with data,
// or with the next batch that b reads.
func (b *batch) parse(data []byte) error {
	*b = batch{commands: b.commands[:0], parcels: b.parcels[:0], unpacked: b.unpacked}
	if len(data) == 0 {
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
	r := reader{rest: data}
	if r.byte() != batchFormat {
		return errBadBatch
	}
	b.time, b.seal.index = int64(r.fixed()), r.number()
	copy(b.seal.hash[:], r.take(16))
	for len(r.rest) > 0 {
		s := span{boot: r.fixed(), number: r.number(), first: len(b.commands)}
		commands := reader{rest: r.sized()}
		for len(commands.rest) > 0 {
			b.commands = append(b.commands, commands.sized())
		}
		s.end = len(b.commands)
		b.parcels, r.failed = append(b.parcels, s), r.failed || commands.failed
	}
	if r.failed {
		return errBadBatch
	}
	return nil
}
