package schema

import (
	"bytes"
	"math"
	"unicode/utf8"
)

// flatFields is the most fields that flatFromJSON deals with.
const flatFields = 16

// flatFromJSON is a short way through FromJSON for the usual arguments: one object whose values are
// whole numbers, booleans and strings without escapes. It allocates nothing. It reports false for all
// else, errors too, and otherwise appends just what the long way would.
func (t *Type) flatFromJSON(dst, text []byte) ([]byte, bool) {
	var values [flatFields][]byte // as they stand in the text
	text, ok := cutByte(text, '{')
	for more := true; ok && more; text, more = cutByte(text, ',') {
		var name, value []byte
		name, text = cutToken(text)
		text, ok = cutByte(text, ':')
		value, text = cutToken(text)
		i := min(len(t.Fields), flatFields) - 1
		for i >= 0 && !(len(name) > 2 && name[0] == '"' && t.Fields[i].Name == string(name[1:len(name)-1])) {
			i--
		}
		if ok = ok && i >= 0 && len(value) > 0 && values[i] == nil; ok {
			values[i] = value
		}
	}
	if rest, closed := cutByte(text, '}'); !ok || !closed || len(skipSpace(rest)) > 0 {
		return nil, false
	}
	for i := range t.Fields {
		if i < flatFields && values[i] != nil {
			dst, ok = t.Fields[i].appendFlat(dst, values[i])
		} else {
			ok = !t.Fields[i].Required
		}
		if !ok {
			return nil, false
		}
	}
	return dst, true
}

func (f *Field) appendFlat(dst, value []byte) (_ []byte, ok bool) {
	quoted := value[0] == '"'
	if quoted {
		value = value[1 : len(value)-1]
	}
	var u uint64
	switch t := f.Type; {
	case t.Kind == String && quoted:
		if len(value) > 0 {
			dst = f.tag.openChunk(dst)
			dst = closeChunk(append(dst, value...), len(dst))
		}
		return dst, utf8.Valid(value)
	case t.Kind == Bool && !quoted:
		u, ok = boolScalar(string(value) == "true"), string(value) == "true" || string(value) == "false"
	case t.Kind.unsigned():
		u, ok = parseDigits(value)
	case t.Kind.signed():
		digits, negative := bytes.CutPrefix(value, []byte("-"))
		if u, ok = parseDigits(digits); negative {
			u = -u
		}
		u = zigzag(int64(u))
	}
	if ok = ok && u <= f.Type.limit; ok && u != 0 {
		dst = f.Type.appendScalar(f.tag.append(dst), u)
	}
	return dst, ok
}

// parseDigits reads a number as JSON writes it, if it fits an int64.
func parseDigits(digits []byte) (u uint64, ok bool) {
	for _, c := range digits {
		if c < '0' || c > '9' {
			return 0, false
		}
		u = 10*u + uint64(c-'0')
	}
	return u, len(digits) == 1 || len(digits) > 1 && len(digits) <= 19 && digits[0] != '0' && u <= math.MaxInt64
}

func skipSpace(text []byte) []byte {
	for len(text) > 0 && (text[0] == ' ' || text[0] == '\n' || text[0] == '\t' || text[0] == '\r') {
		text = text[1:]
	}
	return text
}

func cutByte(text []byte, c byte) (rest []byte, found bool) {
	if text = skipSpace(text); len(text) > 0 && text[0] == c {
		return text[1:], true
	}
	return text, false
}

// cutToken cuts off a string without escapes, with its quotes, or else a run of small letters, digits and minus signs.
func cutToken(text []byte) (token, rest []byte) {
	text, n := skipSpace(text), 0
	if len(text) > 0 && text[0] == '"' {
		for n = 1; n < len(text) && text[n] >= ' ' && text[n] != '\\'; n++ {
			if text[n] == '"' {
				return text[:n+1], text[n+1:]
			}
		}
		return nil, text
	}
	for n < len(text) && (text[n] == '-' || '0' <= text[n] && text[n] <= '9' || 'a' <= text[n] && text[n] <= 'z') {
		n++
	}
	return text[:n], text[n:]
}
