package main

import (
	"fmt"
	"strconv"
	"strings"

	"example.com/rulebook/examples/lanterna/gy/credit"
	"example.com/rulebook/examples/lanterna/gy/gateway"
)

// A ratingGroup is one value of --rating-group.
type ratingGroup struct {
	number uint32
	unit   credit.Unit
}

// UnmarshalText is called by kong.
func (g *ratingGroup) UnmarshalText(text []byte) error {
	digits, service, _ := strings.Cut(string(text), "=")
	number, err := strconv.ParseUint(digits, 10, 32)
	unit, known := gateway.UnitOf(service)
	if err != nil || !known {
		return fmt.Errorf("%q is not a rating group's number with data, voice or sms, as in 100=voice", text)
	}
	g.number, g.unit = uint32(number), unit
	return nil
}

func (o *options) terms() (gateway.Terms, error) {
	terms := gateway.Terms{Groups: map[uint32]credit.Unit{}, AcceptUndated: o.AcceptUndated}
	for _, code := range strings.Split(strings.Join(o.HomeMCC, ","), ",") { // An empty list is one empty code.
		if code = strings.TrimSpace(code); !credit.IsCountryCode(code) {
			return terms, fmt.Errorf("--home-mcc has %q, which is no mobile country code: give three digits for each, without the network's, as in 310,311", code)
		}
		terms.Home = append(terms.Home, code)
	}
	for _, g := range o.RatingGroup {
		if unit, listed := terms.Groups[g.number]; listed && unit != g.unit {
			return terms, fmt.Errorf("--rating-group gives group %d two services: keep one", g.number)
		}
		terms.Groups[g.number] = g.unit
	}
	return terms, nil
}
