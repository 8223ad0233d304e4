package main

import (
	"example.com/rulebook/internal/proof/levels/testdata/club"
	"example.com/rulebook/sdk"
)

func init() { sdk.Register(club.Rules(2, "")) }

func main() {}
