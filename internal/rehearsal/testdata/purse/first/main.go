package main

import (
	"example.com/rulebook/internal/rehearsal/testdata/purse"
	"example.com/rulebook/sdk"
)

func init() { sdk.Register(purse.Rules(false)) }

func main() {}
