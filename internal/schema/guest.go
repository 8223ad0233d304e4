package schema

import (
	"encoding/binary"
	"errors"
)

// What the codec's work costs, in fuel. The prices are part of the host level.
const (
	fuelPerValue      = 4
	bytesPerFuel      = 4  // of strings and bytes that are copied
	arenaBytesPerFuel = 16 // of arena, which must be reset afterwards
)

// A decoded slice has room for spareElements more, within spareBytes, and always for one.
const (
	spareElements = 8
	spareBytes    = 512
)

// A guest's own troubles. Any other error from [Guest.Decode] means that the bytes do not fit the type.
var (
	ErrOutOfFuel  = errors.New("out of fuel")
	ErrArenaFull  = errors.New("the arena is full")
	ErrBadPointer = errors.New("an address is outside the guest's memory")
)

// A Guest moves values between the wire and a guest's memory, where they are plain structs.
// It allocates nothing, trusts nothing that it reads, and stops when the fuel runs out.
type Guest struct {
	Memory []byte

	// Decode takes room from the arena, Memory[Next:End], and writes nowhere else.
	// The arena must be zero, and both ends must be multiples of 8.
	Next, End uint32

	Fuel int64 // what is left; negative once it has run out
}

// A step is what the codec needs to know about one field, laid flat so that walking a struct's
// integers follows no pointer.
type step struct {
	limit  uint64
	offset uint32
	tag    tag
	kind   Kind
	*Field
}

func newStep(f *Field) step {
	return step{limit: f.Type.limit, offset: f.Offset, tag: f.tag, kind: f.Type.Kind, Field: f}
}

func (g *Guest) pay(fuel int64) error {
	if g.Fuel -= fuel; g.Fuel < 0 {
		return ErrOutOfFuel
	}
	return nil
}

// take returns the address of size zero bytes in the arena.
func (g *Guest) take(size uint64) (uint32, error) {
	size = (size + 7) &^ 7
	if size > uint64(g.End-g.Next) {
		return 0, ErrArenaFull
	}
	at := g.Next
	g.Next += uint32(size)
	return at, g.pay(int64(size / arenaBytesPerFuel))
}

// span returns the memory of count things of the given size at an address that the guest chose.
func (g *Guest) span(at, count uint64, size uint32) ([]byte, error) {
	total := uint64(len(g.Memory))
	if count == 0 {
		return nil, nil
	}
	if at > total || count > total || count*uint64(size) > total-at {
		return nil, ErrBadPointer
	}
	return g.Memory[at:][:count*uint64(size)], nil
}

// Read returns size bytes at an address that the guest chose, and charges for them.
func (g *Guest) Read(at, size uint64) ([]byte, error) {
	b, err := g.span(at, size, 1)
	if err != nil {
		return nil, err
	}
	return b, g.pay(int64(size / bytesPerFuel))
}

// Write copies b into the arena, and returns its address.
func (g *Guest) Write(b []byte) (uint32, error) { return g.write(b, 0) }

func (g *Guest) write(b []byte, spare int) (uint32, error) {
	at, err := g.take(uint64(len(b) + spare))
	if err != nil {
		return 0, err
	}
	copy(g.Memory[at:], b)
	return at, g.pay(int64(len(b) / bytesPerFuel))
}

var le = binary.LittleEndian

// load returns the wire value of the scalar at the start of memory.
func load(memory []byte, kind Kind) uint64 {
	switch kind {
	case Int64:
		return zigzag(int64(le.Uint64(memory)))
	case Int32:
		return zigzag(int64(int32(le.Uint32(memory))))
	case Int16:
		return zigzag(int64(int16(le.Uint16(memory))))
	case Int8:
		return zigzag(int64(int8(memory[0])))
	case Uint32:
		return uint64(le.Uint32(memory))
	case Uint16:
		return uint64(le.Uint16(memory))
	case Uint8:
		return uint64(memory[0])
	case Bool:
		return uint64(min(memory[0], 1))
	default:
		return le.Uint64(memory)
	}
}

// store sets the scalar at the start of memory to the wire value u.
func store(memory []byte, kind Kind, u uint64) {
	if kind.signed() {
		u = uint64(unzigzag(u))
	}
	switch kind {
	case Int32, Uint32:
		le.PutUint32(memory, uint32(u))
	case Int16, Uint16:
		le.PutUint16(memory, uint16(u))
	case Int8, Uint8, Bool:
		memory[0] = byte(u)
	default:
		le.PutUint64(memory, u)
	}
}
