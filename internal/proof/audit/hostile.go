package main

import (
	"context"
	"encoding/binary"
	"maps"
	"slices"
	"strings"

	"example.com/rulebook/client"
)

// sections are those of a WebAssembly module, by their ids.
type sections map[byte]string

func sized(text string) string { return string(binary.AppendUvarint(nil, uint64(len(text)))) + text }

// tiny returns a module with the right exports and one empty function, but for the changes.
func tiny(changes sections) []byte {
	all := sections{1: "\x01\x60\x00\x00", 3: "\x01\x00", 5: "\x01\x00\x01", 10: "\x01\x02\x00\x0b",
		7: "\x03\x10rulebook_level_1\x00\x00\x0drulebook_call\x00\x00\x06memory\x02\x00"}
	maps.Copy(all, changes)
	code := []byte("\x00asm\x01\x00\x00\x00")
	for _, id := range slices.Sorted(maps.Keys(all)) {
		code = append(append(code, id), sized(all[id])...)
	}
	return code
}

// hostile submits modules that must be refused, and change nothing.
func (a *audit) hostile() {
	const shifted = "\x02\x10rulebook_level_1\x00\x01\x06memory\x02\x00" // the exports, after one import
	modules := map[string][]byte{
		"garbage":          []byte("not a module"),
		"empty":            []byte("\x00asm\x01\x00\x00\x00"),
		"truncated":        a.template[:len(a.template)/2],
		"silent":           tiny(nil),
		"looping start":    tiny(sections{8: "\x00", 10: "\x01\x07\x00\x03\x40\x0c\x00\x0b\x0b"}),
		"recursion":        tiny(sections{10: "\x01\x04\x00\x10\x00\x0b"}),
		"clock":            tiny(sections{2: "\x01\x03env\x05clock\x00\x00", 7: shifted}),
		"files":            tiny(sections{2: "\x01\x16wasi_snapshot_preview1\x09path_open\x00\x00", 7: shifted}),
		"4 GiB of memory":  tiny(sections{5: "\x01\x00\x80\x80\x04"}),
		"4 billion locals": tiny(sections{10: "\x01\x08\x01\xff\xff\xff\xff\x0f\x7e\x0b"}),
		"4 billion types":  tiny(sections{1: "\xff\xff\xff\xff\x0f"}),
		"4 billion slots":  tiny(sections{4: "\x01\x70\x00\xff\xff\xff\xff\x0f"}),
		"4 billion bytes":  tiny(sections{11: "\x01\x01\xff\xff\xff\xff\x0f"}),
		"4 billion labels": tiny(sections{10: "\x01\x0a\x00\x41\x00\x0e\xff\xff\xff\xff\x0f\x0b"}),
		"4 billion names":  tiny(sections{0: "\x04name\x01\x05\xff\xff\xff\xff\x0f"}),
		"deep nesting":     tiny(sections{10: "\x01" + sized("\x00"+strings.Repeat("\x03\x40", 100_000)+strings.Repeat("\x0b", 100_001))}),
		"skipped layout":   a.next(2, "none").code,
		"lower layout":     a.next(-1, "none").code,
		"no conversion":    a.next(1, "bare").code,
	}
	for _, flaw := range []string{"spin", "gorge", "renamed", "writer"} {
		modules[flaw] = a.next(0, flaw).code
	}
	for _, name := range slices.Sorted(maps.Keys(modules)) {
		before := a.active()
		a.did("hostile module")
		ctx, cancel := context.WithTimeout(context.Background(), patience)
		_, err := a.operator.Upgrade(ctx, modules[name], client.UpgradeOptions{}, nil)
		a.say("  %s: %v", name, err)
		if err == nil || ctx.Err() != nil || a.active().Number != before.Number {
			a.fail("hostile", "%s was not refused: %v", name, err)
		}
		a.mustRefuse("hostile", name, err)
		cancel()
	}
	for i, r := range a.replicas {
		if !r.Running() {
			a.fail("hostile", "%s died", roster[i])
		}
	}
	a.upgrade(0)
}
