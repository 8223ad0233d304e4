// V1 cannot renew in Atlantis.
package main

import (
	"example.com/rulebook/cmd/rulebook/testdata/plans"
	"example.com/rulebook/sdk"
)

func init() { sdk.Register(plans.Rules("v1", plans.Tariff{Fee: 10, LowBelow: 50, Cursed: "atlantis"})) }

func main() {}
