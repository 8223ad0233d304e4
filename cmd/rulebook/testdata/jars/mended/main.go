package main

import (
	"example.com/rulebook/cmd/rulebook/testdata/jars"
	"example.com/rulebook/sdk"
)

func init() {
	jars.Touchy = true
	sdk.Register(jars.Converted("mended", ""))
}

func main() {}
