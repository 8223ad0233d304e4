package schema

import (
	"bytes"
	"encoding/json"
	"errors"
	"iter"
	"strconv"
	"unicode/utf16"
	"unicode/utf8"
)

// The functions in this file take JSON that is known to be well formed.

var errNotText = errors.New("must be UTF-8, with no half of a surrogate pair")

func isNull(value []byte) bool { return value[0] == 'n' }

// Members yields each name of a well-formed JSON object, with its quotes, and its value.
func Members(object []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(name, value []byte) bool) {
		for name, rest := cutValue(object[1:]); len(name) > 0; name, rest = cutValue(rest) {
			var value []byte
			if value, rest = cutValue(rest); !yield(name, value) {
				return
			}
		}
	}
}

// cutValue cuts off the next name or value within a list or an object. At their end it is empty.
func cutValue(text []byte) (value, rest []byte) {
	for len(text) > 0 && (text[0] <= ' ' || text[0] == ',' || text[0] == ':') {
		text = text[1:]
	}
	for i, depth := 0, 0; i < len(text); i++ {
		switch text[i] {
		case '"':
			for i++; text[i] != '"'; i++ {
				if text[i] == '\\' {
					i++
				}
			}
		case '[', '{':
			depth++
		case ']', '}':
			if depth--; depth < 0 {
				return text[:i], text[i:]
			}
		case ' ', '\t', '\r', '\n', ',', ':':
			if depth == 0 {
				return text[:i], text[i:]
			}
		}
	}
	return text, nil
}

// Unquote returns a string's text. It refuses all that encoding/json would replace with U+FFFD, or two names could become one.
func Unquote(quoted []byte) ([]byte, error) {
	if !utf8.Valid(quoted) || hasLoneSurrogate(quoted) {
		return nil, errNotText
	}
	if bytes.IndexByte(quoted, '\\') < 0 {
		return quoted[1 : len(quoted)-1], nil
	}
	var text string
	err := json.Unmarshal(quoted, &text)
	return []byte(text), err
}

func hasLoneSurrogate(quoted []byte) bool {
	const escapeBytes = len(`\ud800`)
	unit := func(text []byte) rune {
		if !bytes.HasPrefix(text, []byte(`\u`)) {
			return 0
		}
		u, _ := strconv.ParseUint(string(text[2:escapeBytes]), 16, 16)
		return rune(u)
	}
	for {
		at := bytes.IndexByte(quoted, '\\')
		if at < 0 {
			return false
		}
		switch escape := quoted[at:]; {
		case !utf16.IsSurrogate(unit(escape)):
			quoted = escape[2:]
		case utf16.DecodeRune(unit(escape), unit(escape[escapeBytes:])) == utf8.RuneError:
			return true
		default:
			quoted = escape[2*escapeBytes:]
		}
	}
}
