// Package text reads the files that people write.
//
// They are UTF-8, or whatever a byte order mark at their start says, as Windows tools save them.
// Nothing is guessed: any other encoding is refused, with the cause.
package text

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const byteOrderMark = "\uFEFF"

// NewReader returns r as UTF-8 with no mark. Bytes that have no mark pass as they are, for Check to judge.
func NewReader(r io.Reader) io.Reader {
	return transform.NewReader(r, unicode.BOMOverride(transform.Nop))
}

// ReadFile reads a whole file, as NewReader does.
func ReadFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(NewReader(file))
}

// ReadFrom returns what NewReader gives for a file, from an offset in that.
func ReadFrom(file io.ReaderAt, offset int64) (io.Reader, error) {
	marked, err := Marked(file)
	if err != nil {
		return nil, err
	}
	if !marked { // Its text is its bytes, so there is no need to read what comes before.
		return io.NewSectionReader(file, offset, math.MaxInt64-offset), nil
	}
	const piece = 64 << 10
	r := NewReader(bufio.NewReaderSize(io.NewSectionReader(file, 0, math.MaxInt64), piece))
	_, err = io.CopyN(io.Discard, r, offset)
	return r, err
}

// Marked reports whether a file begins with a byte order mark.
func Marked(file io.ReaderAt) (bool, error) {
	encoding, err := Encoding(file)
	return encoding != "", err
}

// Encoding returns "UTF-8" or "UTF-16" if a file begins with that one's mark, and otherwise "".
func Encoding(file io.ReaderAt) (string, error) {
	head := make([]byte, len(byteOrderMark))
	n, err := file.ReadAt(head, 0)
	if err != nil && err != io.EOF {
		return "", err
	}
	return markOf(head[:n]), nil
}

// markOf names the encoding whose mark the bytes begin with, if any.
func markOf(b []byte) string {
	switch {
	case bytes.HasPrefix(b, []byte(byteOrderMark)):
		return "UTF-8"
	case bytes.HasPrefix(b, []byte("\xff\xfe")), bytes.HasPrefix(b, []byte("\xfe\xff")):
		return "UTF-16"
	}
	return ""
}

// Check says why some bytes are not plain UTF-8, or returns nil if they are. Its message follows a name for them.
func Check(b []byte) error {
	const advice = "save it as UTF-8"
	if encoding := markOf(b); encoding != "" {
		return fmt.Errorf("begins with the byte order mark of %s, which editors do not show: %s without one", encoding, advice)
	}
	if err := CheckUncompressed(b); err != nil {
		return err
	}
	if bytes.IndexByte(b, 0) >= 0 {
		return fmt.Errorf("holds zero bytes, as UTF-32 does, or UTF-16 with no byte order mark: %s", advice)
	}
	for rest := b; len(rest) > 0; {
		r, size := utf8.DecodeRune(rest)
		if r == utf8.RuneError && size == 1 {
			return fmt.Errorf("holds the byte %#x, which is not UTF-8, as if its encoding were Windows-1252 or the like: %s", rest[0], advice)
		}
		rest = rest[size:]
	}
	return nil
}

// CheckUncompressed refuses bytes that begin as a file of gzip, zstd, xz or zip does. Its message follows a name for them.
func CheckUncompressed(head []byte) error {
	for _, magic := range []string{"\x1f\x8b", "\x28\xb5\x2f\xfd", "\xfd7zXZ", "PK\x03\x04"} {
		if bytes.HasPrefix(head, []byte(magic)) {
			return errors.New("is compressed, as an .xlsx or .ods file also is: decompress it, or save it as plain text")
		}
	}
	return nil
}

// CheckPairs takes JSON that NewReader gave, which reads half of a surrogate pair as U+FFFD. Its message follows a name for the text.
func CheckPairs(encoding string, json []byte) error {
	if encoding == "UTF-16" && bytes.Contains(json, []byte("\uFFFD")) {
		return errors.New(`holds half of a surrogate pair, or U+FFFD: mend it, or write \ufffd if you mean that`)
	}
	return nil
}
