// Dearer has a higher fee, and warns earlier. It can renew in Atlantis, but not in Lemuria.
package main

import (
	"example.com/rulebook/cmd/rulebook/testdata/plans"
	"example.com/rulebook/sdk"
)

func init() {
	sdk.Register(plans.Rules("dearer", plans.Tariff{Fee: 12, LowBelow: 80, Cursed: "lemuria"}))
}

func main() {}
