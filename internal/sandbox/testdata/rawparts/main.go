// Rawparts is ../raw for host level 2: it passes the host's functions for parts whatever numbers it is given.
package main

import "unsafe"

const description = `{"name":"raw","layout":2,"record":` + row + `,"methods":[
	{"name":"write","args":` + script + `,"reply":` + row + `},
	{"name":"read","read_only":true,"args":` + script + `,"reply":` + row + `}],
	"tables":[{"name":"list","layout":1,"parent":"record","row":` + list + `},{"name":"other","layout":2,"row":` + row + `,"previous":` + script + `}],
	"formers":[{"name":"record","layout":1,"row":` + row + `}],
	"timers":[{"name":"timer","table":"record"}],
	"jobs":[{"name":"job","table":"record","args":` + script + `}],
	"events":[{"name":"row","value":` + row + `},{"name":"list","value":` + list + `}],
	"sheets":[{"name":"sheet","row":` + row + `}]}`

const row = `{"kind":"struct","size":24,"fields":[{"name":"text","type":{"kind":"string"}},{"name":"flag","offset":16,"type":{"kind":"bool"}}]}`

const list = `{"kind":"struct","size":24,"fields":[{"name":"rows","type":{"kind":"slice","elem":` + row + `}}]}`

const script = `{"kind":"struct","size":48,"fields":[
	{"name":"steps","offset":0,"type":{"kind":"slice","elem":{"kind":"int64"}}},
	{"name":"words","offset":24,"type":{"kind":"slice","elem":{"kind":"int64"}}}]}`

// A Script is five numbers for each host call: which one, and its arguments. The number left over is the result.
// Words are memory for them to point at.
type Script struct{ Steps, Words []int64 }

//go:wasmimport rulebook describe_parts
func describe(text, size, arena, arenaSize uint32)

//go:wasmimport rulebook get_row
func getRow(key, size, table uint32) uint32

//go:wasmimport rulebook put_row
func putRow(key, size, table, row uint32)

//go:wasmimport rulebook delete_row
func deleteRow(key, size, table uint32)

//go:wasmimport rulebook get_kept
func getKept(key, size, former uint32) uint32

//go:wasmimport rulebook get_timer
func getTimer(key, size, timer uint32) int64

//go:wasmimport rulebook set_timer
func setTimer(key, size, timer uint32, at int64)

//go:wasmimport rulebook emit
func emit(key, size, event, value uint32)

//go:wasmimport rulebook sheet_row
func sheetRow(key, size, sheet uint32) uint32

//go:wasmimport rulebook sheet_longest
func sheetLongest(key, size, sheet uint32) uint32

var arena [2048]uint64

func address[T any](p *T) uint32 { return uint32(uintptr(unsafe.Pointer(p))) }

//go:wasmexport rulebook_level_1
func start() {
	describe(address(unsafe.StringData(description)), uint32(len(description)), address(&arena), uint32(unsafe.Sizeof(arena)))
}

//go:wasmexport rulebook_call
func call(_ uint32, script unsafe.Pointer, _ int64) uint32 { return play((*Script)(script)) }

//go:wasmexport rulebook_step
func step(_, _, _, _ uint32, script unsafe.Pointer, _ int64) uint32 { return play((*Script)(script)) }

func play(s *Script) uint32 {
	// So that pointers are often good, the numbers from 40 to 59 stand for the addresses of the words, and 60 for the host's last answer.
	words, last := int64(address(unsafe.SliceData(s.Words))), int64(0)
	resolve := func(n int64) int64 {
		switch {
		case 40 <= n && n < 60:
			return words + (n-40)*8
		case n == 60:
			return last
		}
		return n
	}
	for i, word := range s.Words {
		s.Words[i] = resolve(word)
	}
	for ; len(s.Steps) > 5; s.Steps = s.Steps[5:] {
		key, size, part, value := uint32(resolve(s.Steps[1])), uint32(s.Steps[2]), uint32(s.Steps[3]), resolve(s.Steps[4])
		switch s.Steps[0] {
		case 0:
			last = int64(getRow(key, size, part) &^ 1)
		case 1:
			putRow(key, size, part, uint32(value))
		case 2:
			deleteRow(key, size, part)
		case 3:
			last = int64(getKept(key, size, part) &^ 1)
		case 4:
			last = getTimer(key, size, part)
		case 5:
			setTimer(key, size, part, value)
		case 6:
			emit(key, size, part, uint32(value))
		case 7:
			last = int64(sheetRow(key, size, part) &^ 1)
		case 8:
			last = int64(sheetLongest(key, size, part) &^ 1)
		case 9: // The lean form quits at this, and the call begins again.
			done := make(chan bool)
			go close(done)
			<-done
		}
	}
	return uint32(resolve(s.Steps[0]))
}

func main() {}
