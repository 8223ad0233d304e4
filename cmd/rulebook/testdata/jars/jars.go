// Package jars is a small rulebook whose conversion can be made to fail.
package jars

import (
	"strconv"

	"example.com/rulebook/sdk"
)

// Jar is the record of layout 1, and Pennies that of layout 2.
type (
	Jar     struct{ Pounds int64 }
	Pennies struct{ Pennies int64 }
)

func (j Jar) worth() int64     { return j.Pounds * 100 }
func (p Pennies) worth() int64 { return p.Pennies }

// Range names the jars from First to Last.
type Range struct{ First, Last int }

// Name names one jar.
type Name struct{ Jar string }

// Touchy makes a look panic unless it names a jar. That fails a probation after rules that are not so.
var Touchy bool

// Rules are the same for both layouts. A jar that is filled gets the record that full makes.
func Rules[R interface{ worth() int64 }](label string, layout uint32, full func(jar int) R) sdk.Rules[R] {
	fill := func(tx sdk.Tx[R], r Range) (struct{}, error) {
		for n := r.First; n <= r.Last; n++ {
			record := full(n)
			tx.Put(strconv.Itoa(n), &record)
		}
		return struct{}{}, nil
	}
	look := func(v sdk.View[R], n Name) (R, error) {
		if Touchy && n.Jar == "" {
			panic("which jar?")
		}
		record, _ := v.Get(n.Jar)
		return *record, nil
	}
	drop := func(sdk.Tx[R], struct{}) (struct{}, error) { panic("dropped") }
	totals := []sdk.Total[R]{sdk.Sum("pennies", func(r *R) int64 { return (*r).worth() })}
	return sdk.Rules[R]{Name: "jars", Label: label, Layout: layout, Totals: totals, Methods: []sdk.Method[R]{
		sdk.Write("fill", "Fills jars.", fill), sdk.Read("look", "Looks in a jar.", look), sdk.Write("drop", "Panics.", drop),
	}}
}

// Converted are the rules of layout 2. Their conversion panics on the jar named by failOn.
func Converted(label, failOn string) sdk.Rules[Pennies] {
	rules := Rules(label, 2, func(int) Pennies { return Pennies{300} })
	rules.Convert = sdk.From(func(key string, old *Jar, _ int64) Pennies {
		if key == failOn {
			panic("cannot count")
		}
		return Pennies{old.Pounds * 100}
	})
	return rules
}
