// Package decimal makes a command line read its integers in base ten.
//
// The parser's own way takes one that is padded with zeros, as an index or an amount may be, for octal.
package decimal

import (
	"fmt"
	"reflect"
	"strconv"
	"strings"

	"github.com/alecthomas/kong"
)

// Integers is an option for the parser. A type that reads itself, such as a duration, is not affected.
func Integers() kong.Option {
	return kong.OptionFunc(func(parser *kong.Kong) error {
		for kind := reflect.Int; kind <= reflect.Uint64; kind++ {
			if err := kong.KindMapper(kind, kong.MapperFunc(read)).Apply(parser); err != nil {
				return err
			}
		}
		return nil
	})
}

func read(ctx *kong.DecodeContext, target reflect.Value) error {
	token, err := ctx.Scan.PopValue("number")
	if err != nil {
		return err
	}
	text, bits := token.String(), target.Type().Bits()
	if n, err := strconv.ParseInt(text, 10, bits); err == nil && target.CanInt() {
		target.SetInt(n)
	} else if n, err := strconv.ParseUint(text, 10, bits); err == nil && target.CanUint() {
		target.SetUint(n)
	} else {
		return fmt.Errorf("expected a valid %d bit %s but got %q", bits, strings.TrimRight(target.Kind().String(), "0123456789"), text)
	}
	return nil
}
