package storage

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"unsafe"

	"github.com/klauspost/compress/s2"

	"example.com/rulebook/internal/machine/pages"
)

// Records are short and come in the order of their hashes, so what repeats among them is not phrases from nearby, but
// a stock of words: constants, names and runs of digits. A lexicon holds those, and replaces each with a code of two bytes.
// Looking up a word takes no branch, so that is much quicker than s2's search. See journal/a-cheaper-snapshot.md.
//
// A block is coded in two passes. The first takes it as words of eight bytes, and the second takes what that leaves as words of four.
// Each pass makes groups of 64 words. For each group it writes 64 bits that say which words it knows, and then their codes.
//
//	coded block = 0, codedBlock, its length, the lengths of the first pass's output and of what that left, the length of the second's output,
//	              the two outputs, what the second left
//	lexicon     = 0, lexiconBlock, its long words and its short words in s2
//
// No block of s2 begins with 0. A lexicon holds for the blocks after it, up to the next one. Numbers are little-endian.
type lexicon struct {
	long  [codes]uint64 // only the first longCodes
	short [codes]uint32
}

const (
	codedBlock, lexiconBlock = 1, 2

	longBits, shortBits = 14, 16 // together they fit in a core's second cache
	longCodes, codes    = 1 << longBits, 1 << shortBits

	group       = 64
	codedHeader = 2 + 4*4
)

type word interface{ uint32 | uint64 }

const scatter = 0x9e3779b97f4a7c15

func codeOf[W word](w W) uint16 {
	if unsafe.Sizeof(w) == 8 {
		return uint16(uint64(w) * scatter >> (64 - longBits))
	}
	return uint16(uint32(w) * (scatter>>32 | 1) >> (32 - shortBits))
}

// recast gives the same memory another type. Every processor that Rulebook runs on is little-endian.
func recast[To, From byte | uint16 | word](s []From) []To {
	if len(s) == 0 {
		return nil
	}
	return unsafe.Slice((*To)(unsafe.Pointer(&s[0])), uintptr(len(s))*unsafe.Sizeof(From(0))/unsafe.Sizeof(To(0)))
}

// learn returns the lexicon for bytes that are like a sample.
func learn(sample []byte) *lexicon {
	l := new(lexicon)
	elect(&l.long, sample)
	elect(&l.short, sample)
	return l
}

// elect gives each code to the commonest of its words, or nearly so. It finds those by a majority vote, in more slots than there are codes.
func elect[W word](words *[codes]W, sample []byte) {
	const slotBits = 17
	type candidate struct {
		word W
		lead int32
	}
	slots := make([]candidate, 1<<slotBits)
	for ; len(sample) >= 8; sample = sample[1:] {
		w := W(binary.LittleEndian.Uint64(sample))
		switch c := &slots[uint64(w)*scatter>>(64-slotBits)]; {
		case c.word == w:
			c.lead++
		case c.lead == 0:
			*c = candidate{w, 1}
		default:
			c.lead--
		}
	}
	leads := make([]int32, codes)
	for _, c := range slots {
		if code := codeOf(c.word); c.lead > leads[code] {
			words[code], leads[code] = c.word, c.lead
		}
	}
}

func (l *lexicon) appendTo(dst []byte) []byte {
	words := slices.Concat(recast[byte](l.long[:longCodes]), recast[byte](l.short[:]))
	return append(append(dst, 0, lexiconBlock), s2.Encode(nil, words)...)
}

func parseLexicon(payload []byte) (*lexicon, error) {
	words, err := expandS2(nil, payload[2:])
	if err != nil || len(words) != 8*longCodes+4*codes {
		return nil, damaged("the snapshot has an unreadable lexicon")
	}
	l := new(lexicon)
	copy(recast[byte](l.short[:]), words[copy(recast[byte](l.long[:longCodes]), words):])
	return l, nil
}

// kindOf returns that of a block, or 0 if it is in s2.
func kindOf(payload []byte) byte {
	if len(payload) < 2 || payload[0] != 0 {
		return 0
	}
	return payload[1]
}

// code appends a coded block, which may be a little longer than the plain one.
func (l *lexicon) code(dst, plain []byte, scratch *[]byte) []byte {
	*scratch = slices.Grow((*scratch)[:0], len(plain))[:len(plain)]
	start := len(dst)
	dst = slices.Grow(dst, codedHeader+len(plain)+len(plain)/16)[:start+codedHeader]
	pages.WillRead(l.long[:longCodes])
	dst, left := split(&l.long, dst, *scratch, plain)
	middle := len(dst)
	pages.WillRead(l.short[:])
	dst, rest := split(&l.short, dst, left, left)
	header := append(dst[start:start], 0, codedBlock)
	for _, n := range [...]int{len(plain), middle - start - codedHeader, len(left), len(dst) - middle} {
		header = binary.LittleEndian.AppendUint32(header, uint32(n))
	}
	return append(dst, rest...)
}

