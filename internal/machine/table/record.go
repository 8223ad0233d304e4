package table

import "encoding/binary"

// The largest key and value that a table holds.
const (
	MaxKey   = 255
	MaxValue = 200 << 10 // an entry at its limit, with its kept rows and its marks of jobs
)

// Record is a value under a key that is not empty, with the number of its layout.
type Record struct {
	Key, Value []byte
	Layout     uint32
}

func checkBounds(key, value []byte) {
	if len(key) == 0 || len(key) > MaxKey || len(value) > MaxValue {
		panic("table: a key or value is out of bounds")
	}
}

// body is a record as it is hashed, logged for undo and written out: four bytes
// of layout, one of key length, three of value length, the key and the value.
type body []byte

const bodyHeader = 8

func appendBody(dst, key, value []byte, layout uint32) []byte {
	dst = binary.LittleEndian.AppendUint64(dst, uint64(layout)|uint64(len(key)|len(value)<<8)<<32)
	return append(append(dst, key...), value...)
}

// These need only the header.
func (b body) layout() uint32 { return binary.LittleEndian.Uint32(b) }
func (b body) keyLen() int    { return int(b[4]) }
func (b body) valueLen() int  { return int(binary.LittleEndian.Uint32(b[4:]) >> 8) }
func (b body) size() int      { return bodyHeader + b.keyLen() + b.valueLen() }

func (b body) key() []byte {
	end := bodyHeader + b.keyLen()
	return b[bodyHeader:end:end]
}

func (b body) record() Record {
	return Record{Key: b.key(), Value: b[bodyHeader+int(b[4]):], Layout: b.layout()}
}
