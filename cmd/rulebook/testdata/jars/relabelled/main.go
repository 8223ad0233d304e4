// Relabelled follows labelled, with a new layout of the same type.
package main

import "example.com/rulebook/sdk"

type Jar struct{ Labels []string }

func look(v sdk.View[Jar], _ struct{}) (Jar, error) {
	jar, _ := v.Get("jar")
	return *jar, nil
}

func init() {
	sdk.Register(sdk.Rules[Jar]{
		Name: "labelled", Layout: 2, Methods: []sdk.Method[Jar]{sdk.Read("look", "Reads its labels.", look)},
		Convert: sdk.From(func(_ string, old *Jar, _ int64) Jar { return *old }),
	})
}

func main() {}
