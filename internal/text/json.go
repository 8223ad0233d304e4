package text

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"unicode/utf8"
)

// CheckJSON says where a text fails to be exactly one JSON value, in which no object gives a name twice.
// Package json would keep only the last of two, and takes names that differ in case for the same.
func CheckJSON(text []byte) error {
	if err := Check(text); err != nil {
		return fmt.Errorf("it %w", err)
	}
	if at, err := syntax(text); err != nil {
		return fmt.Errorf("line %d: %w", lineAt(text, at), err)
	}
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	if err := checkNames(decoder); err != nil {
		return fmt.Errorf("line %d: %w", lineAt(text, decoder.InputOffset()), err)
	}
	return nil
}

// Syntax says why a text is not exactly one JSON value, or returns nil if it is.
func Syntax(text []byte) error {
	_, err := syntax(text)
	return err
}

// syntax names a character that is not ASCII, such as a curly quote, of which package json shows only the first byte.
func syntax(text []byte) (at int64, _ error) {
	bad, ok := errors.AsType[*json.SyntaxError](json.Unmarshal(text, new(json.RawMessage)))
	if !ok {
		return 0, nil
	}
	at = max(bad.Offset-1, 0)
	if r, size := utf8.DecodeRune(text[at:]); size > 1 {
		return at, fmt.Errorf("the character %q (%U) is not JSON", r, r)
	}
	return at, bad
}

func lineAt(text []byte, offset int64) int { return 1 + bytes.Count(text[:offset], []byte("\n")) }

// checkNames reads one well-formed value.
func checkNames(decoder *json.Decoder) error {
	opening, err := decoder.Token()
	if _, nested := opening.(json.Delim); !nested {
		return err
	}
	seen := map[string]bool{}
	for decoder.More() {
		if opening == json.Delim('{') {
			token, _ := decoder.Token() // which is a name, since the text is well formed
			name, _ := token.(string)
			if seen[strings.ToLower(name)] {
				return fmt.Errorf("%q is given twice", name)
			}
			seen[strings.ToLower(name)] = true
		}
		if err := checkNames(decoder); err != nil {
			return err
		}
	}
	_, err = decoder.Token()
	return err
}
