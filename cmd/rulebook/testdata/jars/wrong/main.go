// Wrong is v1, but for jar 2.
package main

import (
	"example.com/rulebook/cmd/rulebook/testdata/jars"
	"example.com/rulebook/sdk"
)

func full(jar int) jars.Jar {
	if jar == 2 {
		return jars.Jar{Pounds: 4}
	}
	return jars.Jar{Pounds: 3}
}

func init() {
	jars.Touchy = true
	sdk.Register(jars.Rules("v1", 1, full))
}

func main() {}
