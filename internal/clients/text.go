package clients

import (
	"strings"
	"unicode"
)

// width is where generated lines are broken, if they can be.
const width = 120

// wrap breaks text from the rules into lines for a comment, each of whose words has been escaped.
// Whatever does not print, such as a control character or a change of writing direction, becomes U+FFFD.
func wrap(text string, escape func(string) string) (lines []string) {
	const room = width - 20 // for the indent and the comment's marks
	printable := func(r rune) rune {
		if unicode.IsPrint(r) {
			return r
		}
		return unicode.ReplacementChar
	}
	for _, word := range strings.Fields(text) {
		word = escape(strings.Map(printable, word))
		if last := len(lines) - 1; last >= 0 && len(lines[last])+len(word) < room {
			lines[last] += " " + word
		} else {
			lines = append(lines, word)
		}
	}
	return lines
}

// blockComment returns a comment of TypeScript or Java with the end of its line, or nothing if there is no text.
func blockComment(indent string, lines []string) string {
	switch len(lines) {
	case 0:
		return ""
	case 1:
		return indent + "/** " + lines[0] + " */\n"
	}
	return indent + "/**\n" + indent + " * " + strings.Join(lines, "\n"+indent+" * ") + "\n" + indent + " */\n"
}

// A listStyle says how a language breaks a list in brackets that is too long for one line.
type listStyle struct {
	step   string // indents the items
	closed bool   // the last item has a comma too, and the bracket a line of its own
}

// format returns the items between open and end, on one line if they fit.
func (s listStyle) format(indent, open string, items []string, end string) string {
	line := indent + open + strings.Join(items, ", ") + end
	if len(line) <= width || len(items) == 0 {
		return line
	}
	if s.closed {
		end = ",\n" + indent + end
	}
	return indent + open + "\n" + indent + s.step + strings.Join(items, ",\n"+indent+s.step) + end
}
