package main

import (
	"example.com/rulebook/cmd/rulebook/testdata/jars"
	"example.com/rulebook/sdk"
)

func init() { sdk.Register(jars.Rules("v1", 1, func(int) jars.Jar { return jars.Jar{Pounds: 3} })) }

func main() {}
