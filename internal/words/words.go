// Package words writes numbers and names for people, in the same way in every message.
package words

import (
	"fmt"
	"math/big"
)

// Count writes a number with a comma between its thousands.
func Count[N int | int64 | uint64 | *big.Int](n N) string {
	digits := fmt.Sprint(n)
	for at := len(digits) - 3; at > 0 && isDigit(digits[at-1]); at -= 3 {
		digits = digits[:at] + "," + digits[at:]
	}
	return digits
}

func isDigit(c byte) bool { return '0' <= c && c <= '9' }

// Counted writes a number of things.
func Counted[N int | uint64](n N, thing string) string {
	if n != 1 {
		thing += "s"
	}
	return Count(n) + " " + thing
}

// Signed writes a change in an amount. Nil is no change.
func Signed(n *big.Int) string {
	switch {
	case n == nil:
		return "0"
	case n.Sign() > 0:
		return "+" + Count(n)
	}
	return Count(n)
}

// Title names a version of the rules, which need have no label.
func Title(name, label string) string {
	if label == "" {
		return name
	}
	return name + " " + label
}
