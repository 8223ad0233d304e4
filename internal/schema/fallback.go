package schema

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
)

// FallbackSection names the custom section in which a module may have a [Fallback], as JSON. Hosts ignore it.
const FallbackSection = "rulebook.fallback"

// A Fallback is what a module asks of the earlier rules that could return after it.
type Fallback struct {
	Layout uint32   `json:"layout"` // the module's own, since rules of no other can return
	Timers []string `json:"timers"` // which they must keep running
	Advice string   `json:"advice"` // for the operator: how to get such rules
}

// ParseFallback checks an encoded Fallback.
func ParseFallback(encoded []byte) (f Fallback, err error) {
	if err = decodeJSON(encoded, &f); err == nil && (f.Layout == 0 || len(f.Timers) == 0 || f.Advice == "") {
		err = errors.New("it needs a layout, some timers and advice")
	}
	return f, err
}

// FallbackIn returns a module's. That of a module with none asks for nothing.
func FallbackIn(module []byte) (Fallback, error) {
	const headerBytes, custom = 8, 0
	name := append([]byte{byte(len(FallbackSection))}, FallbackSection...)
	for rest := module[min(headerBytes, len(module)):]; len(rest) > 0; {
		size, n := binary.Uvarint(rest[1:])
		if n <= 0 || size > uint64(len(rest)-1-n) {
			break // The voters will refuse it.
		}
		if content, named := bytes.CutPrefix(rest[1+n:][:size], name); named && rest[0] == custom {
			return ParseFallback(content)
		}
		rest = rest[1+n:][size:]
	}
	return Fallback{}, nil
}

// Lacking returns the timers that rules would need, to return safely.
func (f Fallback) Lacking(d *Description) []string {
	return slices.DeleteFunc(slices.Clone(f.Timers), func(name string) bool {
		_, has := d.Timer(name)
		return has || d.Layout != f.Layout
	})
}
