package meter

import (
	"encoding/binary"
	"slices"
)

// This file guesses which functions a lean module needs in its table. A wrong guess leaves a slot empty, and a call through that traps, which is to quit.

// itabHeader is what comes before the methods in Go's table for an interface.
const itabHeader = 24

// itabMisuse is a message by which to know the function of Go's runtime that finds an itab. A call quits if that has to make one.
const itabMisuse = "internal error - misuse of itab"

func (l *leaner) namesItabMisuse(in instr) bool {
	return in.op == opI64Const && in.value == l.itabMisuse && in.value >= 0
}

// slot reports whether a value looks like the address of a function, which in Go is its slot and 16 bits of zero.
func (l *leaner) slot(value uint64) (slot uint32, ok bool) {
	if uint16(value) != 0 || value == 0 || value>>16 >= uint64(len(l.table)) {
		return 0, false
	}
	slot = uint32(value >> 16)
	return slot, l.table[slot] != noFunction && !l.imported(l.table[slot])
}

// searchImage finds the closures and itabs in the image, and notices those that the image points to.
func (l *leaner) searchImage() {
	l.holders = map[uint64][]uint32{}
	size, first := uint64(len(l.image)), uint64(0) // of a run of functions
	var pointers []uint64
	for at := uint64(0); at < size; at += word {
		value := l.wordAt(at)
		if slot, ok := l.slot(value); ok {
			l.hold(slot, at, first)
		} else if first = at + word; l.isPointer(value) {
			pointers = append(pointers, value)
		}
	}
	for _, pointer := range pointers {
		l.notice(pointer)
	}
}

// hold notes a function at an address, in a run of them that begins at first.
func (l *leaner) hold(slot uint32, at, first uint64) {
	if l.isFinishedInit(first-word) || len(l.holders) > maxTableSize {
		return
	}
	l.holders[at] = append(l.holders[at], slot)
	if itab := first - itabHeader; l.isItab(itab) {
		l.holders[itab] = append(l.holders[itab], slot)
	}
}

// isFinishedInit reports whether an address outside the heap holds the state and the count that come before a package's init functions.
func (l *leaner) isFinishedInit(at uint64) bool {
	const done, most = 2, 100
	return at < uint64(l.pages)*PageSize && uint32(l.wordAt(at)) == done && l.wordAt(at)>>32-1 < most
}

func (l *leaner) wordAt(at uint64) uint64 { return binary.LittleEndian.Uint64(l.image[at:]) }

func (l *leaner) isPointer(value uint64) bool {
	return value != 0 && value < uint64(len(l.image)) && value%word == 0
}

// isItab reports whether an address holds two pointers, as to an interface's type and a concrete one.
func (l *leaner) isItab(at uint64) bool {
	return l.isPointer(at) && l.isPointer(l.wordAt(at)) && l.isPointer(l.wordAt(at+word))
}

// notice fills the slots that a value may lead to.
func (l *leaner) notice(value uint64) {
	slots := l.holders[value]
	if slot, ok := l.slot(value); ok {
		slots = append(slots, slot)
	}
	for _, slot := range slots {
		delete(l.holders, value)
		if g := l.graph(l.table[slot]); g != nil && g.goCall {
			l.number(l.table[slot])
			l.filled = append(l.filled, slot)
		}
	}
}

func (l *leaner) elements() []byte {
	var segments vector
	slices.Sort(l.filled)
	for _, slot := range slices.Compact(l.filled) {
		segments.add().op(0).i32(slot).op(opEnd, 1).u32(l.number(l.table[slot]))
	}
	return segments.bytes()
}
