package tariff

import "encoding/binary"

// A trace is what stays of a request. See traceOfEvent and traceOfRequest.
type trace struct {
	Name    uint64 // what it is found by
	Detail  uint32 // what a copy has too
	At      uint32 // its date, or if it had none, when it ran
	Undated bool
	Verdict verdict
	// Zoneless is set for a request that had the hint SameZone.
	Zoneless bool
}

// A verdict says what became of the entries of a session's request. It is 0 in an event's trace, and in one from release 1.5.0 or before.
type verdict uint8

const (
	allCharged  verdict = 2
	someRefused verdict = 4
)

// zoneless is the bit for Zoneless, in the byte of the verdict.
const zoneless = 8

// traces are stored as bytes: each one's fields in order, and little-endian. Every command on a busy account loads and stores
// hundreds, and bytes are only copied, where the host would unpack and pack each number of a list.
type traces []byte

const traceSize = 8 + 4 + 4 + 1

func (l traces) count() int   { return int(uint(len(l)) / traceSize) }
func (l traces) any() bool    { return len(l) >= traceSize }
func (l traces) rest() traces { return l[traceSize:] }

// name and date are those of the first.
func (l traces) name() uint64 { return binary.LittleEndian.Uint64(l) }
func (l traces) date() uint32 { return binary.LittleEndian.Uint32(l[12:16]) }

func (l traces) first() trace {
	flags := l[16]
	judged := verdict(flags) & (allCharged | someRefused)
	return trace{l.name(), binary.LittleEndian.Uint32(l[8:12]), l.date(), flags&1 != 0, judged, flags&zoneless != 0}
}

// from skips to the first trace whose name is this one, apart from some bits. Four at a step take half the fuel.
func (l traces) from(name, ignored uint64) traces {
	differs := func(trace []byte) bool { return (binary.LittleEndian.Uint64(trace)^name)&^ignored != 0 }
	for len(l) > 4*traceSize && differs(l) && differs(l[traceSize:]) && differs(l[2*traceSize:]) && differs(l[3*traceSize:]) {
		l = l[4*traceSize:]
	}
	for l.any() && differs(l) {
		l = l.rest()
	}
	return l
}

// judgeLast gives the last trace its verdict, which shares a byte with Undated.
func (l traces) judgeLast(v verdict) { l[len(l)-1] |= byte(v) }

func (l traces) markLastZoneless() { l[len(l)-1] |= zoneless }

func (l traces) with(t trace) traces {
	l = binary.LittleEndian.AppendUint64(l, t.Name)
	l = binary.LittleEndian.AppendUint64(l, uint64(t.At)<<32|uint64(t.Detail))
	if t.Undated {
		return append(l, 1)
	}
	return append(l, 0)
}
