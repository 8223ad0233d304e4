package replay

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
)

// These assemble modules by hand, whose digests do not depend on Go's compiler or on the SDK.

func wasmSized(b []byte) []byte { return append(binary.AppendUvarint(nil, uint64(len(b))), b...) }

func wasmSection(id byte, entries ...[]byte) []byte {
	return append([]byte{id}, wasmSized(append([]byte{byte(len(entries))}, slices.Concat(entries...)...))...)
}

// wasmNumber takes one below 8,192.
func wasmNumber(n int) []byte { return []byte{0x41, byte(n) | 0x80, byte(n >> 7)} }

func wasmBody(code ...[]byte) []byte {
	return wasmSized(slices.Concat([]byte{0}, slices.Concat(code...), []byte{0x0b}))
}

func wasmFunction(name string, index byte) []byte { return append(wasmSized([]byte(name)), 0, index) }

// counterRules keep one number under each key. Every method takes two keys and an amount, and replies with a number.
//
//	add     adds the amount and the fee to the first key
//	move    adds them to the second, and takes the amount from the first, or declines if that has too little
//	chase   adds them to a key that no argument names: the low byte of the first key's number
//	remove  deletes the first key without reading it
//	crash   adds, and traps
//	show    only reads
//	echo    replies with its arguments
//
// The conversion lengthens a number. Unless it is mended, it traps on one in sixteen.
func counterRules(layout, fee int, mended bool) []byte {
	const (
		i32, i64, getLocal, teeLocal, call, ifTrue, void, end, leave, trap = 0x7f, 0x7e, 0x20, 0x22, 0x10, 0x04, 0x40, 0x0b, 0x0f, 0x00
		equal, less, plus, minus, times, and, drop                         = 0x46, 0x48, 0x6a, 0x6b, 0x6c, 0x71, 0x1a
		describe, get, put, remove, raise, answerWith                      = 0, 1, 2, 3, 7, 8 // functions
		reason, nothing, answer                                            = 2, 3000, 3072    // addresses
	)
	const one = `{"kind": "struct", "size": 4, "fields": [{"name": "n", "offset": 0, "type": {"kind": "uint32"}}]}`
	const args = `{"kind": "struct", "size": 40, "fields": [{"name": "key", "offset": 0, "type": {"kind": "string"}},
		{"name": "other", "offset": 16, "type": {"kind": "string"}}, {"name": "n", "offset": 32, "type": {"kind": "uint32"}}]}`
	join, number := slices.Concat[[]byte], wasmNumber
	argument := func(offset byte) []byte { return []byte{getLocal, 1, 0x28, 0, offset} }
	load, store, found := []byte{0x28, 0, 0}, []byte{0x36, 0, 0}, []byte{call, get, 0x41, 0x7e, and}
	key, other, amount := join(argument(0), argument(8)), join(argument(16), argument(24)), argument(32)
	pay := join(amount, number(fee), []byte{plus, call, raise})
	decline := join(number(answer+8), number(reason), store, number(answer+16), number(4), store)
	var described []string
	var dispatch [][]byte
	for i, method := range []struct {
		name string
		code []byte
	}{
		{"add", join(key, pay)},
		{"move", join(other, pay, []byte{drop}, key, number(0), amount, []byte{minus, call, raise, teeLocal, 0},
			load, number(0), []byte{less, ifTrue, void}, decline, []byte{end, getLocal, 0})},
		{"chase", join(key, found, number(1), pay)},
		{"remove", join(key, []byte{call, remove}, number(nothing))},
		{"crash", join(key, pay, []byte{trap})},
		{"show", join(key, found)},
		{"echo", []byte{getLocal, 1}},
	} {
		reply := one
		if method.name == "echo" {
			reply = args
		}
		described = append(described, fmt.Sprintf(`{"name": %q, "read_only": %v, "args": %s, "reply": %s}`, method.name, method.name == "show", args, reply))
		dispatch = append(dispatch, []byte{getLocal, 0}, number(i), []byte{equal, ifTrue, void}, method.code, []byte{call, answerWith, leave, end})
	}
	previous, stuck := "", 15
	if layout > 1 {
		previous = `"previous": ` + one + ","
	}
	if mended {
		stuck = 16
	}
	description := fmt.Appendf(nil, `{"name": "counters", "layout": %d, %s "record": %s, "methods": [%s]}`, layout, previous, one, strings.Join(described, ","))
	imported := func(name string, signature byte) []byte {
		return join(wasmSized([]byte("rulebook")), wasmFunction(name, signature))
	}
	old := join([]byte{getLocal, 2}, load)
	return join([]byte("\x00asm\x01\x00\x00\x00"),
		wasmSection(1, []byte{0x60, 4, i32, i32, i32, i32, 0}, []byte{0x60, 2, i32, i32, 1, i32}, []byte{0x60, 3, i32, i32, i32, 0}, []byte{0x60, 2, i32, i32, 0}, []byte{0x60, 0, 0},
			[]byte{0x60, 3, i32, i32, i64, 1, i32}, []byte{0x60, 4, i32, i32, i32, i64, 1, i32}, []byte{0x60, 3, i32, i32, i32, 1, i32}, []byte{0x60, 1, i32, 1, i32}),
		wasmSection(2, imported("describe", 0), imported("get", 1), imported("put", 2), imported("delete", 3)),
		wasmSection(3, []byte{4}, []byte{5}, []byte{6}, []byte{7}, []byte{8}),
		wasmSection(5, []byte{0, 1}),
		wasmSection(7, wasmFunction("rulebook_level_1", 4), wasmFunction("rulebook_call", 5), wasmFunction("rulebook_convert", 6)),
		wasmSection(10,
			wasmBody(number(0), number(len(description)), number(4096), number(4096), []byte{call, describe}),
			wasmBody(join(dispatch...), []byte{trap}),
			wasmBody(old, number(15), []byte{and}, number(stuck), []byte{equal, ifTrue, void, trap, end, getLocal, 2}, old, number(37), []byte{times}, store, []byte{getLocal, 2}),
			// raise(key, size, amount) returns the record, whose address it keeps in the answer meanwhile.
			wasmBody(number(answer), []byte{getLocal, 0, getLocal, 1}, found, store,
				number(answer), load, number(answer), load, load, []byte{getLocal, 2, plus}, store,
				[]byte{getLocal, 0, getLocal, 1}, number(answer), load, []byte{call, put}, number(answer), load),
			wasmBody(number(answer), []byte{getLocal, 0}, store, number(answer))),
		wasmSection(11, join([]byte{0}, number(0), []byte{end}, wasmSized(description))))
}

func counterArgs(key, other string, amount int) []byte {
	return slices.Concat([]byte{1<<3 | 2}, wasmSized([]byte(key)), []byte{2<<3 | 2}, wasmSized([]byte(other)), binary.AppendUvarint([]byte{3 << 3}, uint64(amount)))
}
