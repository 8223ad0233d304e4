// Raw uses the module interface without the SDK, and passes the host whatever numbers it is given.
package main

import "unsafe"

const description = `{"name":"raw","layout":2,"record":` + record + `,"previous":` + script + `,"methods":[
	{"name":"write","args":` + script + `,"reply":` + record + `},
	{"name":"read","read_only":true,"args":` + script + `,"reply":` + record + `}]}`

const record = `{"kind":"struct","size":48,"fields":[
	{"name":"text","offset":0,"type":{"kind":"string"}},
	{"name":"lists","offset":16,"type":{"kind":"slice","elem":{"kind":"struct","size":24,"fields":[
		{"name":"list","type":{"kind":"slice","elem":{"kind":"int16"}}}]}}},
	{"name":"flag","offset":40,"type":{"kind":"bool"}}]}`

const script = `{"kind":"struct","size":48,"fields":[
	{"name":"steps","offset":0,"type":{"kind":"slice","elem":{"kind":"uint32"}}},
	{"name":"words","offset":24,"type":{"kind":"slice","elem":{"kind":"int64"}}}]}`

// A Script is four numbers for each host call: which one, and its arguments. The number left over is
// the result. Words are memory for them to point at.
type Script struct {
	Steps []uint32
	Words []uint64
}

//go:wasmimport rulebook describe
func describe(text, size, arena, arenaSize uint32)

//go:wasmimport rulebook refuse
func refuse(text, size uint32)

//go:wasmimport rulebook get
func get(key, size uint32) uint32

//go:wasmimport rulebook put
func put(key, size, record uint32)

//go:wasmimport rulebook delete
func remove(key, size uint32)

var arena [2048]uint64

func address[T any](p *T) uint32 { return uint32(uintptr(unsafe.Pointer(p))) }

//go:wasmexport rulebook_level_1
func start() {
	describe(address(unsafe.StringData(description)), uint32(len(description)), address(&arena), uint32(unsafe.Sizeof(arena)))
}

//go:wasmexport rulebook_call
func call(_ uint32, script unsafe.Pointer, _ int64) uint32 { return play((*Script)(script)) }

//go:wasmexport rulebook_convert
func convert(_, _ uint32, script unsafe.Pointer, _ int64) uint32 { return play((*Script)(script)) }

func play(s *Script) uint32 {
	// So that pointers are often good, the numbers from 1000 to 1999 stand for the addresses of the words.
	words := uint64(address(unsafe.SliceData(s.Words)))
	resolve := func(n uint64) uint64 {
		if 1000 <= n && n < 2000 {
			return words + (n-1000)*8
		}
		return n
	}
	for i, word := range s.Words {
		s.Words[i] = resolve(word)
	}
	arg := func(i int) uint32 { return uint32(resolve(uint64(s.Steps[i]))) }
	for ; len(s.Steps) > 4; s.Steps = s.Steps[4:] {
		switch s.Steps[0] {
		case 0:
			describe(arg(1), arg(2), arg(3), 8)
		case 1:
			refuse(arg(1), arg(2))
		case 2:
			remove(arg(1), arg(2))
		case 3:
			put(arg(1), arg(2), arg(3))
		case 4:
			for {
				get(arg(1), arg(2))
			}
		case 6: // It scribbles on the part of the arena that the host has yet to use.
			for i := (uint32(words)-address(&arena))/8 + uint32(cap(s.Words)); int(i) < len(arena); i++ {
				arena[i] = uint64(arg(1))<<32 | uint64(arg(2))
			}
		default:
			put(arg(3), 1, get(arg(1), arg(2))&^1)
		}
	}
	return arg(0)
}

func main() {}
