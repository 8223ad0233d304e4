package diameter

import (
	"encoding/binary"

	"github.com/fiorix/go-diameter/v4/diam/avp"
)

// maxDepth is how deeply the groups that we read may nest.
const maxDepth = 4

// sieve appends to kept those of some encoded AVPs whose attributes were defined, and does the same within groups.
// Most of a real request is of no use here, and decoding an unknown AVP costs more than decoding a known one.
// From an AVP whose length is wrong, everything is kept, so that the decoder reports it.
func sieve(kept, avps []byte, depth int) []byte {
	for len(avps) >= 8 {
		id, header := attributeID{code: binary.BigEndian.Uint32(avps)}, 8
		if avps[4]&avp.Vbit != 0 {
			header = 12
		}
		length := lengthIn(avps[4:])
		if length < header || length > len(avps) {
			break
		}
		if header == 12 {
			id.vendor = binary.BigEndian.Uint32(avps[8:])
		}
		switch kind, wanted := defined[id]; {
		case kind == Grouped && depth < maxDepth:
			start := len(kept)
			kept = sieve(append(kept, avps[:header]...), avps[header:length], depth+1)
			setLength(kept[start+4:], len(kept)-start)
		case wanted:
			kept = append(kept, avps[:length]...)
		}
		kept = append(kept, make([]byte, -len(kept)&3)...)
		avps = avps[min(length+(-length&3), len(avps)):]
	}
	return append(kept, avps...)
}

// lengthIn reads the three bytes of length that follow a message's version, or an AVP's flags.
func lengthIn(word []byte) int { return int(binary.BigEndian.Uint32(word) & 0xffffff) }

func setLength(word []byte, n int) { binary.BigEndian.PutUint32(word, uint32(word[0])<<24|uint32(n)) }
