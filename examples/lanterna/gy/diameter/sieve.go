package diameter

import (
	"encoding/binary"
	"errors"
)

// maxDepth is how deeply the groups that we read may nest.
const maxDepth = 4

var errMalformed = errors.New("an AVP has the wrong length, or is nested too deeply")

// A sieve is the only code that reads a peer's AVPs. It keeps those whose attributes were defined, within groups too,
// since most of a real request is of no use here. Whatever it is given, what it keeps is soundly framed and padded.
type sieve struct {
	kept      []byte
	err       error
	malformed AVP
}

// reject notes the first malformed AVP, by its header and a zero value (RFC 6733, section 7.1.5).
func (s *sieve) reject(v AVP) {
	if s.err != nil {
		return
	}
	header := make(AVP, longHeader)
	copy(header, v)
	header = header[:header.headerLen()]
	if kind := defined[header.id()]; kind == Uint32 || kind == Uint64 {
		header = append(header, make([]byte, kind.size())...)
	}
	s.err, s.malformed = errMalformed, seal(header, 0)
}

func (s *sieve) sift(avps []byte, depth int) {
	for len(avps) > 0 {
		v := AVP(avps)
		if len(v) < shortHeader || v.Len() < v.headerLen() || v.Len() > len(v) {
			s.reject(v) // and nobody can tell where the next would begin
			return
		}
		if kind, wanted := defined[v.id()]; wanted {
			s.keep(v, kind, depth)
		}
		avps = avps[min(padded(v.Len()), len(avps)):]
	}
}

func (s *sieve) keep(v AVP, kind Type, depth int) {
	start := len(s.kept)
	s.kept = append(s.kept, v[:v.headerLen()]...)
	switch {
	case kind == Grouped && depth < maxDepth:
		s.sift(v.Data(), depth+1)
	case kind == Text || kind != Grouped && len(v.Data()) == kind.size():
		s.kept = append(s.kept, v.Data()...)
	default:
		s.reject(v) // and it is kept empty
	}
	s.kept = seal(s.kept, start)
}

// lengthIn reads the three bytes of length that follow a message's version, or an AVP's flags.
func lengthIn(word []byte) int { return int(binary.BigEndian.Uint32(word) & 0xffffff) }

func padded(length int) int { return (length + 3) &^ 3 }

// seal ends the AVP that runs from start to the end of b, with its length and its padding.
func seal(b []byte, start int) []byte {
	length := len(b) - start
	binary.BigEndian.PutUint32(b[start+4:], uint32(b[start+4])<<24|uint32(length))
	return append(b, make([]byte, padded(length)-length)...)
}
