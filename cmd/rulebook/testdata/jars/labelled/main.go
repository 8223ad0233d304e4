// Labelled has a single jar, whose stored record ends with a label: with its text, or else with its size of 0.
package main

import "example.com/rulebook/sdk"

type Jar struct{ Labels []string }

func label(tx sdk.Tx[Jar], jar Jar) (struct{}, error) {
	tx.Put("jar", &jar)
	return struct{}{}, nil
}

func look(v sdk.View[Jar], _ struct{}) (Jar, error) {
	jar, _ := v.Get("jar")
	return *jar, nil
}

func init() {
	sdk.Register(sdk.Rules[Jar]{Name: "labelled", Layout: 1, Methods: []sdk.Method[Jar]{
		sdk.Write("label", "Labels the jar.", label), sdk.Read("look", "Reads its labels.", look),
	}})
}

func main() {}
