// Slow is v1, but takes most of its fuel to fill a jar.
package main

import (
	"example.com/rulebook/cmd/rulebook/testdata/jars"
	"example.com/rulebook/sdk"
)

// Many processors are slow with numbers this small, and none is quick with a chain of divisions.
var tiny, one = 1e-310, 1.0

func full(int) jars.Jar {
	x := tiny
	for range 5000 {
		x = x / one / one / one / one / one / one / one / one
	}
	tiny = x
	return jars.Jar{Pounds: 3}
}

func init() { sdk.Register(jars.Rules("slow", 1, full)) }

func main() {}
