// Stingy is v1, but it declines every fill, and panics at a look in one jar of a hundred.
package main

import (
	"errors"
	"strings"

	"example.com/rulebook/cmd/rulebook/testdata/jars"
	"example.com/rulebook/sdk"
)

var errEmpty = errors.New("nothing_left")

func fill(sdk.Tx[jars.Jar], jars.Range) (struct{}, error) { return struct{}{}, errEmpty }

func look(v sdk.View[jars.Jar], n jars.Name) (jars.Jar, error) {
	if strings.HasSuffix(n.Jar, "00") {
		panic("the lid is stuck")
	}
	record, _ := v.Get(n.Jar)
	return *record, nil
}

func init() {
	rules := jars.Rules[jars.Jar]("stingy", 1, nil)
	rules.Methods[0] = sdk.Write("fill", "Declines.", fill)
	rules.Methods[1] = sdk.Read("look", "Looks in most jars.", look)
	sdk.Register(rules)
}

func main() {}
