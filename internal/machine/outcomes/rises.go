package outcomes

import (
	"strings"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine/codec"
)

// Rises are the terms on which a probation compares each method with the version before, from level 4 on. Zero means that it does not.
type Rises struct {
	Limits
	Expected string // the methods that are not compared, with commas between them
}

// UsualRises returns those that go with a probation's terms, and with the methods in which a rise is expected.
func UsualRises(terms protocol.Terms, expected string) Rises {
	return RisesWithin(Usual, terms, expected)
}

// RisesWithin is UsualRises with other limits.
func RisesWithin(limits Limits, terms protocol.Terms, expected string) Rises {
	rises := Rises{Limits: limits, Expected: expected}
	if terms.Lenient() { // the operator has said how many failures are too many
		rises.Failed = Whole
	}
	return rises
}

// ExpectedMethods returns the names in Expected.
func (r Rises) ExpectedMethods() []string {
	if r.Expected == "" {
		return nil
	}
	return strings.Split(r.Expected, ",")
}

// Encode writes what DecodeRises reads.
func (r Rises) Encode(e *codec.Encoder) {
	r.Limits.Encode(e)
	e.String(r.Expected)
}

// DecodeRises reads what Encode wrote.
func DecodeRises(d *codec.Decoder) Rises { return Rises{DecodeLimits(d), d.String()} }

// Encode writes what DecodeLimits reads.
func (l Limits) Encode(e *codec.Encoder) {
	e.Uint32(l.Declined)
	e.Uint32(l.Failed)
}

// DecodeLimits reads what Encode wrote.
func DecodeLimits(d *codec.Decoder) Limits {
	l := Limits{Declined: d.Uint32(), Failed: d.Uint32()}
	d.Require(max(l.Declined, l.Failed) <= Whole)
	return l
}
