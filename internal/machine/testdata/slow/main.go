// These rules follow the variant "whole" of ../rules, with a conversion that burns most of its fuel.
package main

import (
	"strconv"

	"example.com/rulebook/sdk"
)

type (
	Whole struct {
		Balance int64
		Note    string
	}
	Stirred struct{ Balance, Noise int64 }
	Count   struct{ Found int64 }
)

func stir(_ string, old *Whole, _ int64) Stirred {
	noise := old.Balance
	for range 20_000 {
		noise = noise*31 + 7
	}
	return Stirred{old.Balance, noise}
}

func count(view sdk.View[Stirred], _ struct{}) (c Count, _ error) {
	for i := range 128 {
		if _, found := view.Get(strconv.Itoa(i)); found {
			c.Found++
		}
	}
	return c, nil
}

func init() {
	methods := []sdk.Method[Stirred]{sdk.Read("count", "Reads as many records as a call may.", count)}
	sdk.Register(sdk.Rules[Stirred]{Name: "bank", Label: "slow", Layout: 2, Methods: methods, Convert: sdk.From(stir)})
}

func main() {}
