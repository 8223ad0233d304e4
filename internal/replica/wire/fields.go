// Package wire holds the formats in which commands travel and are logged.
package wire

import "encoding/binary"

// AppendSized appends b behind its length.
func AppendSized(dst, b []byte) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(b))), b...)
}

// Reader takes fields off the front of a slice. Past the end it yields zeros.
type Reader struct {
	Rest   []byte
	Failed bool
}

// Take reads n bytes.
func (r *Reader) Take(n uint64) []byte {
	if n > uint64(len(r.Rest)) {
		r.Rest, r.Failed = nil, true
		return make([]byte, min(n, 16))
	}
	b := r.Rest[:n:n]
	r.Rest = r.Rest[n:]
	return b
}

// Number reads a varint.
func (r *Reader) Number() uint64 {
	v, n := binary.Uvarint(r.Rest)
	if n <= 0 {
		r.Rest, r.Failed = nil, true
		return 0
	}
	r.Rest = r.Rest[n:]
	return v
}

// Byte reads one byte.
func (r *Reader) Byte() byte { return r.Take(1)[0] }

// Fixed reads a number of eight bytes.
func (r *Reader) Fixed() uint64 { return binary.LittleEndian.Uint64(r.Take(8)) }

// Sized reads what AppendSized wrote.
func (r *Reader) Sized() []byte { return r.Take(r.Number()) }
