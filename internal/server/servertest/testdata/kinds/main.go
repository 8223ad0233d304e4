// Kinds adds a method that takes and returns every kind of value.
package main

import (
	"example.com/rulebook/internal/server/servertest/testdata/bank"
	"example.com/rulebook/sdk"
)

type Part struct {
	Name  string
	Units []int64
}

type Everything struct {
	Flag   bool
	Tiny   int8
	Short  uint16
	Word   uint32
	Signed int64
	Wide   uint64
	Ratio  float64
	Blob   []byte
	Part   Part
	Parts  []Part
	Pair   [2]int64
}

func echo(_ sdk.View[bank.Account], e Everything) (Everything, error) { return e, nil }

func init() {
	sdk.Register(sdk.Rules[bank.Account]{
		Name: "bank", Label: "kinds", Layout: 1,
		Methods: append(bank.Methods(), sdk.Read("echo", "Replies with its arguments.", echo)),
	})
}

func main() {}