// split is one pass. It appends to dst, and puts the bytes that it leaves in room, which may be src itself.
func split[W word](words *[codes]W, dst, room, src []byte) (coded, left []byte) {
	size, n := int(unsafe.Sizeof(W(0))), 0
	var found [group]uint16
	for ; len(src) >= group*size; src = src[group*size:] {
		known := splitQuickly(words, (*[group]W)(recast[W](src)), &found, (*[group]W)(recast[W](room[n:])))
		count := bits.OnesCount64(known)
		dst = append(binary.LittleEndian.AppendUint64(dst, known), recast[byte](found[:count])...)
		n += (group - count) * size
	}
	return dst, room[:n+copy(room[n:], src)]
}

// splitGroup writes each word both ways, and moves on in only one. It is kept apart so that all it needs stays in registers.
//
//go:noinline
func splitGroup[W word](words *[codes]W, src *[group]W, found *[group]uint16, left *[group]W) (known uint64) {
	_, _, _, _ = words[0], src[0], found[0], left[0]
	var count uint64
	for i := range uint64(group) {
		w := src[i]
		code := codeOf(w)
		found[count%group], left[(i-count)%group] = code, w
		var hit uint64
		if words[code] == w {
			hit = 1
		}
		count, known = count+hit, known+known+hit
	}
	return bits.Reverse64(known)
}

// expand decodes a block into a buffer's memory. The lexicon may be nil, if the file had none.
func (l *lexicon) expand(buffer, payload []byte) ([]byte, error) {
	if l != nil && len(payload) >= codedHeader {
		number := func(i int) int { return int(binary.LittleEndian.Uint32(payload[2+4*i:])) }
		size, first, left, second, body := number(0), number(1), number(2), number(3), payload[codedHeader:]
		if size <= blockSize && left <= size && first+second <= len(body) {
			plain := slices.Grow(buffer[:0], size)[:size]
			pages.WillRead(l.short[:])
			pages.WillRead(l.long[:longCodes])
			if end := plain[size-left:]; join(&l.short, end, body[first:first+second], body[first+second:]) && join(&l.long, plain, body[:first], end) {
				return plain, nil
			}
		}
	}
	return nil, damaged("the snapshot has an unreadable block")
}

// join undoes split, and reports whether the lengths agreed. What was left may lie at the end of dst.
func join[W word](words *[codes]W, dst, coded, left []byte) bool {
	size := int(unsafe.Sizeof(W(0)))
	for ; len(dst) >= group*size; dst = dst[group*size:] {
		if len(coded) < 8 {
			return false
		}
		known := binary.LittleEndian.Uint64(coded)
		count := bits.OnesCount64(known)
		end, taken := 8+2*count, (group-count)*size
		if len(coded) < end || len(left) < taken {
			return false
		}
		joinGroup(words, (*[group]W)(recast[W](dst)), recast[uint16](coded[8:end]), recast[W](left[:taken]), known)
		coded, left = coded[end:], left[taken:]
	}
	copy(dst, left)
	return len(coded) == 0 && len(left) == len(dst)
}

//go:noinline
func joinGroup[W word](words *[codes]W, dst *[group]W, found []uint16, left []W, known uint64) {
	_, _ = words[0], dst[0]
	unknown := ^known
	for _, w := range left { // first, since the others may take their places
		dst[bits.TrailingZeros64(unknown)%group], unknown = w, unknown&(unknown-1)
	}
	for _, code := range found {
		dst[bits.TrailingZeros64(known)%group], known = words[code], known&(known-1)
	}
}

const (
	sampleBytes = 1 << 20
	// Trials are so many bytes apart, or a quarter of all so far. A small state has none, since a lexicon takes up to 384 KiB.
	leastBetweenTrials = 16 << 20
)

// A chooser follows a state's bytes, and now and then tries whether a lexicon suits them. Some do not: s2 does
// better on receipts, which are like their neighbours, and on long runs.
type chooser struct {
	lexicon *lexicon // nil while s2 is better
	seen    int
	triedAt int
	sample  []byte
}

func (c *chooser) follow(plain []byte) {
	if c.seen += len(plain); c.seen-c.triedAt < max(leastBetweenTrials, c.triedAt/4) {
		return
	}
	if plain = plain[:min(len(plain), blockSize)]; len(c.sample) < sampleBytes {
		c.sample = append(c.sample, plain...)
		return
	}
	// For its speed a lexicon may cost a twentieth more than s2, but it must save that much too.
	most := min(len(s2.Encode(nil, plain))*21/20, len(plain)*19/20)
	suits := func(l *lexicon) bool { return l != nil && len(l.code(nil, plain, new([]byte))) <= most }
	if !suits(c.lexicon) {
		if c.lexicon = learn(c.sample); !suits(c.lexicon) {
			c.lexicon = nil
		}
	}
	c.sample, c.triedAt = c.sample[:0], c.seen
}
