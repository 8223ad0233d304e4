package command

import (
	"encoding/binary"
	"iter"

	"example.com/rulebook/internal/machine/codec"
)

// An observer may send calls in any name, and its parent may not yet know that it is revoked. So whoever takes
// a command from an observer stamps it with that observer's name, and the machine refuses it if any stamp
// is revoked. The stamps come before the command, the latest first. Each is this byte, a length and a name.
const stampMark = 0

// AppendStamp appends the stamp of an observer. The command that it passed on must follow.
func AppendStamp(dst []byte, observer string) []byte {
	return append(binary.AppendUvarint(append(dst, stampMark), uint64(len(observer))), observer...)
}

// cutStamp cuts off the first stamp, if a whole one is there.
func cutStamp(b []byte) (observer, rest []byte, found bool) {
	if len(b) == 0 || b[0] != stampMark {
		return nil, b, false
	}
	d := codec.Decoder{Rest: b[1:]}
	if observer = d.Bytes(); d.Bad {
		return nil, b, false
	}
	return observer, d.Rest, true
}

// Stamps yields the names in a command's stamps, the latest first.
func Stamps(encoded []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for observer, rest, found := cutStamp(encoded); found && yield(observer); {
			observer, rest, found = cutStamp(rest)
		}
	}
}

// WithoutStamps returns a command as the replica that took it from its caller sent it.
func WithoutStamps(encoded []byte) []byte {
	for found := len(encoded) > 0 && encoded[0] == stampMark; found; {
		_, encoded, found = cutStamp(encoded)
	}
	return encoded
}

// WithEarliestStamp returns a command without its other stamps.
func WithEarliestStamp(encoded []byte) []byte {
	for {
		_, rest, _ := cutStamp(encoded)
		if _, _, more := cutStamp(rest); !more {
			return encoded
		}
		encoded = rest
	}
}
