package sheet

import (
	"errors"
	"fmt"
	"regexp"
	"strings"
	"unicode"
)

var (
	// formattedWhole is a whole number as a spreadsheet shows it: in groups of three or in India's groups of two,
	// perhaps with a fraction of zeros and a currency's sign. Its first submatch is the number without that fraction.
	formattedWhole = regexp.MustCompile(`^\p{Sc}?\p{Zs}?([-+]?(?:[1-9]\d{0,2}(?:[` + groupMarks + `]\d{2,3})*[` + groupMarks + `]\d{3}|0|[1-9]\d*))` +
		`(?:[.,]0+)?\p{Zs}?\p{Sc}?$`)
	plainWhole = regexp.MustCompile(`^[-+]?\d+$`)
	// markedDigits is any key of digits with marks between them, such as 1.5 or 10.0.0.1.
	markedDigits = regexp.MustCompile(`^\d+(?:[` + groupMarks + `]\d+)+$`)
	// errorValue is what a spreadsheet saves for a formula that failed, in any language, or for a cell that is too narrow.
	errorValue = regexp.MustCompile(`^#(?:N/[AD]|NV|[¡¿]?\p{Lu}[\p{Lu}/0_]+[!?]|##+)$`)
	// wideNumber has digits from a keyboard for Chinese or Japanese, which look like those of ASCII.
	wideNumber = regexp.MustCompile(`^[+＋]?\d*[０-９][\d０-９]*$`)
	// formattedID is a long number in a format that no one would type for text. Dots and spaces are left out: addresses and phones have them.
	formattedID = regexp.MustCompile(`^[1-9](?:\d{0,2}(?:,\d{3}){2,}(?:\.0+)?|\d{6,}[.,]0+)$`)
)

// checkText refuses a field of text that a spreadsheet has changed, unless it is marked as text. Its error goes on from the cell.
func checkText(cell, written string) error {
	const advice = "; format the column as text and enter it again, or put ' before it if the text is just that"
	switch {
	case cell == "" || cell[0] != '#' && !allDigits(cell[:1]) || allDigits(cell) || isShielded(written):
		return nil
	case errorValue.MatchString(cell):
		return errors.New("which is a spreadsheet's error" + advice)
	case roundedKey.MatchString(cell):
		return errors.New("so a spreadsheet has rounded it" + advice)
	case formattedID.MatchString(cell):
		return errors.New("so a number format has changed it" + advice)
	}
	return nil
}

// checkKeyFormats refuses a key that a number format may have changed, as from 4477 to 4,477 or 4477.00, since it would match no lookup.
// It passes one that is marked as text, or whose marks also occur in a key that no such format gives.
// It also refuses an error that stands in a key's place, and digits that only look like a lookup's.
func (h *header) checkKeyFormats(lines []line) error {
	var suspects []*line
	meant := map[rune]bool{}
	for i := range lines {
		switch l := &lines[i]; {
		case allDigits(l.key):
		case errorValue.MatchString(l.key) && !isShielded(l.written[h.key]):
			return inRow(l.number, fmt.Errorf("its key is %q, which is a spreadsheet's error; mend the cell, or write '%[1]s if the key is just that", l.key))
		case wideNumber.MatchString(l.key) && !isShielded(l.written[h.key]):
			return inRow(l.number, fmt.Errorf("its key is %q, which has full-width digits; use 0 to 9, or write '%[1]s if the key is just that", l.key))
		case strings.ContainsFunc(l.key, unicode.IsLetter) || plainWhole.MatchString(l.key):
		case formattedWhole.MatchString(l.key):
			suspects = append(suspects, l)
		case markedDigits.MatchString(l.key):
			for _, r := range l.key {
				meant[r] = true
			}
		}
	}
	for _, l := range suspects {
		strange := strings.ContainsFunc(l.key, func(r rune) bool { return !isDigit(r) && !meant[r] })
		if strange && !isShielded(l.written[h.key]) {
			plain := strings.Map(withoutGroupMarks, formattedWhole.FindStringSubmatch(l.key)[1])
			return inRow(l.number, fmt.Errorf("its key is %q, which may be %s in a number format; format the column as text, or write '%s if the key is just that", l.key, plain, l.key))
		}
	}
	return nil
}

func withoutGroupMarks(r rune) rune {
	if strings.ContainsRune(groupMarks, r) {
		return -1
	}
	return r
}

// isShielded reports whether a cell, as it was written, begins with one of the marks that keep text as text.
func isShielded(written string) bool {
	text := strings.TrimLeftFunc(written, func(r rune) bool { return r == '"' || unicode.IsSpace(r) })
	return strings.HasPrefix(text, "'") || strings.HasPrefix(text, "=")
}
