package storage

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2"
)

// Pebble replays its newest write-ahead file up to the first record that it cannot
// read, and does not say that it stopped early. It takes that for a torn write, even
// if sound records follow in the same block. So we look at the file's end ourselves.
//
// The file is a run of blocks. A record, which is one save, is one or more
// fragments, and no fragment crosses the end of a block:
//
//	checksum (4 bytes), length (2), kind (1), file number (4), synced offset (8), payload
//
// Releases before 1.2.0 reused files, so what follows the last record may be left from another number.
//
// A payload holds bytes that callers chose, which may look like records. So each record begins with
// a stamp, which is drawn when the log is opened and never leaves the disk. Pebble replays nothing of it.
const (
	walSuffix      = ".log"
	walBlockSize   = 32 << 10
	fragmentHeader = 19
	kindAt         = 6
	fileNumberAt   = 7
	trailerSize    = 11                  // what Pebble appends as it closes a file, under the next file number
	stampAt        = fragmentHeader + 12 // after the header of Pebble's batch
	stampSize      = 8
)

// The kinds of fragment.
const (
	wholeRecord = 9 + iota
	recordStart
	recordMiddle
	recordEnd
)

// ending says what follows the last record that Pebble can replay.
type ending int

const (
	// Nothing of this file does.
	endsCleanly ending = iota
	// The remains of one record do. Either a power cut tore it before it was
	// synced, or it was synced and then damaged.
	endsTorn
	// A later record does. Each save is synced before the next begins, so the
	// record that cannot be read had been synced.
	endsDamaged
)

// walFile is a write-ahead file, read whole.
type walFile struct {
	name   string
	number uint32
	data   []byte
}

// newestWAL returns an empty file if there is none.
func newestWAL(dir folder) (w walFile, err error) {
	names, err := dir.list()
	var highest uint64
	for _, name := range names {
		if digits, ok := strings.CutSuffix(name, walSuffix); ok {
			if number, _ := strconv.ParseUint(digits, 10, 64); number > highest {
				w.name, highest = name, number
			}
		}
	}
	if w.name != "" {
		w.number = uint32(highest)
		w.data, err = dir.read(w.name)
	}
	return w, err
}

func (w walFile) ending() ending {
	broken, found := w.replayable(), endsCleanly
	if w.beginsFragment(broken) {
		found = endsTorn
	}
	// The broken fragment's length cannot be trusted, so look for others at every offset.
	number := binary.LittleEndian.AppendUint32(nil, w.number)
	for at := broken + 1; at+fragmentHeader <= len(w.data); at++ {
		skip := bytes.Index(w.data[at+fileNumberAt:], number)
		if skip < 0 {
			break
		}
		at += skip
		switch kind, _ := w.fragment(at); {
		case (kind == wholeRecord || kind == recordStart) && w.stamped(at):
			return endsDamaged
		case kind != 0:
			found = endsTorn
		}
	}
	return found
}

// stamped reports whether the record at an offset has the stamp of the file's first record.
func (w walFile) stamped(at int) bool {
	const end = stampAt + 2 + stampSize // after a kind and a length
	if at+end > len(w.data) || w.data[stampAt] != byte(pebble.InternalKeyKindLogData) || allZero(w.data[stampAt+2:end]) {
		return false
	}
	return bytes.Equal(w.data[stampAt:end], w.data[at+stampAt:at+end])
}

// unfinished reports whether there is a file, and its sound records do not lead to a trailer.
func (w walFile) unfinished() bool {
	end := w.replayable()
	return w.name != "" && (end+trailerSize > len(w.data) || w.numberAt(end) != w.number+1)
}

// replayable returns the offset of the first record that is not all there.
func (w walFile) replayable() (end int) {
	for at := 0; ; {
		kind, next := w.fragment(at)
		if kind == 0 {
			return end
		}
		// Pebble may stop at padding that is not zero. So do we, since no fragment fits there.
		if room := walBlockSize - next%walBlockSize; room < fragmentHeader && allZero(w.data[next:min(next+room, len(w.data))]) {
			next += room
		}
		if at = next; kind == wholeRecord || kind == recordEnd {
			end = at
		}
	}
}

// fragment returns the kind and the end of a sound fragment of this file, or zeros.
func (w walFile) fragment(at int) (kind byte, end int) {
	if end, ok := w.checksOut(at); ok && w.numberAt(at) == w.number {
		return w.data[at+kindAt], end
	}
	return 0, 0
}

// beginsFragment reports whether a fragment of this file, sound or not, begins at an offset.
func (w walFile) beginsFragment(at int) bool {
	rest := w.data[min(at, len(w.data)):]
	if len(rest) < trailerSize {
		return !allZero(rest) // cut short within its header
	}
	// A sector may end before the file number, and the next be lost. Leftovers seldom have so many zeros.
	const halfSector = 256
	begun := !allZero(rest[:fileNumberAt]) && allZero(rest[fileNumberAt:min(halfSector, len(rest))])
	_, ok := w.checksOut(at)
	return ok || begun || w.numberAt(at) == w.number
}

func allZero(b []byte) bool { return bytes.Count(b, []byte{0}) == len(b) }

func (w walFile) numberAt(at int) uint32 { return binary.LittleEndian.Uint32(w.data[at+fileNumberAt:]) }

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// checksOut tests a fragment's checksum with this file's number in place of the one
// that it bears. So a flipped bit in that number is not taken for a reused file's leftovers.
func (w walFile) checksOut(at int) (end int, ok bool) {
	if at+fragmentHeader > len(w.data) {
		return 0, false
	}
	f := w.data[at:]
	size := fragmentHeader + int(binary.LittleEndian.Uint16(f[4:]))
	if kind := f[kindAt]; kind < wholeRecord || kind > recordEnd || size > len(f) {
		return 0, false
	}
	sum := crc32.Checksum(binary.LittleEndian.AppendUint32([]byte{f[kindAt]}, w.number), castagnoli)
	sum = crc32.Update(sum, castagnoli, f[fileNumberAt+4:size])
	masked := (sum>>15 | sum<<17) + 0xa282ead8 // as LevelDB's format has it
	return at + size, masked == binary.LittleEndian.Uint32(f)
}
