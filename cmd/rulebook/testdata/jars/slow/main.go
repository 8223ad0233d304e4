// Slow is v1, but takes most of its fuel to fill a jar.
package main

import (
	"example.com/rulebook/cmd/rulebook/testdata/jars"
	"example.com/rulebook/sdk"
)

var thought uint64 = 1

func full(jar int) jars.Jar {
	for range 12_000 {
		thought = (thought*thought + 1e18) / (thought | uint64(jar) | 1)
	}
	return jars.Jar{Pounds: 3}
}

func init() { sdk.Register(jars.Rules("slow", 1, full)) }

func main() {}
