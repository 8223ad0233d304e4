package sheet

import (
	"errors"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"

	"example.com/rulebook/internal/schema"
)

// A number is a cell, taken apart. Its whole part is without the marks between its thousands.
type number struct {
	sign, whole, fraction, exponent string

	mark     rune // before the fraction; 0 if there is none
	doubtful bool // that mark might stand between thousands, as in 1,234
}

const groupMarks = ",. '’\u00a0\u202f"

// A whole part is taken as grouped only if it cannot be read otherwise.
var numberForm = regexp.MustCompile(`^([-+−]?)(\d*|[1-9]\d{0,2}(?:[` + groupMarks + `]\d{3})+?)(?:([.,])(\d+))?([eE][-+]?\d+)?$`)

func isDigit(r rune) bool { return '0' <= r && r <= '9' }

func allDigits(text string) bool { return text != "" && strings.TrimLeftFunc(text, isDigit) == "" }

func splitNumber(text string) (n number, ok bool) {
	if allDigits(text) {
		return number{whole: text}, true
	}
	parts := numberForm.FindStringSubmatch(text)
	if parts == nil || parts[2]+parts[4] == "" {
		return n, false
	}
	n = number{whole: parts[2], fraction: parts[4], exponent: parts[5]}
	if parts[1] != "" && parts[1] != "+" {
		n.sign = "-"
	}
	if parts[3] != "" {
		n.mark = rune(parts[3][0])
	}
	groups := []rune(strings.TrimLeftFunc(n.whole, isDigit))
	if len(groups) == 0 {
		n.doubtful = len(n.fraction) == 3 && 1 <= len(n.whole) && len(n.whole) <= 3 && n.whole[0] != '0' && n.exponent == ""
		return n, true
	}
	n.whole = strings.ReplaceAll(n.whole, string(groups[0]), "")
	if n.mark == groups[0] && len(n.fraction) == 3 { // as in 1,234,567
		n.whole, n.fraction, n.mark = n.whole+n.fraction, "", 0
	}
	return n, allDigits(n.whole) && n.mark != groups[0]
}

func (n number) errDoubtful() error {
	return fmt.Errorf("may be in thousands or have a fraction: write %s%s or %[1]s%[3]c%[2]s0", n.sign+n.whole, n.fraction, n.mark)
}

// float takes a doubtful mark for a decimal one only if it is that of the file.
func (n number) float(fileMark rune) (bits uint64, err error) {
	if n.doubtful && n.mark != fileMark {
		return 0, n.errDoubtful()
	}
	f, err := strconv.ParseFloat(n.sign+n.whole+"."+n.fraction+n.exponent, 64)
	if err != nil {
		return 0, errors.New("is too large for a float64")
	}
	if f == 0 { // of either sign
		return 0, nil
	}
	return math.Float64bits(f), nil
}

func (n number) integer(t *schema.Type) (bits uint64, err error) {
	switch {
	case n.doubtful:
		return 0, fmt.Errorf("may be in thousands or have a fraction: write a whole number with only its digits, such as %s", n.sign+n.whole+n.fraction)
	case n.exponent != "":
		return 0, errors.New("may have lost digits: format the column as a number, and write them all")
	case strings.Trim(n.fraction, "0") != "":
		return 0, fmt.Errorf("has a fraction, and the rules need a whole number (%v): write it in their unit, such as cents", t)
	case signed(t.Kind):
		var i int64
		i, err = strconv.ParseInt(n.sign+"0"+n.whole, 10, int(8*t.Size))
		bits = uint64(i)
	default:
		bits, err = strconv.ParseUint(n.sign+"0"+n.whole, 10, int(8*t.Size))
	}
	if err != nil {
		return 0, fmt.Errorf("is outside the range of %v", t)
	}
	return bits, nil
}
