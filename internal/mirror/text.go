package mirror

import (
	"bytes"
	"encoding/hex"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"
)

// This file writes the fields of COPY's text format. Each ends in a tab, which endRow turns into a newline.

const hexPrefix = `\x`

// isText reports whether a key is stored as it is. Any other is stored as \x and its bytes in hex, so no two keys are stored alike.
func isText(key []byte) bool {
	return utf8.Valid(key) && bytes.IndexByte(key, 0) < 0 && !bytes.HasPrefix(key, []byte(hexPrefix))
}

// storedText returns a key as the tables have it.
func storedText(key []byte) string {
	if isText(key) {
		return string(key)
	}
	return hexPrefix + hex.EncodeToString(key)
}

func appendText(dst, text []byte) []byte {
	if !isText(text) {
		return append(hex.AppendEncode(append(dst, `\`+hexPrefix...), text), '\t')
	}
	for _, c := range text {
		if i := strings.IndexByte("\\\t\n\r", c); c <= '\\' && i >= 0 {
			dst, c = append(dst, '\\'), `\tnr`[i]
		}
		dst = append(dst, c)
	}
	return append(dst, '\t')
}

func appendTextOrNull(dst, text []byte) []byte {
	if len(text) == 0 {
		return appendNull(dst)
	}
	return appendText(dst, text)
}

// appendJSON gives null for no text. Ours has no control character but in an escape.
func appendJSON(dst, text []byte) []byte {
	if len(text) == 0 {
		return appendNull(dst)
	}
	for {
		before, after, found := bytes.Cut(text, []byte{'\\'})
		if dst, text = append(dst, before...), after; !found {
			return append(dst, '\t')
		}
		dst = append(dst, `\\`...)
	}
}

// A nulSpelling says how a NUL is written in JSON. An index that takes a document apart refuses any that has the exact spelling,
// so one caller could hold the mirror up. The other reads as U+FFFD, and can be undone, since nothing else is escaped in capitals.
type nulSpelling bool

const exactNul, legibleNul nulSpelling = false, true

// The first pair of each keeps an escaped backslash from beginning an escape.
var (
	toLegibleNul = strings.NewReplacer(`\\`, `\\`, `\u0000`, `\uFFFD`)
	toExactNul   = strings.NewReplacer(`\\`, `\\`, `\uFFFD`, `\u0000`)
)

func (n nulSpelling) spell(json []byte) []byte {
	if n == exactNul || !bytes.Contains(json, []byte(`\u0000`)) {
		return json
	}
	return []byte(toLegibleNul.Replace(string(json)))
}

// appendName is for what the rules declare, and our own words. Neither needs an escape.
func appendName(dst []byte, name string) []byte { return append(append(dst, name...), '\t') }

func appendNumber(dst []byte, n int64) []byte { return append(strconv.AppendInt(dst, n, 10), '\t') }

func appendNull(dst []byte) []byte { return append(dst, "\\N\t"...) }

func endRow(dst []byte) []byte {
	dst[len(dst)-1] = '\n'
	return dst
}

// timeOf cuts a logged time down to PostgreSQL's microseconds. Rounding could move it to another day.
func timeOf(logged int64) time.Time { return time.Unix(0, logged).UTC().Truncate(time.Microsecond) }

// literal quotes a string for SQL.
func literal(text string) string { return "'" + strings.ReplaceAll(text, "'", "''") + "'" }
