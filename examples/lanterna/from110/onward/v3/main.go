// This is v3 for a cluster that runs an earlier layout from the folder from110. See RULES.md, under Coming from release 1.1.0.
package main

import "example.com/rulebook/examples/lanterna/tariff"

func init() { tariff.V3().RegisterOnward() }

func main() {}
