package sheet

import (
	"bytes"
	"encoding/csv"
	"iter"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"example.com/rulebook/internal/schema"
)

// CSV returns a file from which [Read] makes the same sheet, even after a spreadsheet has opened and saved it.
// To that end, text that would be taken for a formula, a number or a date has an apostrophe before it.
func (s *Sheet) CSV() []byte {
	const byteOrderMark = "\uFEFF" // Without one, Excel takes UTF-8 for something else.
	file := bytes.NewBufferString(byteOrderMark)
	w := csv.NewWriter(file)
	texts := []string{shield(s.KeyColumn)}
	var folded []string
	for _, f := range s.Row.Fields {
		texts = append(texts, shield(f.Name))
		if allText(s.Row) {
			folded = append(folded, fold(f.Name))
		}
	}
	keyField := findHeading(fieldNames(s.Row), s.KeyColumn)
	write := func() {
		if keyField >= 0 {
			texts = slices.Delete(texts, 1+keyField, 2+keyField)
		}
		w.Write(texts) // A buffer takes anything.
	}
	write()
	oneColumn := len(texts) == 1
	for c := range s.sumsFirst() {
		texts = c.cells.appendTexts(append(texts[:0], shield(string(c.key))), c.value)
		for i, f := range s.Row.Fields {
			if f.Type.Kind == schema.String || isLongNumber(texts[1+i]) {
				texts[1+i] = shield(texts[1+i])
			} else if n, _ := splitNumber(texts[1+i]); n.doubtful {
				texts[1+i] += "0"
			}
			if f.Type.Kind == schema.String && allDigits(texts[1+i]) && (slices.Contains(texts[1:1+i], "0") || s.mayEndNumber(i, texts[1+i])) {
				texts[1+i] = "'" + texts[1+i]
			}
		}
		for i, text := range texts {
			mayBeTwoCells := oneColumn && strings.ContainsAny(text, otherSeparators) && !strings.Contains(text, `"`)
			if mayBeHeader := slices.Contains(folded, fold(unshield(text))); mayBeHeader || mayBeTwoCells {
				texts[i] = `="` + unshield(text) + `"`
			}
		}
		write()
	}
	w.Flush()
	if plain := file.Bytes()[len(byteOrderMark):]; utf8.RuneCount(plain) == len(plain) {
		return plain
	}
	return file.Bytes()
}

// mayEndNumber reports whether Read might take the digits in a field for the end of a number before it.
func (s *Sheet) mayEndNumber(field int, digits string) bool {
	return slices.ContainsFunc(s.Row.Fields[:field], func(f schema.Field) bool {
		return f.Type.Kind == schema.Float64 ||
			f.Type.Kind != schema.String && (isThousands(digits) || proseHeading.MatchString(fold(s.Row.Fields[field].Name)))
	})
}

// sumsFirst yields the rows in order, but begins with those that Read would take for a footer.
func (s *Sheet) sumsFirst() iter.Seq[*cursor] {
	return func(yield func(*cursor) bool) {
		for _, sums := range []bool{true, false} {
			for c := newCursor(s); c.key != nil; c.advance() {
				if namesSum(string(c.key)) == sums && !yield(c) {
					return
				}
			}
		}
	}
}

// isLongNumber reports whether a spreadsheet would round a number when it saves it.
func isLongNumber(text string) bool { return len(text) > 11 }

func shield(text string) string {
	if survives := allDigits(text) && text[0] != '0' && !isLongNumber(text); survives || !mistakable(text) {
		return text
	}
	return "'" + text
}

var wordsWithValues = regexp.MustCompile(`(?i)^(true$|false$|(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]*\W*\d)`)

// mistakable reports whether a spreadsheet might take text for something else.
func mistakable(text string) bool {
	first, _ := utf8.DecodeRuneInString(text)
	return text != "" && !unicode.IsLetter(first) || wordsWithValues.MatchString(text)
}

// unshield returns a cell without the space around it, and without either mark by which people keep text as text: '044 or ="044".
func unshield(cell string) string {
	cell = strings.TrimSpace(cell)
	if text, marked := strings.CutPrefix(cell, "'"); marked && mistakable(text) {
		return strings.TrimSpace(text)
	}
	if text, marked := strings.CutPrefix(cell, `="`); marked && text != "" && strings.Index(text, `"`) == len(text)-1 {
		return strings.TrimSpace(text[:len(text)-1])
	}
	return cell
}
